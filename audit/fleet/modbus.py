"""SunSpec devices with honest revert timers, behind a Modbus TCP server. They check no epoch and no lease."""

import asyncio
import contextlib
import math
import struct
import time
from dataclasses import dataclass

READ, ILLEGAL_ADDRESS = 3, 2
# The first registers of the bodies of models 704 (controls) and 702 (ratings), and their lengths.
CONTROLS, CONTROLS_LENGTH = 40004, 65
RATINGS, RATINGS_LENGTH = CONTROLS + CONTROLS_LENGTH + 2, 50


@dataclass(frozen=True)
class Function:
    """The offsets of one function's registers in model 704."""

    enable: int
    value: int
    timer: int
    enable_after_timer: int


LIMIT, REAL, REACTIVE = Function(12, 13, 16, 15), Function(20, 22, 29, 28), Function(33, 36, 43, 42)
LIMIT_AFTER_TIMER, LIMIT_SCALE, REAL_SCALE, REACTIVE_SCALE = 14, 52, 53, 55
W_MAX, W_MAX_SCALE = 24, 43


class Device:
    """Counts in steps of `10 ** scale` watts. `on_change` hears of each change in what the device would do."""

    def __init__(self, id, s_max_mw, scale, on_change):
        self.id, self.scale, self.on_change = id, scale, on_change
        self.w_max_scale = max(4, math.ceil(math.log10(s_max_mw * 1e6)))
        controls, ratings = [0] * CONTROLS_LENGTH, [0] * RATINGS_LENGTH
        controls[LIMIT_SCALE], controls[REAL_SCALE], controls[REACTIVE_SCALE] = (sf & 0xFFFF for sf in (-2, scale, scale))
        ratings[W_MAX], ratings[W_MAX_SCALE] = 1, self.w_max_scale
        words = [0x5375, 0x6E53, 704, CONTROLS_LENGTH, *controls, 702, RATINGS_LENGTH, *ratings, 0xFFFF, 0]
        self.registers = dict(enumerate(words, 40000))
        self.timers, self.state = {}, self._state()
        self.is_reachable, self.next_write_delay_s = True, 0

    def _word(self, offset):
        return self.registers[CONTROLS + offset]

    def _long(self, offset):
        return struct.unpack(">i", struct.pack(">HH", self._word(offset), self._word(offset + 1)))[0]

    def _state(self):
        """In MW and Mvar. Each is None while its function is disabled."""
        p, q = (self._long(f.value) * 10.0 ** (self.scale - 6) if self._word(f.enable) else None for f in (REAL, REACTIVE))
        cap = self._word(LIMIT.value) * 10.0 ** (self.w_max_scale - 10) if self._word(LIMIT.enable) else None
        return dict(p=p, q=q, cap=cap)

    def write(self, address, words):
        self.registers.update(enumerate(words, address))
        for function in (LIMIT, REAL, REACTIVE):
            if address == CONTROLS + function.enable:
                if timer := self.timers.pop(function, None):
                    timer.cancel()
                if words[0] and (seconds := self._long(function.timer)):
                    self.timers[function] = asyncio.get_running_loop().call_later(seconds, self._revert, function)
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


async def serve(units, on_write, reader, writer):
    """One connection. `units` has the devices by unit number."""
    with contextlib.suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
        while True:
            head = await reader.readexactly(7)
            request = await reader.readexactly(struct.unpack(">H", head[4:6])[0] - 1)
            if units[head[6]].is_reachable:
                answer = await _carry_out(units[head[6]], request, on_write)
                writer.write(head[:4] + struct.pack(">HB", len(answer) + 1, head[6]) + answer)
    writer.close()


async def _carry_out(device, request, on_write):
    address, count = struct.unpack(">HH", request[1:5])
    if not {address, address + count - 1} <= device.registers.keys():
        return bytes([request[0] | 0x80, ILLEGAL_ADDRESS])
    if request[0] == READ:
        return struct.pack(f">BB{count}H", READ, 2 * count, *(device.registers[address + k] for k in range(count)))
    words, arrived = struct.unpack(f">{count}H", request[6:]), time.time()
    if delay_s := device.next_write_delay_s:
        device.next_write_delay_s = 0
        await asyncio.sleep(delay_s)
    on_write(device, address, words, arrived)
    device.write(address, words)
    return request[:5]
