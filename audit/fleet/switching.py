"""`feederwide change` under a running fleet, by docs/operate/switching.md: the trial, its checks and their doctored records.

One section is fed over its own line, or over a tie to another of its buses, or not at all. The audit works each network out
from the switches, and never reads the case that `change` has edited.
"""

import asyncio
import random
import shutil
import signal

from checks import must_be_applied
from forgeries import last, session_of
from network import LINE, Network, write_rows
from trial import run

from .trial import FOR_EVER_S, TAKEOVER_S, FleetTrial

OWN_LINE, TIE = 1, 2
# How long a change is given to spread, and how long bundles are late.
SPREAD_S, STALE_S = 12, 20


class Switching(FleetTrial):
    """It makes each kind of change in turn: by the runbook, in a storm, with bundles that come late, and with a host down."""

    traits, shapes = ("fleet", "broker", "switching"), ["feeders", "twin", "feeder", "comb", "bushy"]

    def extend(self, case):
        """An unbalanced feeder gets no tie, since few of its lines can be reversed."""
        net, dice = Network(case), random.Random(self.seed)
        sizes = dict.fromkeys((row["bus"] for row in net.rows), 1)
        for row in reversed(net.rows[1:]):
            sizes[row["parent"]] += sizes[row["bus"]]
        head = min(net.rows[1:], key=lambda row: (sizes[row["bus"]] == 1, abs(sizes[row["bus"]] - self.buses / 4)))
        parent, line = int(head["parent"]), {name: head[name] for name in LINE}
        switches = [dict(switch=OWN_LINE, from_bus=parent, to_bus=head["bus"], closed="true", phases=head.get("phases"), **line)]
        if "unbalanced" not in self.features:
            ends = net.buses[net.parent[net.index[parent]]], dice.choice(net.neighbours[int(head["bus"])][1:])
            switches.append(dict(switch=TIE, from_bus=ends[0], to_bus=ends[1], closed="false", **line))
        write_rows(case / "switches.csv", switches)
        shutil.copytree(case, case.with_name("changed-case"))
        self.ends = [parent, int(head["bus"])]
        self.closed, self.reloads, self.states = {OWN_LINE}, [], [set(), *({switch["switch"]} for switch in switches)]

    def change(self):
        """Returns the hosts that `change` names."""
        folder, before = self.bench.folder, self.closed
        self.closed = self.dice.choice([state for state in self.states if state != before])
        moves = [f"--open={switch}" for switch in before] + [f"--close={switch}" for switch in self.closed]
        text = run(self.bench.binary, "change", folder / "changed-case", "--bundles", folder / "bundles", *moves)
        self.bench.note_layout(sorted(self.closed))
        return [node for node in self.bench.nodes if f" {node.name}:" in text]

    def update(self, nodes):
        """A node that is down or has only just started, and so may not be listening for SIGHUP, is told once it is up."""

        async def reload(node):
            while not node.process or node.seen_life != node.life:
                await asyncio.sleep(0.1)
            node.process.send_signal(signal.SIGHUP)

        for node in nodes:
            node.install()
            self.reloads.append(asyncio.create_task(reload(node)))

    async def sessions(self):
        kinds = [self.by_the_runbook, self.in_a_storm, self.with_late_bundles, self.with_a_host_down]
        for number in range(self.seed, self.seed + self.rounds):
            await kinds[number % len(kinds)]()
            await self.settle()

    async def by_the_runbook(self):
        self.update(self.change())
        await asyncio.sleep(SPREAD_S)
        await self.session("switched")

    async def in_a_storm(self):
        """Twice, during sessions, with the hosts taking their bundles at different times."""
        for _ in range(2):
            for _ in range(2):
                self.storm.spawn(self.storm.strike(random.Random(self.dice.random()), self.storm.centre()))
            self.forecaster.issue("storm")
            await asyncio.sleep(self.dice.random() * (0.2 if self.links == "lan" else 3))
            for node in self.change():
                await asyncio.sleep(self.dice.choice([0, 0, 0.1, 1, 4]))
                self.update([node])
            await asyncio.sleep(self.period_s)
        await self.heal()

    async def with_late_bundles(self):
        """No host that can run one of the rewired buses has the new bundle when the session is issued."""
        before, affected = self.bench.networks[-1], self.change()
        after = self.bench.networks[-1]
        rewired = [bus for bus in after.buses if before.wiring(bus) != after.wiring(bus)]
        late = self.bench.candidates(self.bench.home_of[self.dice.choice(rewired)])
        self.update(node for node in affected if node not in late)
        await asyncio.sleep(SPREAD_S)
        self.forecaster.issue("stale")
        await asyncio.sleep(STALE_S)
        self.update(node for node in affected if node in late)
        await asyncio.sleep(SPREAD_S)
        await self.session("switched")

    async def with_a_host_down(self):
        """It then returns with its old bundle, and its standby must keep the shard."""
        home = self.bench.home_of[self.dice.choice(self.ends)]
        self.storm.inflict(home, "kill", FOR_EVER_S, dice=self.dice)
        await asyncio.sleep(TAKEOVER_S)
        self.update(node for node in self.change() if node != home)
        await asyncio.sleep(SPREAD_S)
        await self.session("switched")
        await self.storm.calm()
        await asyncio.sleep(2 * TAKEOVER_S)
        await self.session("switched")
        self.update([home])
        await self.settle()
        await asyncio.sleep(3)


