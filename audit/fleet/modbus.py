"""SunSpec devices with honest revert timers, behind a Modbus TCP server. They check no epoch and no lease."""

import asyncio
import contextlib
import math
import struct
import time
from dataclasses import dataclass

READ, WRITE_ONE, ILLEGAL_ADDRESS, UNIMPLEMENTED = 3, 6, 2, 0xFFFF
# The first registers of the bodies of models 704 (controls), 702 (ratings) and 705 (volt-var), and their lengths.
CONTROLS, CONTROLS_LENGTH = 40004, 65
RATINGS, RATINGS_LENGTH = CONTROLS + CONTROLS_LENGTH + 2, 50
VOLT_VAR, VOLT_VAR_HEAD, CURVE_LENGTH = RATINGS + RATINGS_LENGTH + 2, 13, 18


@dataclass(frozen=True)
class Function:
    """The offsets of one function's registers in model 704."""

    enable: int
    value: int
    timer: int
    enable_after_timer: int


LIMIT, REAL, REACTIVE = Function(12, 13, 16, 15), Function(20, 22, 29, 28), Function(33, 36, 43, 42)
LIMIT_AFTER_TIMER, LIMIT_SCALE, REAL_SCALE, REACTIVE_SCALE = 14, 52, 53, 55
RAMP, W_MAX, W_MAX_SCALE, VA_MAX, VA_MAX_SCALE = 47, 24, 43, 29, 45
# Offsets in model 705, and in each of its three curves. The first of those is the active one.
ADOPT, CURVE_TIMER, CURVE_AFTER_TIMER, CORNERS = 1, 5, 9, 10
# A session's curve is quicker than this, and a fallback curve or a bridge is not.
RESPONSE, LOCAL_RESPONSE_S = 8, 60
# Writing 1 to one of these restarts its timer.
SWITCHES = {VOLT_VAR, *(CONTROLS + function.enable for function in (LIMIT, REAL, REACTIVE))}


