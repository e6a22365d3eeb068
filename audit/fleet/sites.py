"""Sites that go dark, each with its devices. A site is dead, cut off while it still drives them, or flapping.

struck        the site goes dark during this session, which it may cost
dark          two sessions must serve every device but those of the site and next to it
returning     the site is back, perhaps with an old disk, and the session must be applied everywhere
"""

# The rest of the audit has no annotations.
# mypy: allow-untyped-calls

import asyncio
import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from checks import DEADLINE_S
from trial import until

from .record import FleetRecord
from .trial import FOR_EVER_S, MOMENTS, Drills

# A device counts as reachable if nothing has hidden it for this long before the forecast.
NOTICE_S = 30
KINDS = [("cut", None), ("kill", "intact"), ("flap", None), ("kill", "old")]


class DarkSites(Drills):
    # With a hub, nearly every bus could be next to the dark site.
    shapes = ["feeders", "twin", "feeder", "comb"]  # noqa: RUF012

    async def sessions(self) -> None:
        centre = self.storm.centre()
        for number in range(self.seed * self.rounds, (self.seed + 1) * self.rounds):
            await self.outage(centre, *KINDS[number % len(KINDS)])

    async def outage(self, centre: int, kind: str, disk: str | None) -> None:
        moment = self.dice.choice(MOMENTS)
        victims = self.victims(centre, moment, 1)
        victims[0].back_up()
        await self.strike(victims, moment, centre, lambda node: self.darken(node, kind, moment, disk))
        for _ in range(2):
            session = self.forecaster.issue("dark")
            await until(lambda session=session: self.serves_the_rest(victims[0], session), DEADLINE_S + 2)
            await asyncio.sleep(1)
        await self.storm.calm()
        await asyncio.sleep(NOTICE_S)
        await self.session("returning")
        await self.settle()

    def serves_the_rest(self, node: Any, session: int) -> bool:
        network = self.bench.networks[-1]
        near = {other for bus in node.buses for other in [bus, *network.neighbours[bus]]}
        return all(self.bench.following.get(bus) == session for bus in network.buses if bus not in near)

    def darken(self, node: Any, kind: str, moment: str, disk: str | None) -> None:
        if kind != "flap":
            self.storm.inflict(node, kind, FOR_EVER_S, moment, disk, self.dice)
        self.storm.spawn(self.hide_devices(node, kind == "flap"))

    async def hide_devices(self, node: Any, flaps: bool) -> None:
        devices = [device for device, bus in self.bench.bus_of.items() if bus in node.buses]
        for device in devices:
            self.bench.devices[device].hosts_on_site = [node]
        while True:
            lasts_s = self.dice.uniform(3, 20) if flaps else FOR_EVER_S
            if flaps:
                self.storm.inflict(node, "cut", lasts_s)
            self.bench.set_reachable(devices, False)
            try:
                await asyncio.sleep(lasts_s)
            finally:
                self.bench.set_reachable(devices, True)
            await asyncio.sleep(self.dice.uniform(1, 10))


def near_dark_sites(record: FleetRecord, session: int) -> set[int]:
    """The buses that have a device which was hidden in this session or just before, and their neighbours."""
    issued = record.issues[session]["time"]
    end = min(issued + DEADLINE_S, record.issues.get(session + 1, {"time": math.inf})["time"])
    dark = {bus for device, bus in record.bus_of.items() if record.was_unreachable(device, issued - NOTICE_S, end)}
    return dark.union(*(record.neighbours(bus, session, issued) for bus in dark))


def dark_sessions(record: FleetRecord) -> Iterator[int]:
    return (session for session, issue in record.issues.items() if issue["kind"] == "dark")


def the_rest_is_served(record: FleetRecord) -> Iterator[str]:
    """Unless the limits cannot be kept without the devices at and next to the dark site."""
    for session in dark_sessions(record):
        near, due = near_dark_sites(record, session), record.issues[session]["time"] + DEADLINE_S
        left_out = [device for device, bus in record.bus_of.items() if bus in near]
        if session not in record.commits and not record.network_of(session).problem(record.issues[session]["forecast"], left_out, 1).optimum():
            continue
        for device in (device for device, bus in record.bus_of.items() if bus not in near):
            if not any(change["time"] <= due and session in record.sessions_followed(change) for change in record.history[device]):
                yield f"device {device} did not get session {session} in time, although no dark site was next to it"


def limits_hold_for_what_dark_devices_do(record: FleetRecord) -> Iterator[str]:
    """With each device that is out of reach at what its registers held as the session was decided."""
    for session in record.verdicts.keys() & set(dark_sessions(record)):
        problem, voted, devices = record.problem(session), record.voted[session], record.network_of(session).devices
        p, q = problem.p_min.copy(), np.nan_to_num(problem.q_per_p) * problem.p_min
        for place, device in enumerate(devices):
            time = record.decided(session)
            power = voted[device] or record.state(device, time)
            if voted[device] or power["p"] is not None and record.was_unreachable(device, time, time):
                p[place] = power["p"] if voted[device] else np.clip(power["p"], *possible(record, session, device))
                q[place] = power["q"] if power["q"] is not None else np.nan_to_num(record.network.q_per_p[place]) * p[place]
        excesses = problem.judge(p, q, record.declared(session)).excess
        is_marked = any(vote.get("exposed") or vote.get("assumed") for vote in record.chosen[session].values())
        for limit in excesses.keys() - {"device"}:
            if not excesses[limit] <= 1 and not is_marked:
                yield f"session {session} breaks a {limit} limit by {excesses[limit]:.3g} times the tolerance, and has no mark"


def possible(record: FleetRecord, session: int, device: int) -> tuple[float, float]:
    """The least and the most that a device can inject by the forecast, in MW."""
    row = next(row for row in record.issues[session]["forecast"]["rows"] if row.get("device") == device)
    return min(row["p_min_kw"], 0) / 1000, max(row["p_max_kw"], 0) / 1000


def serve_late(record: FleetRecord) -> None:
    record.issues[next(dark_sessions(record))]["time"] -= DEADLINE_S


def hold_too_much(record: FleetRecord) -> None:
    session = next(session for session in dark_sessions(record) if session in record.commits and record.left_out(session))
    for device in record.left_out(session):
        record.history[device] = [{"time": 0, "p": 0, "q": 1e3}]
    for vote in record.chosen[session].values():
        vote.update(exposed=None, assumed=None)


CHECKS = {check.__name__: check for check in (the_rest_is_served, limits_hold_for_what_dark_devices_do)}
FORGERIES = dict(zip(CHECKS, (serve_late, hold_too_much), strict=True))
