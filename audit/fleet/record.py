"""What a fleet's trial left behind. The markers' registers stand in for the orders that the other trials see."""

import json
import math
from bisect import bisect_right
from collections import Counter, defaultdict
from functools import cached_property
from itertools import pairwise, takewhile

import numpy as np

from checks import DEADLINE_S, GRACE_S
from record import SAVED_WITHIN_S, Record

from . import markers, room

# How long a node waits for a device to answer, by docs/operate/devices.md.
ANSWER_TIME_S = 2
# A regulator's step is so small that it has somewhere to go in every session.
STEP_PU = 0.0005
# A machine that wakes from a pause believes in its lease for this long. The true holder must put a stray write right as soon.
LEASE_S = 5
# A former holder holds over until it has heard a successor for this long, by docs/operate/guarantees.md.
HEARD_S = 6
LONGEST_DELAY_S = 2


def is_same_power(one, other):
    return math.isclose(one, other, rel_tol=1e-9, abs_tol=1e-13)


def holds(change, power, may_shed, rating):
    """Whether all that is in force in a device is of this voted setpoint. A curve's ends may be rounded to a register's step."""
    told = dict(p=power["p"] if power["cap"] is None else power["cap"], q=power["q"])
    if may_shed and change["p"] is not None and change["p"] >= 0:
        told["p"] = min(told["p"], change["p"])
    if not all(change[name] is None or is_same_power(told[name], change[name]) for name in "pq"):
        return False
    if change["q"] is None or not change["curve"]:
        return change["q"] is None or not power["slope"]
    (voltages, qs), most = np.array(change["curve"]), max(power["most_q"], abs(power["q"]))
    injected = most if power.get("most_injected_q") is None else min(power["most_injected_q"], most)
    band = power["v_pu"] + np.array([-1, 1]) * (0.004 + np.array(power.get("widening_pu", 0)))
    wanted = np.clip(power["q"] - power["slope"] * (voltages - np.clip(voltages, *band)), -most, injected)
    return np.allclose(qs, wanted, rtol=0, atol=2e-4 * max(most, 0.44 * rating)) and (not power["slope"] or np.allclose(voltages[1:3], band, rtol=1e-9, atol=0))


