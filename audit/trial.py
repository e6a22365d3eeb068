"""One trial: a network, and the sessions that it is put through.

    calm      one session with no fault, from a cold start
    storm     sessions a period apart, under random faults; some have an absurd forecast
    calm      one session after all faults have ended
    stall     as the commit is made or passes it, one node is cut off, frozen or out of disk until after the deadline
    outage    one node is down from before the forecast until after the deadline
    calm      two more
"""

import asyncio
import random
import subprocess
import time
from dataclasses import dataclass

import soft
from bench import RELAY_PORT, Bench
from checks import DEADLINE_S
from clients import Forecaster, note_uptime, watch_status
from network import add_pinned_devices, read_rows
from storm import Storm

SHAPES = ["feeders", "twin", "feeder", "comb", "hubs", "bushy", "chain", "star"]
QUIRKS = ["mixed", "crowded", "fixedpf", "oddloads", "jumps", "cloud", "narrow", "bands", "nested", "reactive"]


@dataclass
class Trial:
    """`options` and the class's `traits` are its features, which promises.md lists. They decide which checks its record gets."""

    seed: int
    buses: int
    nodes: int
    links: str
    rounds: int
    period_s: float = 14
    options: tuple = ()
    traits, shapes, depths = ("plain",), SHAPES, (3, 1000)
    bench_type, forecaster_type, storm_type = Bench, Forecaster, Storm

    @property
    def features(self):
        return self.traits + self.options

    @property
    def is_large(self):
        return self.buses > 1000

    @property
    def name(self):
        return "-".join(map(str, [type(self).__name__.lower(), *self.options, self.buses, self.links, self.seed]))

    def generate(self, binary, case, dice, *further):
        shape, quirks = dice.choice(self.shapes), ",".join(dice.sample(QUIRKS, 2))
        if self.is_large:
            options = ["--depth", self.buses // 40]
        else:
            # A twin has two feeders of the full depth, and their source.
            depth = dice.randint(self.depths[0], min(self.depths[1], self.buses // 2))
            options = ["--shape", shape, "--depth", min(depth, (self.buses - 1) // 2) if shape == "twin" else depth]
            # Quirks come with limits that suit the balanced network, and that an unbalanced one often cannot keep.
            options += [] if "unbalanced" in self.features else ["--with", quirks]
        if "unbalanced" in self.features:
            options += ["--unbalanced", *["--zip"] * (self.seed % 2)]
        sessions = 3 * self.rounds + 4 if "fleet" in self.features else self.rounds + 8
        run(binary, "generate", case, "--buses", self.buses, "--sessions", sessions, "--seed", self.seed, *options, *further)

    def prepare(self, binary, case, dice):
        """Makes the case, and returns the further options of `provision`. Every bus gets a device, so that all its orders are seen."""
        self.generate(binary, case, dice)
        devices = read_rows(case / "devices.csv")
        bare = sorted({int(row["bus"]) for row in read_rows(case / "buses.csv")} - {int(row["bus"]) for row in devices})
        first = max((int(row["device"]) for row in devices), default=0) + 1
        add_pinned_devices(case, {bus: first + index for index, bus in enumerate(bare)})
        return soft.prepare(case, self.features, dice)

    def provision(self, binary, folder, subnet):
        options = self.prepare(binary, folder / "case", random.Random(self.seed))
        options += ["--broker", f"{subnet}.250", "--broker-out", folder / "broker"] if "broker" in self.features else []
        (folder / "hosts").write_text("".join(f"{subnet}.{number + 1}:{RELAY_PORT}\n" for number in range(self.nodes)))
        bench = ["--bench", "--links", self.links, "--emulate", "--seed", self.seed]
        run(binary, "provision", folder / "case", "--out", folder / "bundles", "--hosts", folder / "hosts", *bench, *options)

    async def run(self, binary, folder, subnet):
        self.provision(binary, folder, subnet)
        async with self.bench_type(binary, folder, subnet, self.seed, self.features) as bench, asyncio.TaskGroup() as group:
            self.bench, self.forecaster, self.dice = bench, self.forecaster_type(bench), random.Random(self.seed)
            self.storm = self.storm_type(bench, self.forecaster, self.dice, self.period_s)
            every_s = 3 if self.is_large else 0.5 if "fleet" in self.features else 0.25
            clients = [group.create_task(self.forecaster.keep_delivered(node)) for node in bench.nodes]
            clients += [group.create_task(watch_status(bench, node, every_s)) for node in bench.nodes]
            try:
                await self.settle()
                await self.session("cold")
                await self.sessions()
                await self.session("last")
                await asyncio.gather(*(note_uptime(bench, node) for node in bench.nodes))
            finally:
                await self.storm.calm()
                for client in clients:
                    client.cancel()

    async def sessions(self):
        centre = self.storm.centre()
        await self.stormy_sessions(centre)
        self.storm.stall(centre, 2 * DEADLINE_S)
        session = self.forecaster.issue("stall")
        await asyncio.sleep(DEADLINE_S + 3)
        await self.storm.calm()
        await until(lambda: self.has_ended(session), DEADLINE_S)
        self.storm.inflict(self.dice.choice(self.bench.nodes), "kill", 2 * DEADLINE_S)
        self.forecaster.issue("outage")
        await asyncio.sleep(DEADLINE_S + (9 if self.is_large else 3))
        await self.heal()

    async def stormy_sessions(self, centre):
        for _ in range(self.rounds):
            kind = "absurd" if "fleet" not in self.features and self.dice.random() < 0.08 else "storm"
            if kind == "absurd":
                make_absurd(self.bench, self.forecaster.session + 1, self.dice)
            self.storm.draw(self.forecaster.session + 1, centre)
            self.forecaster.issue(kind)
            await asyncio.sleep(self.period_s)
        await self.heal()

    async def session(self, kind):
        """Waits until it is applied everywhere, or past its deadline."""
        session = self.forecaster.issue(kind)
        await until(lambda: self.is_applied(session), DEADLINE_S + 2)
        await asyncio.sleep(1)

    async def settle(self):
        """Ends the faults, and waits until the nodes are ready."""
        await self.storm.calm()
        await until(lambda: all(node.has_caught_up(bus) for bus, node in self.bench.home_of.items()), 2 * DEADLINE_S)

    async def heal(self):
        await self.settle()
        await self.session("healing")

    def is_applied(self, session):
        return all(self.bench.following.get(bus) == session for bus in self.bench.networks[-1].buses)

    def has_ended(self, session):
        """The phase `applied` says only that the devices have been ordered, so this also waits until they have their setpoints."""

        def is_over(bus, view):
            return view["phase"] == "failed" or (view["phase"] == "applied" and self.bench.following.get(bus) == session)

        return all(view["session"] == session and is_over(bus, view) for node in self.bench.nodes for bus, view in node.view.items())


class Published(Trial):
    """All forecasts go through the broker. After the storm, a node misses a whole run of `publish`, and the broker dies during one."""

    traits = ("plain", "broker")

    async def sessions(self):
        await self.stormy_sessions(self.storm.centre())
        for disk in ("intact", "empty"):
            self.storm.inflict(self.dice.choice(self.bench.nodes), "kill", 6, disk=disk)
            await self.session("retained")
            await self.settle()
        for after_s in (0, 0.01, 0.04):
            outage = self.bench.broker.outage(self.dice.choice([0.2, 3, 15]))
            asyncio.get_running_loop().call_later(after_s, self.storm.spawn, outage)
            await self.session("interrupted")
            await self.settle()


def run(*command):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command[1]} failed: {result.stderr}")
    return result.stdout


async def until(condition, patience_s):
    give_up = time.time() + patience_s
    while not condition() and time.time() < give_up:
        await asyncio.sleep(0.2)


def make_absurd(bench, session, dice):
    """Makes a forecast that the API takes, though it is wrong by a factor of up to a hundred million."""
    factor = 10.0 ** dice.choice([3, 6, 8]) * dice.choice([1, -1])
    if dice.random() < 0.3:
        for node in bench.nodes:
            node.forecasts[session - 1]["energy_price"] = factor
    else:
        loads = [[row for row in node.forecasts[session - 1]["rows"] if "device" not in row] for node in bench.nodes]
        dice.choice(dice.choice([rows for rows in loads if rows]))["p_kw"] = factor