class Device:
    """Counts in steps of `10 ** scale` watts. `on_change` hears of each change in what the device would do."""

    def __init__(self, id, s_max_mw, scale, has_curves, on_change):
        self.id, self.scale, self.on_change = id, scale, on_change
        self.w_max_scale = max(4, math.ceil(math.log10(s_max_mw * 1e6)))
        controls, ratings = [0] * CONTROLS_LENGTH, [UNIMPLEMENTED] * RATINGS_LENGTH
        controls[LIMIT_SCALE], controls[REAL_SCALE], controls[REACTIVE_SCALE] = (sf & 0xFFFF for sf in (-2, scale, scale))
        ratings[W_MAX], ratings[W_MAX_SCALE] = 1, self.w_max_scale
        va_scale = math.ceil(math.log10(s_max_mw * 1e6 / 60_000))
        ratings[VA_MAX], ratings[VA_MAX_SCALE] = math.ceil(s_max_mw * 10 ** (6 - va_scale)), va_scale & 0xFFFF
        self.var_step = ratings[VA_MAX] * 10.0 ** (va_scale - 10)
        volt_var = [0, 0, 1, 4, 3, 0, 0, 0, 0, 0, 0xFFFE, 0xFFFE, 0] + [0] * 3 * CURVE_LENGTH
        words = [0x5375, 0x6E53, 704, CONTROLS_LENGTH, *controls, 702, RATINGS_LENGTH, *ratings]
        words += [705, len(volt_var), *volt_var, 0xFFFF, 0] if has_curves else [0xFFFF, 0]
        self.registers = dict(enumerate(words, 40000))
        self.timers, self.state = {}, self._state()
        self.is_reachable, self.next_write_delay_s, self.slowness_s = True, 0, 0
        # These reach it even when it is out of reach.
        self.hosts_on_site = []

    def _word(self, offset):
        return self.registers[CONTROLS + offset]

    def _long(self, offset):
        return struct.unpack(">i", struct.pack(">HH", self._word(offset), self._word(offset + 1)))[0]

    def _state(self):
        """In MW and Mvar. Each is None while its function is disabled. A session's curve has its dead band's as its `q`."""
        p, q = (self._long(f.value) * 10.0 ** (self.scale - 6) if self._word(f.enable) else None for f in (REAL, REACTIVE))
        cap = self._word(LIMIT.value) * 10.0 ** (self.w_max_scale - 10) if self._word(LIMIT.enable) else None
        curve = None
        if self.registers.get(VOLT_VAR):
            corners = struct.unpack(">8h", struct.pack(">8H", *self._curve(1)[CORNERS:]))
            curve = [[v / 1e4 for v in corners[::2]], [var * self.var_step for var in corners[1::2]]]
            q = curve[1][1] if self._curve(1)[RESPONSE] < LOCAL_RESPONSE_S and corners[3] == corners[5] else q
        return dict(p=p, q=q, cap=cap, curve=curve, ramp=self._word(RAMP))

    def _curve(self, number):
        first = VOLT_VAR + VOLT_VAR_HEAD + (number - 1) * CURVE_LENGTH
        return [self.registers[first + offset] for offset in range(CURVE_LENGTH)]

    def _adopt(self, number, cause):
        self.registers.update(enumerate(self._curve(number), VOLT_VAR + VOLT_VAR_HEAD))
        if cause == "write":
            self._restart_curve_timer()
        self._report(cause)

    def _restart_curve_timer(self):
        if timer := self.timers.pop(VOLT_VAR, None):
            timer.cancel()
        if seconds := self.registers[VOLT_VAR + CURVE_TIMER + 1]:
            revert = lambda: self._adopt(self.registers[VOLT_VAR + CURVE_AFTER_TIMER], "timer")
            self.timers[VOLT_VAR] = asyncio.get_running_loop().call_later(seconds, revert)

    def write(self, address, words):
        self.registers.update(enumerate(words, address))
        for function in (LIMIT, REAL, REACTIVE):
            if address <= CONTROLS + function.enable < address + len(words):
                if timer := self.timers.pop(function, None):
                    timer.cancel()
                if self._word(function.enable) and (seconds := self._long(function.timer)):
                    self.timers[function] = asyncio.get_running_loop().call_later(seconds, self._revert, function)
        if address == VOLT_VAR:
            self._restart_curve_timer()
        if address == VOLT_VAR + ADOPT:
            asyncio.get_running_loop().call_later((0.02, 0.1, 0.8)[self.id % 3], self._adopt, words[0], "write")
        self._report("write")

    def _revert(self, function):
        self.registers[CONTROLS + function.enable] = self._word(function.enable_after_timer)
        if function == LIMIT:
            self.registers[CONTROLS + LIMIT.value] = self._word(LIMIT_AFTER_TIMER)
        self._report("timer")

    def _report(self, cause):
        before, self.state = self.state, self._state()
        if before != self.state:
            self.on_change(self, before, cause)


async def serve(units, on_write, reader, writer, host=None):
    """One connection from a `host`. `units` has the devices by unit number."""
    with contextlib.suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
        while True:
            head = await reader.readexactly(7)
            request = await reader.readexactly(struct.unpack(">H", head[4:6])[0] - 1)
            if units[head[6]].is_reachable or host and host in units[head[6]].hosts_on_site:
                answer = await _carry_out(units[head[6]], request, on_write)
                writer.write(head[:4] + struct.pack(">HB", len(answer) + 1, head[6]) + answer)
    writer.close()


async def _carry_out(device, request, on_write):
    address, count = struct.unpack(">HH", request[1:5])
    count, values = (1, request[3:]) if request[0] == WRITE_ONE else (count, request[6:])
    if not {address, address + count - 1} <= device.registers.keys():
        return bytes([request[0] | 0x80, ILLEGAL_ADDRESS])
    if request[0] == READ:
        return struct.pack(f">BB{count}H", READ, 2 * count, *(device.registers[address + k] for k in range(count)))
    words, arrived = struct.unpack(f">{count}H", values), time.time()
    if delay_s := device.next_write_delay_s or device.slowness_s:
        device.next_write_delay_s = 0
        await asyncio.sleep(delay_s)
    on_write(device, address, words, arrived)
    device.write(address, words)
    return request[:5]
