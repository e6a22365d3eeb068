"""Meters that report overloads which come and go, by docs/operate/devices.md: the trial, its check and its doctored records."""

import asyncio
import re
import time
from functools import partial

from network import Network, read_rows, write_rows

from . import modbus
from .bench import FleetBench
from .trial import FleetTrial

# The body of model 203, which has three phases, and its offsets. With this voltage as 1 pu, 1 pu of current is 1,000 A.
METER, METER_LENGTH, BASE_V, PORT = 40004, 105, 1000 / 3, 7508
PHASE_CURRENTS, VOLTAGES, WATTS, WATTS_SCALE = (1, 2, 3), (5, 6, 7, 8), 16, 20
# A line has room for 30 s before it falls silent, and a cap takes 17 s more to rise.
RECOVERY_S = 90
RATING_PU = 20


class Meter:
    """Every reading differs a little, or it would count as frozen."""

    def __init__(self):
        words = [0x5375, 0x6E53, 203, METER_LENGTH, *[0] * METER_LENGTH, 0xFFFF, 0]
        self.registers, self.is_reachable = dict(enumerate(words, 40000)), True

    def export(self, ratings):
        amperes = round(1000 * RATING_PU * ratings)
        values = dict.fromkeys(PHASE_CURRENTS, amperes) | dict.fromkeys(VOLTAGES, round(BASE_V)) | {WATTS: -amperes, WATTS_SCALE: 3}
        self.registers.update({METER + offset: value & 0xFFFF for offset, value in values.items()})


def heads(case):
    network = Network(case)
    return network.neighbours[network.buses[0]]


class MeterBench(FleetBench):
    """All lines from the source have one and the same meter."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.meter = Meter()

    async def connect_devices(self, node):
        await super().connect_devices(node)
        await asyncio.start_server(partial(modbus.serve, {1: self.meter}, None), node.host, PORT)
        buses = [site["bus"] for site in node.part["sites"] if site["bus"] in heads(self.folder / "case")]
        meters = ", ".join(f'{{ bus = {bus}, address = "{node.host}:{PORT}", unit = 1, base_v = {BASE_V} }}' for bus in buses)
        settings = (node.bundle / "node.toml").read_text()
        (node.bundle / "node.toml").write_text(re.sub(r"(?<=\[devices]\n)", f"meters = [{meters}]\n", settings))


class Shedding(FleetTrial):
    """The usual random faults, while inverters shed. Just before a session some writes are held up, so that they land after it."""

    traits, bench_type = ("fleet", "meters"), MeterBench

    def extend(self, case):
        metered = heads(case)
        write_rows(case / "buses.csv", [row | dict(i_max_pu=RATING_PU) if int(row["bus"]) in metered else row for row in read_rows(case / "buses.csv")])

    async def overload(self):
        while True:
            is_overloaded = time.time() % 11 < 6
            self.bench.meter.export(self.bench.noise.uniform(1.05, 1.1) if is_overloaded else self.bench.noise.uniform(0.8, 0.9))
            self.bench.note("meter", is_overloaded=is_overloaded)
            await asyncio.sleep(0.5)

    async def sessions(self):
        centre = self.storm.centre()
        self.storm.spawn(self.overload())
        for number in range(2 * self.rounds):
            await asyncio.sleep(self.period_s - 1)
            for device in self.dice.sample(list(self.bench.devices.values()), len(self.bench.devices) // 8):
                device.next_write_delay_s = self.dice.uniform(0.5, self.bench.write_delay_s - 1)
            await asyncio.sleep(self.dice.uniform(0, 1))
            if number % 2:
                self.storm.draw(self.forecaster.session + 1, centre)
            self.forecaster.issue("storm")
        await self.heal()
        await asyncio.sleep(RECOVERY_S - 30)


def shed(record):
    """Each change that leaves an inverter with less real power than any commit so far tells it."""
    changes = (change for change in record.notes["device"] if record.may_shed(change["device"]) and change["p"] is not None)
    return [change for change in changes if not record.sessions_of(change, is_exact=True)]


def shedding_needs_an_overload(record):
    """That it only ever lowers what a commit tells is part of `registers_hold_a_commit`."""
    overloads = [note["time"] for note in record.notes["meter"] if note["is_overloaded"]]
    for change in shed(record):
        if not any(0 <= change["time"] - time <= RECOVERY_S for time in overloads):
            yield f"device {change['device']} was held at {change['p']} MW at {change['time']:.3f}, with no overload"


def overloads_are_answered(record):
    if not shed(record):
        yield "no inverter has shed"


def never_shed(record):
    changes = shed(record)
    record.notes["device"] = [change for change in record.notes["device"] if change not in changes]


def hide_the_overloads(record):
    for note in record.notes["meter"]:
        note["is_overloaded"] = False


CHECKS = dict(shedding_needs_an_overload=shedding_needs_an_overload, overloads_are_answered=overloads_are_answered)
FORGERIES = dict(shedding_needs_an_overload=hide_the_overloads, overloads_are_answered=never_shed)
