"""The kinds of trial for a fleet. All begin and end with a session that has no fault.

A `Drills` trial has one fault at a time, of those that docs/operate/failover.md says the fleet bears. Each drill has the sessions:

    struck        the fault begins during this one, which it may cost. Some faults begin between sessions instead
    standing in   the fault goes on, and the session must be applied everywhere in time
    returning     the hosts have just come back, and again the session must be applied. Only some drills have this one

`GroupDrills` are the same, with two other faults in turn: three of the four hosts that can run a shard, and the path between two hosts.

A `FleetTrial` has the random, overlapping faults of the other trials, and then:

    degraded      a tenth of the devices are out of reach, and some buses get only a provisional forecast
    starved       one bus gets no forecast of either kind, and a host dies. Every other bus must report the session
    outage        a home and all its standbys are down

In a `SlowFleet` every datagram between hosts takes 2 s, the most that links are specified to take, and a host dies and returns.
"""

import asyncio
import random
import time

import soft
from storm import Storm
from trial import DEADLINE_S, Trial, until

from . import markers
from .bench import FleetBench, FleetForecaster

# How long after a fault the next session is issued, at the least and at the most.
TAKEOVER_S, STRUCK_S = 12, 25
FAULTS = [("kill", "intact"), ("pause", None), ("kill", "old"), ("cut", None), ("kill", "empty"), ("cut out", None), ("cut in", None)]
MOMENTS = ["solving", "decision", "release", "apply", "between sessions"]
FOR_EVER_S = 1e6


