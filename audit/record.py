"""What a trial left behind: the audit's own journal, and the events that the nodes reported."""

import json
import math
import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from operator import itemgetter

import numpy as np

from balanced import Balanced
from unbalanced import Unbalanced

# An apply is saved after the devices confirm it. A node stopped sooner than this may release and apply it again.
SAVED_WITHIN_S = 2
# How long a session may run at a fast time scale, by docs/develop/solver.md.
SPRINT_S = 10
STAMP = re.compile(rb'(?<="unix_us":)\d+')
VOTE = re.compile(rb'"reported":\[(\d+),{"kind":"converged","session":(\d+),"candidate":null,"vote":(\d+)')


@dataclass
class View:
    """What the status said of a bus, unchanged over some answers of one life of its node."""

    node: int
    first_answered: float
    last_asked: float
    session: int
    forecast: int
    phase: str
    reason: str | None
    is_centre: bool | None
    applied: int | None
    setpoints: list | None
    left_out: list | None
    is_provisional: bool | None
    is_unproved: bool | None
    exceeded: list | None


class Record:
    def __init__(self, folder):
        self.notes = defaultdict(list)
        with open(folder / "journal.jsonl") as journal:
            for note in map(json.loads, journal):
                self.notes[note["what"]].append(note)
        self.issues = {note["session"]: note for note in self.notes["issue"]}
        self.features, layouts = self.notes["trial"][0]["features"], self.notes["layout"]
        kind = Unbalanced if "unbalanced" in self.features else Balanced
        self.networks = [kind(folder / "case", layout["closed"], "strained" in self.features) for layout in layouts]
        self.network = self.networks[0]
        self.node_of = {int(bus): note["node"] for note in self.notes["node"] for bus in note["devices"]}
        self.devices_at = {int(bus): ids for note in self.notes["node"] for bus, ids in note["devices"].items()}
        self.stderr = {path.name: path.read_text() for path in folder.glob("*.stderr")}
        self._read_views()
        self._read_logbooks(sorted(folder.glob("*.logbook")))

    def network_of(self, session):
        """The one that its forecast names. `network` is the first, which has all the buses and devices."""
        return self.networks[self.issues[session]["layout"] if session in self.issues else 0]

    def _read_views(self):
        self.views, newest = defaultdict(list), defaultdict(dict)
        for answer in self.notes["status"]:
            current = newest[answer["node"]]
            for bus in answer["gone"]:
                del current[bus]
            for bus, fields in answer.pop("changed").items():
                current[int(bus)] = View(answer["node"], answer["time"], answer["asked"], **fields)
                self.views[int(bus)].append(current[int(bus)])
            for view in current.values():
                view.last_asked = answer["asked"]

    def _read_logbooks(self, paths):
        """Most votes come to nothing, so they are kept as text until they are asked for."""
        self.events, self.votes = defaultdict(list), {}
        for path in paths:
            for line in (line for line in self.logbook(path) if b'"reported"' in line):
                if vote := VOTE.search(line):
                    # A successor reports a saved vote again. A line begins with its time, so this keeps the first.
                    key = tuple(map(int, vote.groups()))
                    self.votes[key] = min(line, self.votes.get(key, line))
                else:
                    event = _event(line) | dict(node=int(path.stem[1:]))
                    self.events[event["session"], event["kind"]].append(event)
        self.centres = {bus for bus, views in self.views.items() if any(view.is_centre for view in views)}

    def logbook(self, path):
        """Its whole lines, with the times put right where the node's wall clock was behind."""
        clocks = [note for note in self.notes["clock"] if note["node"] == int(path.stem[1:])]

        def put_right(stamp):
            errors_s = [0, *(note["behind_s"] for note in clocks if note["time"] - note["behind_s"] - 0.001 <= int(stamp[0]) / 1e6)]
            return b"%d" % (int(stamp[0]) + errors_s[-1] * 1e6)

        with open(path, "rb") as logbook:
            yield from (STAMP.sub(put_right, line, 1) if clocks else line for line in logbook if line.endswith(b"]}}\n"))

    def wall_error_s(self, node, time):
        return [0, *(note["behind_s"] for note in self.notes["clock"] if note["node"] == node and note["time"] <= time)][-1]

    @cached_property
    def orders(self):
        """By bus, in order of time. A release has no session."""
        orders = defaultdict(list)
        for order in self.notes["order"]:
            orders[order["bus"]].append(order)
        return orders

    @cached_property
    def commits(self):
        """By session, every sign that it was committed: applied by devices, or reported so."""
        signs = defaultdict(list)
        for order in self.notes["order"]:
            signs[order["session"]].append(order)
        for (session, kind), events in self.events.items():
            signs[session] += events if kind in ("decide", "release", "apply") else []
        for decision, release in self._releases_for_decisions():
            signs[decision["session"]].append(release | dict(candidate=decision["vote"]))
        return {session: found for session, found in signs.items() if session and found}

    def _releases_for_decisions(self):
        """A node can die between giving a release and reporting it, and the commit may then show nowhere else.

        If the node was struck just then, and cannot have forgotten its last apply, the release is taken for a sign of
        the centre's newest vote. A node that is left alone has to report. A bus that has been rewired releases anyway.
        """
        decisions = sorted((_event(line) for key, line in self.votes.items() if key[0] in self.centres), key=itemgetter("time"))
        # Where the centre moves with the network, only the session's own stands on the votes of all its neighbours.
        ports = lambda vote: self.notes["layout"][self.networks.index(self.network_of(vote["session"]))]["ports"].get(str(vote["bus"]), [])
        decisions = [vote for vote in decisions if len(self.networks) == 1 or len(vote["merged"]) == len(ports(vote))]
        reported = {session for (session, kind), events in self.events.items() if kind == "release" and events}
        for held, release in self.releases():
            newer = [vote for vote in decisions if vote["session"] > held["session"] and vote["time"] < release["time"]]
            is_unreported = newer and not any(vote["session"] in reported for vote in newer)
            if is_unreported and self.is_struck_after(release) and not self.may_forget(held, release):
                if not self.is_rewired(held["bus"], self.issues.get(held["session"], held)["time"], release["time"]):
                    yield newer[-1], release

    def releases(self):
        """Each order to apply that was followed by a release, and that release."""
        for orders in self.orders.values():
            yield from (pair for pair in zip(orders, orders[1:]) if pair[0]["session"] and not pair[1]["session"])

    def is_struck_after(self, order):
        """Whether the bus's node was stopped before it could be sure to have saved and reported this order."""
        node, time = self.node_of[order["bus"]], order["time"]
        return bool(self.faults_between(node, time, time + SAVED_WITHIN_S, "kill", "pause", "full disk"))

    def may_forget(self, held, release):
        """Whether, between these two orders, the bus's node came back with a disk that need not show the first."""
        kills = self.faults_between(self.node_of[held["bus"]], held["time"], release["time"], "kill")
        return any(kill["disk"] != "intact" or self.is_struck_after(held) for kill in kills)

    @cached_property
    def chosen(self):
        """By committed session and bus, the vote that the centre's candidate stands on, as far as it is on record."""
        chosen = {session: {} for session in self.commits}
        for session, signs in self.commits.items():
            candidate = next((sign["candidate"] for sign in signs if "candidate" in sign), None)
            ports = self.notes["layout"][self.networks.index(self.network_of(session))]["ports"]
            # The centre moves with the network. Only its vote stands on those of all its neighbours.
            votes = {bus: _event(line) for bus in self.centres if (line := self.votes.get((bus, session, candidate)))}
            wanted = [(bus, candidate) for bus, vote in votes.items() if len(vote["merged"]) == len(ports[str(bus)])]
            for bus, number in wanted:
                if line := self.votes.get((bus, session, number)):
                    vote = chosen[session][bus] = _event(line)
                    wanted += [(ports[str(bus)][port], cited) for port, cited in vote["merged"]]
        return chosen

    def decision(self, session):
        """The centre's committed vote."""
        return next(iter(self.chosen[session].values()), {})

    def declared(self, session):
        """By bus and limit, the tolerances by which the committed votes say that it may be exceeded."""
        votes = self.chosen[session].items()
        return {(bus, one["limit"]): one["tolerances"] for bus, vote in votes for one in vote.get("exceeded", [])}

    def decided(self, session):
        return max((vote["time"] for vote in self.chosen[session].values()), default=math.inf)

    @cached_property
    def plans(self):
        """By committed session and bus, the setpoints: as the devices got them, or else as the bus voted."""
        plans = {session: {} for session in self.commits}
        for order in self.notes["order"]:
            if order["session"] and order["is_whole"]:
                plans[order["session"]].setdefault(order["bus"], order["setpoints"])
        for session, votes in self.chosen.items():
            for bus, vote in votes.items():
                voted = [[device, power["p"], power["q"]] for device, power in zip(self.devices_at[bus], vote["setpoints"])]
                plans[session].setdefault(bus, voted)
        return plans

    def problem(self, session):
        return self.network.problem(self.issues[session]["forecast"])

    @cached_property
    def verdicts(self):
        """By committed session whose every setpoint is known, what the power flow makes of them."""
        verdicts = {}
        for session, plan in self.plans.items():
            powers = {device: power for setpoints in plan.values() for device, *power in setpoints}
            if session in self.issues and len(powers) == len(self.network.devices):
                p, q = np.array([powers[id] for id in self.network.devices]).T
                verdicts[session] = self.problem(session).judge(p, q, self.declared(session))
        return verdicts

    @cached_property
    def optima(self):
        """By committed session. A large network takes seconds each."""
        with ThreadPoolExecutor(1 + len(self.node_of) // 2000) as pool:
            return dict(zip(self.verdicts, pool.map(lambda session: self.problem(session).optimum(), self.verdicts)))

    @cached_property
    def gaps(self):
        """By committed session, the cost above the optimum, if one was found."""
        return {s: self.problem(s).gap(self.verdicts[s].cost, best[0], self.decision(s).get("is_unproved")) for s, best in self.optima.items() if best}

    @cached_property
    def seconds(self):
        """By session that every device got, the time from its issue until the last of them had it."""
        first = defaultdict(dict)
        for order in (order for order in self.notes["order"] if order["is_whole"]):
            first[order["session"]].setdefault(order["bus"], order["time"])
        whole = [session for session in self.issues if len(first[session]) == len(self.node_of)]
        return {session: max(first[session].values()) - self.issues[session]["time"] for session in whole}

    @cached_property
    def faults(self):
        """By node. Each has the time at which it `ended`."""
        faults = defaultdict(list)
        for fault in self.notes["fault"]:
            same = lambda note: (note["node"], note["kind"]) == (fault["node"], fault["kind"])
            ends = [note["time"] for note in self.notes["healed"] if same(note)]
            earlier = sum(map(same, faults[fault["node"]]))
            faults[fault["node"]].append(fault | dict(ended=ends[earlier] if earlier < len(ends) else math.inf))
        return faults

    def layout_at(self, time):
        return sum(note["time"] <= time for note in self.notes["layout"]) - 1

    def is_rewired(self, bus, start, end):
        """Whether a change of the network altered this bus in this time."""
        steps = zip(self.networks, self.networks[1:], self.notes["layout"][1:])
        return any(start <= note["time"] <= end and before.wiring(bus) != after.wiring(bus) for before, after, note in steps)

    def neighbours(self, bus, session, time):
        """Those that it has both in this session and at this time."""
        now = self.networks[self.layout_at(time)]
        return [other for other in self.network_of(session).neighbours[bus] if other in now.neighbours[bus]]

    def session_being_solved(self, fault):
        """The session, if any, that the fault's node had taken up, and that was in its sprint and not yet decided."""
        time = fault["time"]
        session = max((session for session, issue in self.issues.items() if issue["time"] < time), default=None)
        forecasts = self.events.get((session, "forecast"), [])
        if any(self.node_of[event["bus"]] == fault["node"] and event["time"] < time for event in forecasts):
            ends = [self.issues[session]["time"] + SPRINT_S, *(event["time"] for event in self.events.get((session, "failed"), []))]
            ends += [self.decided(session)] if session in self.commits else []
            return session if time < min(ends) and fault["moment"] != "decision" else None

    def restarted(self, start, end):
        """The nodes whose controllers were started in this time."""
        return {note["node"] for note in self.notes["start"] if start <= note["time"] <= end}

    def faults_between(self, node, start, end, *kinds):
        overlapping = (fault for fault in self.faults[node] if fault["time"] <= end and fault["ended"] >= start)
        return [fault for fault in overlapping if fault["kind"] in kinds or not kinds]


def _event(line):
    entry = json.loads(line)
    bus, event = entry["what"]["reported"]
    return event | dict(bus=bus, time=entry["unix_us"] / 1e6)