class FleetRecord(Record):
    def __init__(self, folder):
        super().__init__(folder)
        self.candidates = {shard["home"]: shard["candidates"] for shard in self.notes["shard"]}
        self.bus_of = {id: bus for bus, ids in self.devices_at.items() for id in ids}
        self.gains, self.lease_ends, self.reports = defaultdict(list), [], []
        for path in folder.glob("*.logbook"):
            self._read_leases(int(path.stem[1:]), path)
        for gains in self.gains.values():
            gains.sort()
        self.pauses = {node: self.faults_between(node, 0, math.inf, "pause") * ("halting" in self.features) for node in self.candidates}
        self._find_strays()
        self.excuse_mended_strays()
        marked = (change for change in self.notes["device"] if markers.is_marker(change["device"]))
        self.notes["order"] = [change | dict(session=markers.session_of(change["p"])) for change in marked]

    def _read_leases(self, node, path):
        """`gains` has, by shard, when each lease began and on which host. `reports` has who reported for which bus when."""
        for entry in map(json.loads, self.logbook(path)):
            time = entry["unix_us"] / 1e6
            match entry["what"]:
                case {"lease_gained": [[bus, *_], _]}:
                    self.gains[self.node_of[bus]].append((time, node))
                case {"lease_ended": [[bus, *_], _]}:
                    self.lease_ends.append((time, node, self.node_of[bus]))
                case {"reported": [bus, _]}:
                    self.reports.append((time, node, bus))

    def pause_of(self, node, time):
        """The pause with stopped clocks that this machine was in, or had only just woken from."""
        return next((pause for pause in reversed(self.pauses[node]) if pause["time"] <= time <= pause["ended"] + LEASE_S + GRACE_S), None)

    def is_woken(self, node, bus, time):
        """Whether this machine has lost the bus's lease in such a pause, and cannot know that yet."""
        return bool(self.pause_of(node, time)) and node not in self.holders(bus, time, time)

    def _find_strays(self):
        """The writes of woken machines, which `woken_holders_write_once` judges."""
        for change in self.notes["device"]:
            change["is_stray"] = change["cause"] == "write" and self.is_woken(change["node"], change["bus"], change["time"])
        writes, self.notes["write"], self.strays = self.notes["write"], [], []
        for write in writes:
            (self.strays if self.is_woken(write["node"], self.bus_of[write["device"]], write["arrived"]) else self.notes["write"]).append(write)

    def excuse_mended_strays(self):
        """Drops the changes in which a device holds the value of a stray write, if the holder put that right in time."""
        for stray in [change for change in self.notes["device"] if change["is_stray"]]:
            before = [change for change in self.notes["device"] if change["device"] == stray["device"] and change["time"] < stray["time"]]
            after = [change for change in self.notes["device"] if change["device"] == stray["device"] and change["time"] >= stray["time"]]
            wrong = [name for name in "pq" if stray[name] not in (None, *(change[name] for change in before[-1:]))]
            spell = list(takewhile(lambda change: any(change[name] == stray[name] for name in wrong), after))
            if len(spell) < len(after) and after[len(spell)]["time"] <= stray["time"] + LEASE_S:
                self.notes["device"] = [change for change in self.notes["device"] if change not in spell]

    def holders(self, bus, start, end):
        """The host that last gained the bus's lease before `start`, and each that gained it up to `end`."""
        gains = self.gains[self.node_of[bus]]
        first, last = (bisect_right(gains, (time, math.inf)) for time in (start, end))
        return [node for _, node in gains[max(0, first - 1):last]]

    def restarted(self, start, end):
        return {home for home, gains in self.gains.items() if any(start <= time <= end for time, _ in gains)}

    @cached_property
    def history(self):
        """By device, the changes in its registers."""
        history = defaultdict(list)
        for change in self.notes["device"]:
            history[change["device"]].append(change)
        return history

    @cached_property
    def writes_to(self):
        writes = defaultdict(list)
        for write in self.notes["write"]:
            writes[write["device"]].append(write)
        return writes

    def may_be_cut_off(self, node, time):
        return bool(self.faults_between(node, time - LEASE_S, time)) or self.may_lack_majority(time - LEASE_S, time)

    def is_still_cut_off(self, node, bus, time):
        """Whether this host has held the bus's lease, and may have been cut off ever since another gained it.

        It is also cut off from a successor that was struck before it had been heard for long enough, until that or another is heard.
        """
        gains = [gain for gain in self.gains[self.node_of[bus]] if gain[0] <= time]
        lost = [gain for (_, former), gain in pairwise(gains) if former == node]
        if not lost:
            return False

        def is_holder_silent(moment):
            gained, holder = max(gain for gain in gains if gain[0] <= moment)
            is_dead = any(gained <= kill["time"] for kill in self.faults_between(holder, gained, moment, "kill"))
            return is_dead or bool(self.faults_between(holder, moment - LEASE_S, moment))

        gained, successor = lost[-1]
        if all(self.may_be_cut_off(node, moment) for moment in [*np.arange(gained, time), time]):
            return True
        moments = np.arange(gained + HEARD_S, time - LONGEST_DELAY_S)
        is_struck = self.faults_between(successor, gained, min(gained + HEARD_S, time))
        return bool(is_struck) and all(is_holder_silent(moment) or self.may_be_cut_off(node, moment) for moment in moments)

    def state(self, device, time):
        before = [change for change in self.history[device] if change["time"] <= time]
        return before[-1] if before else dict(p=None, q=None, cap=None)

    def _releases_for_decisions(self):
        return ((vote, release) for vote, release in super()._releases_for_decisions() if release["cause"] == "write")

    def is_struck_after(self, order):
        """Whether a holder of the bus was struck while it could still give this order, or before it could save it."""
        start, end = order["time"] - SAVED_WITHIN_S, order["time"] + SAVED_WITHIN_S
        return any(self.faults_between(node, start, end) for node in self.holders(order["bus"], start, start + SAVED_WITHIN_S))

    def may_forget(self, held, release):
        """Whether the bus went to a controller whose copy of its records need not show the first order."""
        has_moved = len(self.holders(held["bus"], held["time"], release["time"])) > 1
        return has_moved and (self.is_struck_after(held) or self.may_lack_majority(held["time"] - LEASE_S, release["time"]))

    def is_undone_release(self, order):
        """Whether this was a write that the audit had held up since before the device was released. It must be put right."""
        earlier = [one for one in self.orders[order["bus"]] if one["time"] < order["time"]]
        writes = [write for write in self.notes["write"] if write["device"] == order["device"] and write["time"] <= order["time"]]
        return bool(earlier) and earlier[-1]["session"] is None and writes[-1]["arrived"] < earlier[-1]["time"]

    def is_stormy(self, start, end):
        """Whether this time is in a storm or an outage. That alone excuses nothing."""
        ends = [issue["time"] for issue in self.issues.values() if issue["kind"] == "healing"]
        stormy = (issue["time"] for issue in self.issues.values() if issue["kind"] in ("storm", "outage"))
        spans = ((time - 15, min((one for one in ends if one > time), default=math.inf)) for time in stormy)
        return any(first <= end and start <= last for first, last in spans)

    def may_lack_majority(self, start, end):
        """Whether more faults than a fleet is said to bear may have overlapped in this time: two hosts struck, or a partition."""
        struck = [node for node in self.candidates if self.faults_between(node, start, end)]
        is_split = any(note["began"] <= end and start <= note["time"] for note in self.notes["split"])
        return self.is_stormy(start, end) and (len(struck) > 1 or is_split)

    def has_changed_hands(self, bus, start, end):
        """Whether the bus's holder was struck in this time, or the lease ended or was gained, or had no holder."""
        home = self.node_of[bus]
        ends = [(time, node) for time, node, shard in self.lease_ends if shard == home and time <= end]
        holders = self.holders(bus, start, end)
        gained = max((time for time, _ in self.gains[home] if time <= start), default=math.inf)
        has_ended = any(time >= gained and node in holders for time, node in ends)
        return len(holders) != 1 or has_ended or bool(self.faults_between(holders[0], start, end))

    def is_without_lease(self, node, bus, time):
        """Whether this host's lease of the bus has ended, and no host has gained it since."""
        home = self.node_of[bus]
        gained = max((gained for gained, _ in self.gains[home] if gained <= time), default=math.inf)
        return any(gained <= ended <= time and whose == [node, home] for ended, *whose in self.lease_ends)

    def was_written_late(self, device, start, end):
        """Whether a write to this device was still unanswered in this time, and so slow that its node may have given up on it."""
        late = (write for write in self.writes_to[device] if write["time"] - write["arrived"] >= ANSWER_TIME_S / 2)
        return any(write["arrived"] <= end and start <= write["time"] for write in late)

    def was_hit(self, device, start, end):
        """Whether anything struck in this time at the device, or at the controller of its bus."""
        return self.was_written_late(device, start, end) or self.has_changed_hands(self.bus_of[device], start, end)

    def lag_s(self, start, end):
        """How long the audit itself was held up, as it can be on an overloaded machine. No link or device works then."""
        return sum(lag["seconds"] for lag in self.notes["lag"] if start <= lag["time"] <= end)

    def was_unreachable(self, device, start, end):
        if self.lag_s(start, end) >= ANSWER_TIME_S:
            return True
        notes = [note for note in self.notes["reach"] if device in note["devices"] and note["time"] <= end]
        earlier = [note for note in notes if note["time"] <= start]
        return any(not note["is_reachable"] for note in notes[max(0, len(earlier) - 1):])

    @cached_property
    def voted(self):
        """By committed session and device, the power in its bus's vote, or None if that leaves it out."""
        pairs = lambda votes: (pair for bus, vote in votes.items() for pair in zip(self.devices_at[bus], vote["setpoints"]))
        return {session: dict(pairs(votes)) for session, votes in self.chosen.items()}

    def left_out(self, session):
        return [device for device, power in self.voted[session].items() if power is None]

    def may_shed(self, device):
        at = self.network.devices.index(device)
        return bool(self.notes["meter"]) and self.network.has_curve[at] and self.network.is_solar[at]

    def sessions_of(self, change, is_exact=False):
        """The committed sessions, decided by then, of which a device in this state holds the setpoint."""
        powers = ((session, voted.get(change["device"])) for session, voted in self.voted.items())
        may_shed = not is_exact and self.may_shed(change["device"])
        rating = self.network.s_max[self.network.devices.index(change["device"])]
        matching = (session for session, power in powers if power and holds(change, power, may_shed, rating))
        return {session for session in matching if self.decided(session) <= change["time"]}

    def sessions_followed(self, change):
        """Those of which it holds the whole setpoint."""
        is_whole = change["p"] is not None and (change["q"] is not None or change["device"] in self._tied)
        return self.sessions_of(change) if is_whole and (change["cap"] is None or change["cap"] >= change["p"]) else set()

    @cached_property
    def _tied(self):
        return {id for id, ratio in zip(self.network.devices, self.network.q_per_p) if not math.isnan(ratio)}

    def decided(self, session):
        return self._decided[session]

    @cached_property
    def _decided(self):
        return {session: Record.decided(self, session) for session in self.commits}

    @cached_property
    def plans(self):
        """By committed session and bus, the setpoints that it voted for."""
        plan = lambda ids, voted: [[id, voted[id]["p"], voted[id]["q"]] for id in ids if voted.get(id)]
        return {session: {bus: plan(ids, voted) for bus, ids in self.devices_at.items()} for session, voted in self.voted.items()}

    def problem(self, session):
        """As it was solved. For a session that was not committed, as it should have been."""
        issue = self.issues[session]
        if session in self.commits:
            provisional = {bus for bus, vote in self.chosen[session].items() if vote.get("is_provisional")}
            left_out = self.left_out(session)
            positions = [position for vote in self.chosen[session].values() for position in vote.get("positions", [])]
        else:
            provisional = set(issue["unforecast"])
            left_out = [id for id in self.bus_of if self.was_unreachable(id, issue["time"], issue["time"] + 2)]
            positions = [step["to"] for step in self.notes["step"] if step["time"] < issue["time"]]
        rows = [row for row in issue["forecast"]["rows"] if row["bus"] not in provisional]
        rows += [row for row in issue["provisional_rows"] if row["bus"] in provisional]
        return self.network_of(session).problem(issue["forecast"] | dict(rows=rows), left_out, 1 + STEP_PU * sum(positions[-1:]))

    @cached_property
    def verdicts(self):
        verdicts = {}
        for session, voted in self.voted.items():
            if session in self.issues and len(voted) == len(devices := self.network_of(session).devices):
                problem = self.problem(session)
                fallbacks = zip(problem.p_min, np.nan_to_num(problem.q_per_p) * problem.p_min)
                powers = [(voted[id]["p"], voted[id]["q"]) if voted[id] else fallback for id, fallback in zip(devices, fallbacks)]
                verdicts[session] = problem.judge(*np.array(powers).T, self.declared(session))
        return verdicts

    @cached_property
    def costly_room(self):
        """By commit that is within 1% only of the optimum that keeps its room, the cost above that."""
        gaps = {session: room.gap_with_room(self, session) for session, gap in Record.gaps.func(self).items() if gap > 0.01}
        return {session: gap for session, gap in gaps.items() if gap <= 0.01}

    @cached_property
    def gaps(self):
        return Record.gaps.func(self) | self.costly_room

    @cached_property
    def seconds(self):
        """By session that every device followed, unless it was left out, the time from its issue until the last did."""

        def first_followed(session, device):
            # A change in place to the same setpoint shows in no register.
            decided, is_solar = self.decided(session), self.network.is_solar[self.network.devices.index(device)]
            before = [] if is_solar else [change | dict(time=decided) for change in self.history[device] if change["time"] < decided][-1:]
            return next((change["time"] for change in before + self.history[device] if session in self.sessions_followed(change)), math.inf)

        whole = (session for session, voted in self.voted.items() if len(voted) == len(self.network_of(session).devices))
        ends = {session: max(first_followed(session, id) for id, power in self.voted[session].items() if power) for session in whole}
        return {session: end - self.issues[session]["time"] for session, end in ends.items() if end < math.inf}

    def counts(self):
        counts = Counter({
            "Modbus writes": len(self.notes["write"]),
            "writes by a woken machine that had lost its lease": len(self.strays),
            "changes of the network": len(self.networks) - 1,
            "steps of a tap": len(self.notes["step"]),
            "takeovers": sum(node != home for home, gains in self.gains.items() for _, node in gains),
            "handbacks": sum(a != b == home for home, gains in self.gains.items() for (_, a), (_, b) in pairwise(gains)),
            "devices left out of a commit": sum(len(self.left_out(session)) for session in self.commits),
            "commits that leave a device out": sum(bool(self.left_out(session)) for session in self.commits),
            "commits with an exposed limit": sum(bool(room.exposed(self, session)) for session in self.commits),
            "commits whose room costs over 1%": len(self.costly_room),
            "curves in a commit": sum(bool(power and power["slope"]) for voted in self.voted.values() for power in voted.values()),
            "provisional votes in a commit": sum("is_provisional" in vote for votes in self.chosen.values() for vote in votes.values()),
        })
        for session, issue in self.issues.items():
            counts[f"{issue['kind']}: sessions"] += 1
            counts[f"{issue['kind']}: applied everywhere in time"] += self.seconds.get(session, math.inf) <= DEADLINE_S
        return counts