class FleetStorm(Storm):
    """Most faults outlast a lease, or end just as it does. Devices are lost, and writes are carried out late."""

    DURATIONS = [0.05, 0.35, 0.45, 0.7, 1.3, 2.2]

    def draw(self, session, centre):
        super().draw(session, centre)
        self.spawn(self.annoy(self.delay_writes, random.Random(self.dice.random())))
        if self.dice.random() < 0.4:
            self.spawn(self.annoy(self.lose_devices, random.Random(self.dice.random())))
        if self.dice.random() < 0.4:
            self.withhold_forecasts(session)
        if self.dice.random() < 0.25:
            self.spawn(self.annoy(self.partition, random.Random(self.dice.random())))

    async def partition(self, _, dice):
        """Splits the hosts into two random sets. The second cannot hear the first, and mostly not the other way either."""
        hosts = [node.host for node in self.bench.nodes]
        first = dice.sample(hosts, len(hosts) // 2)
        directions = [(one, other) for one in first for other in hosts if other not in first]
        directions += [direction[::-1] for direction in directions] if dice.random() < 0.7 else []
        await self.cut(directions, self.period_s * dice.choice(self.DURATIONS))

    async def cut_path(self, node):
        """Between this host and one that has an adjacent bus, one way or both. Every other path works."""
        ends = node.host, self.dice.choice(self.peers(node)).host
        self.bench.note("nuisance", node=node.number, kind="cut_path")
        await self.cut(self.dice.choice([[ends], [ends[::-1]], [ends, ends[::-1]]]), FOR_EVER_S)

    async def cut(self, directions, lasts_s):
        losses, began = [(direction, 1.0) for direction in directions], time.time()
        self.bench.losses.extend(losses)
        try:
            await asyncio.sleep(lasts_s)
        finally:
            self.bench.note("split", began=began)
            for loss in losses:
                self.bench.losses.remove(loss)

    async def calm(self):
        await super().calm()
        for device in self.bench.devices.values():
            device.next_write_delay_s = 0

    async def delay_writes(self, _, dice):
        for device in dice.sample(list(self.bench.devices.values()), 3):
            device.next_write_delay_s = dice.uniform(0.5, self.bench.write_delay_s - 1)

    async def lose_devices(self, _, dice, lasts_s=None):
        ids = [id for id, device in self.bench.devices.items() if device.is_reachable and not markers.is_marker(id)]
        lost = dice.sample(ids, -(-len(ids) // 10))
        self.bench.set_reachable(lost, False)
        try:
            await asyncio.sleep(lasts_s or self.period_s * dice.choice(self.DURATIONS))
        finally:
            self.bench.set_reachable(lost, True)

    def withhold_forecasts(self, session):
        """Those of a whole shard, and of two more buses."""
        buses = self.dice.choice(self.bench.nodes).buses + self.dice.sample(sorted(self.bench.home_of), 2)
        self.forecaster.unforecast[session] = sorted(set(buses))


class FleetTrial(Trial):
    traits, depths, dead = ("fleet",), (4, 24), ()
    bench_type, forecaster_type, storm_type = FleetBench, FleetForecaster, FleetStorm

    def prepare(self, binary, case, dice):
        self.generate(binary, case, dice, "--fallback-kw", 1, *["--curves"] * ("curves" in self.features))
        markers.add_to_case(case)
        options = soft.prepare(case, self.features, dice)
        self.extend(case)
        return ["--failover", "--plant", "127.0.0.1:1", *options]

    def extend(self, case):
        pass

    async def sessions(self):
        await self.stormy_sessions(self.storm.centre())
        await (self.starve() if self.seed % 3 else self.stop_a_shard())
        await self.heal()

    async def heal(self):
        """A shard is not handed back while it is in doubt of a session, so one is run before that is expected."""
        await self.storm.calm()
        await asyncio.sleep(TAKEOVER_S)
        buses, nodes = self.bench.networks[-1].buses, self.bench.nodes
        await until(lambda: all(any(node.has_caught_up(bus) for node in nodes) for bus in buses), DEADLINE_S)
        await self.session("healing")
        await self.settle()

    async def starve(self):
        degraded = self.forecaster.session + 1
        self.storm.withhold_forecasts(degraded)
        self.forecaster.unforecast[degraded + 1] = self.forecaster.unprovided[degraded + 1] = [max(self.bench.home_of)]
        self.storm.spawn(self.storm.lose_devices(None, self.dice, FOR_EVER_S))
        await self.session("degraded")
        self.forecaster.issue("starved")
        await asyncio.sleep(self.dice.uniform(1, 10))
        self.storm.inflict(self.dice.choice(self.bench.nodes), "kill", FOR_EVER_S, dice=self.dice)
        await asyncio.sleep(self.forecaster.issued[degraded + 1] + DEADLINE_S + 3 - time.time())

    async def stop_a_shard(self):
        for node in self.bench.candidates(self.dice.choice(self.bench.nodes)):
            self.storm.inflict(node, "kill", FOR_EVER_S, dice=self.dice)
        await asyncio.sleep(TAKEOVER_S)
        self.forecaster.issue("outage")
        await asyncio.sleep(DEADLINE_S + 3)

    async def settle(self):
        """Ends the faults, and waits until each live host runs its own buses."""

        def is_home(node):
            return all(node.has_caught_up(bus) for bus in node.buses if bus in self.bench.networks[-1].index)

        await self.storm.calm()
        await asyncio.sleep(1)
        began, live = time.time(), [node for node in self.bench.nodes if node not in self.dead]
        await until(lambda: all(map(is_home, live)), DEADLINE_S)
        self.bench.note("homecoming", began=began, away=[node.number for node in live if not is_home(node)])


class Drills(FleetTrial):
    async def sessions(self):
        centre, is_halting = self.storm.centre(), "halting" in self.features
        for number in range(self.seed * self.rounds, (self.seed + 1) * self.rounds):
            for node in self.bench.nodes:
                if not node.backup.exists() or self.dice.random() < 0.3:
                    node.back_up()
            is_for_good = self.seed % 3 == 0 and not self.dead and not is_halting
            kind, disk = ("kill", "intact") if is_for_good else ("pause", None) if is_halting else FAULTS[number % len(FAULTS)]
            moment = self.dice.choice(MOMENTS)
            victims = self.victims(centre, moment, 1 if is_for_good or self.dead else self.dice.choice([1, 2, 6]))
            await self.strike(victims, moment, centre, lambda node: self.hit(node, kind, moment, disk, is_for_good))
            await self.session("standing in")
            if self.dice.random() < 0.4:
                await self.storm.calm()
                await asyncio.sleep(self.dice.uniform(0, 10))
                await self.session("returning")
            await self.settle()

    def victims(self, centre, moment, count):
        """The centre's holder, the source's or any host, with up to five that have adjacent numbers."""
        nodes, holder_of = self.bench.nodes, self.bench.node_of
        bus = centre if moment == "decision" else self.dice.choice([centre, nodes[0].buses[0], self.dice.choice(sorted(holder_of))])
        first = holder_of[bus]
        if count == 2:
            return [first, self.dice.choice([self.bench.candidates(first)[1], nodes[first.number - 1]])]
        start = min(first.number, len(nodes) - count)
        return [first, *(node for node in nodes[start:start + count] if node != first and len(nodes) >= 14)]

    def hit(self, node, kind, moment, disk, is_for_good):
        if not is_for_good:
            return self.storm.inflict(node, kind, FOR_EVER_S, moment, disk, self.dice)
        self.bench.note("fault", node=node.number, kind="kill", moment=moment, disk="for good")
        node.kill()
        self.dead += (node,)

    async def strike(self, victims, moment, centre, hit):
        struck = []

        def hit_all():
            struck.append(time.time())
            for victim in victims:
                hit(victim)

        if moment == "between sessions":
            await asyncio.sleep(3)
            hit_all()
            return await asyncio.sleep(self.bench.revert_s + 2)
        session = self.forecaster.issue("struck")
        if moment == "solving":
            await asyncio.sleep(self.dice.random() * (0.2 if self.links == "lan" else 3))
        else:
            with self.storm.trap(moment, victims[0], centre, hit_all):
                await until(lambda: struck, STRUCK_S)
        if not struck:
            hit_all()
        await asyncio.sleep(TAKEOVER_S)
        await until(lambda: self.is_applied(session), STRUCK_S - TAKEOVER_S)


class GroupDrills(Drills):
    """Needs seven hosts or more, so that each shard has three standbys."""

    async def sessions(self):
        centre = self.storm.centre()
        for number in range(self.rounds):
            home = self.bench.home_of[self.dice.choice([centre, self.dice.choice(sorted(self.bench.home_of))])]
            if number % 2:
                await self.strike([home], "solving", centre, lambda node: self.storm.spawn(self.storm.cut_path(node)))
            else:
                (kind, disk), victims = self.dice.choice(FAULTS), self.dice.sample(self.bench.candidates(home), 3)
                await self.strike(victims, "solving", centre, lambda node: self.hit(node, kind, "solving", disk, False))
            await self.session("standing in")
            await self.settle()


class SlowFleet(FleetTrial):
    """Its sessions need not be applied in time. Leases must last, and devices must keep their setpoints."""

    async def sessions(self):
        hosts = [node.host for node in self.bench.nodes]
        self.bench.detours.extend(((one, other), 1.98) for one in hosts for other in hosts)
        await asyncio.sleep(self.bench.revert_s + 2)
        self.storm.inflict(self.dice.choice(self.bench.nodes), "kill", FOR_EVER_S, dice=self.dice)
        await asyncio.sleep(self.bench.revert_s + 2)
        await self.settle()
        await self.session("slow")
        self.bench.detours.clear()
        await asyncio.sleep(TAKEOVER_S)
