"""SunSpec devices for the tests, which share no code with the driver.

The Modbus server is pymodbus. The register maps, types and scale factors are those of pysunspec2, the SunSpec
Alliance's own library. This file adds only the revert timers, and ways to misbehave.

Usage: inverters.py HOST FLAVOUR...
Prints the devices' ports. Then answers each line of input, `look` or `INDEX MOOD`, with what every device is doing.
"""

import asyncio
import json
import logging
import math
import socket
import struct
import sys
import time
from collections import namedtuple

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model

BASE = 40000
UNIT = 7
W_MAX = 2_000_000
VAR_MAX = 1_500_000

# A control function. With its points set as in `mode`, one unit of `value` is `worth` W or var.
Function = namedtuple("Function", "quantity enable timer value worth mode")
W_SET = Function("p", "WSetEna", "WSetRvrtTms", "WSet", 1, {"WSetMod": 1})
VAR_SET = Function("q", "VarSetEna", "VarSetRvrtTms", "VarSet", 1, {"VarSetMod": 4})
LIMIT_704 = Function("p", "WMaxLimPctEna", "WMaxLimPctRvrtTms", "WMaxLimPct", W_MAX / 100, {})
CAP = LIMIT_704._replace(quantity="cap")
LIMIT_123 = Function("p", "WMaxLim_Ena", "WMaxLimPct_RvrtTms", "WMaxLimPct", W_MAX / 100, {})
VAR_OF_W = Function("q", "VArPct_Ena", "VArPct_RvrtTms", "VArWMaxPct", W_MAX / 100, {"VArPct_Mod": 1})
VAR_OF_VAR = Function("q", "VArPct_Ena", "VArPct_RvrtTms", "VArMaxPct", VAR_MAX / 100, {"VArPct_Mod": 2})

