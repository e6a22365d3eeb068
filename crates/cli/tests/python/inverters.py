"""SunSpec devices for the tests, which share no code with the driver.

The Modbus server is pymodbus. The register maps, types and scale factors are those of pysunspec2, the SunSpec
Alliance's own library. This file adds only the revert timers, the adoption of curves, the measurements, and ways to misbehave.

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
VA_MAX = 2_500_000
ADOPTION_S = 0.1

# A control function. With its points set as in `mode`, one unit of `value` is `worth` W or var.
Function = namedtuple("Function", "quantity enable timer value worth mode")
W_SET = Function("p", "WSetEna", "WSetRvrtTms", "WSet", 1, {"WSetMod": 1})
VAR_SET = Function("q", "VarSetEna", "VarSetRvrtTms", "VarSet", 1, {"VarSetMod": 4})
LIMIT_704 = Function("p", "WMaxLimPctEna", "WMaxLimPctRvrtTms", "WMaxLimPct", W_MAX / 100, {})
CAP = LIMIT_704._replace(quantity="cap")
LIMIT_123 = Function("p", "WMaxLim_Ena", "WMaxLimPct_RvrtTms", "WMaxLimPct", W_MAX / 100, {})
VAR_OF_W = Function("q", "VArPct_Ena", "VArPct_RvrtTms", "VArWMaxPct", W_MAX / 100, {"VArPct_Mod": 1})
VAR_OF_VAR = Function("q", "VArPct_Ena", "VArPct_RvrtTms", "VArMaxPct", VAR_MAX / 100, {"VArPct_Mod": 2})

RATINGS_702 = (702, {"WMaxRtg": W_MAX // 100, "W_SF": 2, "VAMaxRtg": VA_MAX // 100, "VA_SF": 2, "VNomRtg": 400, "V_SF": 0})
RATINGS_121 = (121, {"WMax": W_MAX // 100, "WMax_SF": 2, "VArMaxQ1": VAR_MAX // 1000, "VArMax_SF": 3,
                     "VRef": 230, "VRefOfs": 0, "VRef_SF": 0, "VRefOfs_SF": 0})
# As delivered, a function of model 704 stays enabled when its timer runs out.
VARS_704 = {"VarSet_SF": -1, "VarSetEnaRvrt": 1}
CAP_704 = {"WMaxLimPct_SF": -2, "WMaxLimPctRvrt": 0, "WMaxLimPctEnaRvrt": 0}
SETTINGS_123 = {"WMaxLimPct_SF": -2, "VArPct_SF": -2, "Conn": 1, "OutPFSet": 1, "OutPFSet_Ena": 0, "OutPFSet_SF": 0}

FLAVOURS = {
    "704": (RATINGS_702, (704, {**VARS_704, "WSet_SF": 1, "WSetEnaRvrt": 1}), [W_SET, VAR_SET]),
    "705": (RATINGS_702, (704, {**VARS_704, "WSet_SF": 1, "WRmp": 10}), [W_SET, VAR_SET]),
    "705-limit-capped": (RATINGS_702, (704, {**VARS_704, **CAP_704}), [LIMIT_704, VAR_SET]),
    "704-limit": (RATINGS_702, (704, {**VARS_704, "WMaxLimPct_SF": -2}), [LIMIT_704, VAR_SET]),
    "704-capped": (RATINGS_702, (704, {**VARS_704, **CAP_704, "WSet_SF": 1}), [W_SET, VAR_SET, CAP]),
    "704-limit-capped": (RATINGS_702, (704, {**VARS_704, **CAP_704}), [LIMIT_704, VAR_SET]),
    "704-timerless": (RATINGS_702, (704, {**VARS_704, "WSet_SF": 1, "WSetRvrtTms": None}), [W_SET, VAR_SET]),
    "123": (RATINGS_121, (123, SETTINGS_123), [LIMIT_123, VAR_OF_W]),
    "123-var-max": (RATINGS_121, (123, SETTINGS_123), [LIMIT_123, VAR_OF_VAR]),
}
FLAVOURS["704-storage"] = FLAVOURS["704"]


# What an inverter measures: 0.9 MW unless it is told less, at 1.02 times its nominal voltage.
SUN_W = 900_000
MEASURING = {
    702: (701, {"ACType": 2, "W": 0, "W_SF": 2, "Var": -50, "Var_SF": 3, "LNV": 40800, "V_SF": -2}),
    121: (103, {"W": 0, "W_SF": 2, "VAr": -50, "VAr_SF": 3, "PhVphA": 2346, "V_SF": -1}),
}


def model(number, values):
    built = Model(number)
    for name, value in {"ID": number, **values}.items():
        built.points[name].value = value
    built.points["L"].value = len(built.get_mb()) // 2 - 2
    return built


def words(data):
    return list(struct.unpack(f">{len(data) // 2}H", data))


def all_points(group):
    yield from group.points.values()
    for members in group.groups.values():
        for member in members if isinstance(members, list) else [members]:
            yield from all_points(member)


def write_points(points, offset, written):
    """Writes whole points that are implemented and writable, or nothing. Returns their names."""
    points = [point for point in points if offset <= point.offset < offset + len(written)]
    is_writable = all(point.value is not None and point.pdef.get("access") == "RW" for point in points)
    if not (points and is_writable and points[0].offset == offset and sum(point.len for point in points) == len(written)):
        return []
    for point in points:
        point.set_mb(struct.pack(f">{point.len}H", *written[point.offset - offset :][: point.len]))
    return [point.pdef["name"] for point in points]


class VoltVar:
    """Model 705. Curve 1 is the active one, and cannot be written. Adopting another takes a moment."""

    def __init__(self):
        curve = {"ActPt": 0, "DeptRef": 0, "Pri": 0, "VRef": 10200, "VRefAutoEna": 1, "RspTms": 50, "Pt": [{"V": 0, "Var": 0}] * 6}
        curves = [{**curve, "ReadOnly": int(index == 0)} for index in range(3)]
        head = dict.fromkeys(["Ena", "AdptCrvReq", "RvrtTms", "RvrtCrv"], 0)
        scales = {"V_SF": -2, "DeptRef_SF": -2, "RspTms_SF": -1}
        self.model = Model(705, data={"ID": 705, **head, "AdptCrvRslt": 1, "NPt": 6, "NCrv": 3, **scales, "Crv": curves})
        self.armed, self.adopt_at, self.is_deaf = math.inf, math.inf, False

    def write(self, offset, written):
        stored = [point for curve in self.model.Crv[1:] for point in all_points(curve)]
        names = write_points([*self.model.points.values(), *stored], offset, written)
        if "Ena" in names:
            self.armed = time.monotonic()
        if "AdptCrvReq" in names:
            self.adopt_at, self.model.AdptCrvRslt.value = time.monotonic() + ADOPTION_S, 0
        return None if names else ExcCodes.ILLEGAL_ADDRESS

    def run_timers(self):
        model, now = self.model, time.monotonic()
        if now > self.adopt_at:
            is_adopted = not self.is_deaf and self.adopt(model.AdptCrvReq.value)
            self.adopt_at, model.AdptCrvReq.value, model.AdptCrvRslt.value = math.inf, 0, 1 if is_adopted else 2
        if model.RvrtTms.value and now > self.armed + model.RvrtTms.value:
            self.armed = math.inf
            self.adopt(model.RvrtCrv.value)

    def adopt(self, number):
        curve = self.model.Crv[number - 1]
        voltages = [point.V.value for point in curve.Pt[: curve.ActPt.value]]
        is_valid = number > 1 and len(voltages) == 4 and voltages[0] < voltages[1] <= voltages[2] < voltages[3]
        for active, stored in zip(all_points(self.model.Crv[0]), all_points(curve)):
            if is_valid and active.pdef["name"] != "ReadOnly":
                active.value = stored.value
        return is_valid

    def look(self):
        curve = self.model.Crv[0]
        is_as_meant = [curve.points[name].value for name in ("DeptRef", "Pri", "VRefAutoEna")] == [3, 1, 0]
        if not (self.model.Ena.value and is_as_meant):
            return {}
        shift = curve.VRef.cvalue / 100 - 1
        corners = [[point.V.cvalue / 100 + shift, point.Var.cvalue * VA_MAX / 1e5] for point in curve.Pt[:4]]
        return {"curve": corners, "response_s": curve.RspTms.cvalue}


class Inverter:
    """Moods: `well`; `gone`, off the network; `replaced`, with another serial; `refusing` writes; `ignoring` them; `stuck`, refusing with a dead
    timer; `garbling` the length of its answers; `coarse`, counting in whole kvar from then on; `deaf` to requests to adopt a
    curve; `running` and `off`, which it shows in model 701; and `stalling-N`, which
    carries out the next write of a setpoint N seconds late, as a gateway's queue would, and is then well."""

    def __init__(self, host, flavour):
        ratings, (number, settings), self.functions = FLAVOURS[flavour]
        zeros = {name: 0 for f in self.functions for name in [f.enable, f.timer, f.value, *f.mode]}
        self.controls = model(number, {**zeros, **settings})
        self.head = b"SunS" + model(1, {"Mn": "Test", "Md": flavour, "SN": "1"}).get_mb() + model(*ratings).get_mb()
        if flavour == "704-storage":
            self.head += model(713, {"SoC": 270, "Pct_SF": -1}).get_mb()
        self.measured = model(*MEASURING[ratings[0]])
        self.volt_var = VoltVar() if flavour.startswith("705") else None
        self.mood, self.armed, self.renewals, self.reverts, self.late_writes = "well", {}, 0, 0, 0
        with socket.create_server((host, 0)) as probe:
            self.address = probe.getsockname()

    def image(self):
        curves = self.volt_var.model.get_mb() if self.volt_var else b""
        self.measured.W.value = int(min(SUN_W, 1000 * self.look().get("p", math.inf))) // 100
        self.measured.W.value *= self.mood != "off"
        return words(self.head + self.controls.get_mb() + curves + self.measured.get_mb() + b"\xff\xff\0\0")

    async def listen(self):
        block = SimData(BASE, values=self.image(), datatype=DataType.REGISTERS)
        device = SimDevice(UNIT, [block], action=self.access)
        self.server = ModbusTcpServer(device, address=self.address, trace_pdu=self.garble)
        await self.server.serve_forever(background=True)

    async def become(self, mood):
        was, self.mood = self.mood, mood
        if self.volt_var:
            self.volt_var.is_deaf = mood == "deaf"
        if mood == "replaced":
            stranger = b"SunS" + model(1, {"Mn": "Test", "Md": "other", "SN": "2"}).get_mb()
            self.head = stranger + self.head[len(stranger) :]
        if mood in ("running", "off"):
            self.measured.InvSt.value, self.measured.ConnSt.value, self.measured.Var.value = (3, 1, -50) if mood == "running" else (0, 0, 0)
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
        if self.volt_var and offset >= self.controls.len:
            return self.volt_var.write(offset - self.controls.len, written)
        names = write_points(self.controls.points.values(), offset, written)
        for enable in (function.enable for function in self.functions if function.enable in names):
            self.armed[enable] = time.monotonic()
            self.renewals += self.controls.points[enable].value
        return None if names else ExcCodes.ILLEGAL_ADDRESS

    def run_timers(self):
        if self.volt_var:
            self.volt_var.run_timers()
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
        if self.volt_var:
            seen |= {**self.volt_var.look(), "ramp": points["WRmp"].value}
        return seen