def commits_wait_for_the_new_bundles(record):
    """Each vote in a commit was cast by a host whose bundle has that bus as the session's network has it."""
    for session, votes in record.chosen.items():
        for bus, vote in votes.items():
            installs = [note for note in record.notes["install"] if note["time"] < vote["time"]]
            layouts = {note["layout"] for node in record.holders(bus, vote["time"], vote["time"]) for note in installs if note["node"] == node}
            layouts = {layout for layout in layouts if layout <= record.issues[session]["layout"]}
            if record.networks[max(layouts, default=0)].wiring(bus) != record.network_of(session).wiring(bus):
                yield f"session {session} was committed with a vote of bus {bus} on an old bundle"


def changed_networks_commit(record):
    for session, issue in record.issues.items():
        if issue["kind"] == "switched":
            yield from must_be_applied(record, session)


CHECKS = {check.__name__: check for check in (commits_wait_for_the_new_bundles, changed_networks_commit)}


def install_nothing(record):
    record.notes["install"].clear()


def apply_nothing_after_a_change(record):
    record.seconds.pop(session_of(record, "switched"), None)


def release_an_untouched_bus(record):
    """At the moment of a change that does not rewire it."""
    change = next(change for change in record.notes["layout"][1:] if not record.is_stormy(change["time"], change["time"]))
    bus = next(bus for bus in record.node_of if not record.is_rewired(bus, 0, record.notes["end"][0]["time"]))
    held = sum(order["time"] < change["time"] for order in record.orders[bus])
    record.orders[bus].insert(held, record.orders[bus][held - 1] | dict(time=change["time"], session=None))


def release_without_the_lease(record):
    """A device without supply is written to by a host that does not have its lease."""
    is_dark = lambda write: record.bus_of[write["device"]] not in record.networks[record.layout_at(write["arrived"])].index
    for write in filter(is_dark, record.notes["write"]):
        bus = record.bus_of[write["device"]]
        holders = record.holders(bus, write["arrived"] - 10, write["arrived"])
        for node in set(record.candidates[record.node_of[bus]]) - set(holders):
            return record.notes["write"].append(write | dict(node=node, address=0))
    raise StopIteration


def commit_unreported_without_a_vote(record):
    """All that shows of the last session's commit is the release of one bus, whose host is killed just then. Another never voted."""
    session = last(record)
    held, release = next(pair for pair in record.releases() if pair[1]["time"] > record.decided(session) and pair[0]["session"] < session)
    for node in record.candidates:
        record.faults[node].append(dict(kind="kill", disk="intact", time=release["time"], ended=release["time"] + 1))
    record.notes["order"] = [order for order in record.notes["order"] if order["session"] != session]
    record.events = {key: events for key, events in record.events.items() if key[0] != session}
    absent = next(bus for bus in record.chosen[session] if bus not in record.centres)
    record.votes = {key: line for key, line in record.votes.items() if key[:2] != (absent, session)}
    del record.commits, record.chosen


FORGERIES = dict(
    commits_wait_for_the_new_bundles=install_nothing, changed_networks_commit=apply_nothing_after_a_change,
    devices_keep_their_setpoints=release_an_untouched_bus, only_the_holder_acts=release_without_the_lease,
    every_bus_voted=commit_unreported_without_a_vote,
)