RATINGS_702 = (702, {"WMaxRtg": W_MAX // 100, "W_SF": 2})
RATINGS_121 = (121, {"WMax": W_MAX // 100, "WMax_SF": 2, "VArMaxQ1": VAR_MAX // 1000, "VArMax_SF": 3,
                     "VRef": 230, "VRefOfs": 0, "VRef_SF": 0, "VRefOfs_SF": 0})
# As delivered, a function of model 704 stays enabled when its timer runs out.
VARS_704 = {"VarSet_SF": -1, "VarSetEnaRvrt": 1}
CAP_704 = {"WMaxLimPct_SF": -2, "WMaxLimPctRvrt": 0, "WMaxLimPctEnaRvrt": 0}
SETTINGS_123 = {"WMaxLimPct_SF": -2, "VArPct_SF": -2, "Conn": 1, "OutPFSet": 1, "OutPFSet_Ena": 0, "OutPFSet_SF": 0}

FLAVOURS = {
    "704": (RATINGS_702, (704, {**VARS_704, "WSet_SF": 1, "WSetEnaRvrt": 1}), [W_SET, VAR_SET]),
    "704-limit": (RATINGS_702, (704, {**VARS_704, "WMaxLimPct_SF": -2}), [LIMIT_704, VAR_SET]),
    "704-capped": (RATINGS_702, (704, {**VARS_704, **CAP_704, "WSet_SF": 1}), [W_SET, VAR_SET, CAP]),
    "704-limit-capped": (RATINGS_702, (704, {**VARS_704, **CAP_704}), [LIMIT_704, VAR_SET]),
    "704-timerless": (RATINGS_702, (704, {**VARS_704, "WSet_SF": 1, "WSetRvrtTms": None}), [W_SET, VAR_SET]),
    "123": (RATINGS_121, (123, SETTINGS_123), [LIMIT_123, VAR_OF_W]),
    "123-var-max": (RATINGS_121, (123, SETTINGS_123), [LIMIT_123, VAR_OF_VAR]),
}


def model(number, values):
    built = Model(number)
    for name, value in {"ID": number, **values}.items():
        built.points[name].value = value
    built.points["L"].value = len(built.get_mb()) // 2 - 2
    return built


def words(data):
    return list(struct.unpack(f">{len(data) // 2}H", data))


class Inverter:
    """Moods: `well`; `gone`, off the network; `refusing` writes; `ignoring` them; `stuck`, refusing with a dead
    timer; `garbling` the length of its answers; `coarse`, counting in whole kvar from then on; and `stalling-N`, which
    carries out the next write of a setpoint N seconds late, as a gateway's queue would, and is then well."""

    def __init__(self, host, flavour):
        ratings, (number, settings), self.functions = FLAVOURS[flavour]
        zeros = {name: 0 for f in self.functions for name in [f.enable, f.timer, f.value, *f.mode]}
        self.controls = model(number, {**zeros, **settings})
        self.head = b"SunS" + model(1, {"Mn": "Test", "Md": flavour, "SN": "1"}).get_mb() + model(*ratings).get_mb()
        self.mood, self.armed, self.renewals, self.reverts, self.late_writes = "well", {}, 0, 0, 0
        with socket.create_server((host, 0)) as probe:
            self.address = probe.getsockname()

    def image(self):
        return words(self.head + self.controls.get_mb() + b"\xff\xff\0\0")

    async def listen(self):
        block = SimData(BASE, values=self.image(), datatype=DataType.REGISTERS)
        device = SimDevice(UNIT, [block], action=self.access)
        self.server = ModbusTcpServer(device, address=self.address, trace_pdu=self.garble)
        await self.server.serve_forever(background=True)

    async def become(self, mood):
        was, self.mood = self.mood, mood
        if mood == "coarse":
            self.controls.points["VarSet_SF"].value = 3
            self.controls.points["VarSet"].sf_value = None
        elif mood == "gone":
            await self.server.shutdown()
        elif was == "gone":
            await self.listen()

    def garble(self, sending, pdu):
        if sending and self.mood == "garbling":
            pdu.registers = pdu.registers[1:]
        return pdu

    async def access(self, _code, start, address, _count, registers, written):
        self.run_timers()
        image = self.image()
        registers[BASE - start : BASE - start + len(image)] = image
        if written and self.mood in ("refusing", "stuck"):
            return ExcCodes.DEVICE_FAILURE
        offset = address - BASE - len(self.head) // 2
        is_setpoint = offset == self.controls.points[self.functions[0].value].offset
        if written and is_setpoint and self.mood.startswith("stalling-"):
            delay_s, self.mood = int(self.mood.removeprefix("stalling-")), "well"
            asyncio.get_running_loop().call_later(delay_s, self.write_late, offset, list(written))
            await asyncio.sleep(delay_s)
        elif written and self.mood != "ignoring":
            return self.write(offset, written)
        return None

    def write_late(self, offset, written):
        self.write(offset, written)
        self.late_writes += 1

    def write(self, offset, written):
        point = next((point for point in self.controls.points.values() if point.offset == offset), None)
        if not point or point.len != len(written) or point.value is None or point.pdef.get("access") != "RW":
            return ExcCodes.ILLEGAL_ADDRESS
        point.set_mb(struct.pack(f">{len(written)}H", *written))
        if any(point.pdef["name"] == function.enable for function in self.functions):
            self.armed[point.pdef["name"]] = time.monotonic()
            self.renewals += point.value
        return None

    def run_timers(self):
        points = self.controls.points
        for function in self.functions:
            enable, timer = points[function.enable], points[function.timer].value
            is_due = enable.value and timer and time.monotonic() > self.armed[function.enable] + timer
            if is_due and self.mood != "stuck":
                afterwards = points.get(function.enable + "Rvrt")
                enable.value = (afterwards and afterwards.value) or 0
                revert_value = points.get(function.value + "Rvrt")
                if revert_value and revert_value.value is not None:
                    points[function.value].value = revert_value.value
                self.armed[function.enable] = math.inf
                self.reverts += 1

    def look(self):
        self.run_timers()
        points = self.controls.points
        seen = {"renewals": self.renewals, "reverts": self.reverts, "late_writes": self.late_writes}
        for function in self.functions:
            if points[function.enable].value and all(points[name].value == to for name, to in function.mode.items()):
                seen[function.quantity] = points[function.value].cvalue * function.worth / 1000
        return seen


async def main(host, *flavours):
    inverters = []
    for flavour in flavours:
        inverters.append(Inverter(host, flavour))
        await inverters[-1].listen()
    print(json.dumps([inverter.address[1] for inverter in inverters]), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        if line.strip() != "look":
            index, mood = line.split()
            await inverters[int(index)].become(mood)
        print(json.dumps([inverter.look() for inverter in inverters]), flush=True)


logging.disable(logging.ERROR)  # The driver resets every connection, which pymodbus would report.
asyncio.run(main(*sys.argv[1:]))