class Meter(Inverter):
    """Model 203, on a line of 1000 V to neutral. Moods: `gone`; `frozen`; and `exporting-N`, N amperes on its worst phase."""

    def __init__(self, host, _flavour):
        super().__init__(host, "704")
        self.line, self.mood = model(203, {"A_SF": -1, "V_SF": -1, "W_SF": 3, "PhV": 10100}), "exporting-100"

    def image(self):
        if self.mood.startswith("exporting-"):
            line, amperes = self.line, int(self.mood.removeprefix("exporting-"))
            line.AphA.value, line.AphB.value, line.AphC.value = -9 * amperes, -10 * amperes, -8 * amperes
            line.W.value, line.PhV.value = -round(2.7 * amperes), 10100 + int(time.monotonic()) % 3
        return words(self.head + self.line.get_mb() + b"\xff\xff\0\0")


async def main(host, *flavours):
    inverters = []
    for flavour in flavours:
        inverters.append((Meter if flavour == "meter" else Inverter)(host, flavour))
        await inverters[-1].listen()
    print(json.dumps([inverter.address[1] for inverter in inverters]), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        if line.strip() != "look":
            index, mood = line.split()
            await inverters[int(index)].become(mood)
        print(json.dumps([inverter.look() for inverter in inverters]), flush=True)


logging.disable(logging.ERROR)  # The driver resets every connection, which pymodbus would report.
asyncio.run(main(*sys.argv[1:]))
