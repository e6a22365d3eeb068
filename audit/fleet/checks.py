"""The checks of a fleet's record. Those of the other trials that hold unchanged are used as they are."""

import math
from collections import defaultdict
from itertools import pairwise

import checks
from checks import DEADLINE_S, GRACE_S, are_same, must_be_applied

from . import markers, modbus, room
from .record import LONGEST_DELAY_S

UNCHANGED = [
    "every_bus_voted", "limits_hold", "decided_in_time", "failed_means_never_committed", "doubt_needs_a_vote",
    "cost_is_near_optimal", "bad_posts_are_refused", "nodes_stay_up_and_bounded",
]
CHECKS = {name: checks.CHECKS[name] for name in UNCHANGED} | dict(limits_hold_over_the_ranges=room.limits_hold_over_the_ranges)
PROVISIONAL_AFTER_S, HOLDOVER_S, DEVICE_TOLERANCE_MW = 3, 360, 1e-6


def check(function):
    CHECKS[function.__name__] = function
    return function


def setpoints(record):
    """Each change in a device's setpoint, with the sessions that the new one can be from, or None if there is none.

    A battery or a load that has been half overwritten counts as before, and its change has the later sessions as `begun`.
    """
    last, former = defaultdict(lambda: (None, None, None)), {}
    for change in record.notes["device"]:
        if last[device := change["device"]] != (held := (change["p"], change["q"], change["curve"])):
            last[device] = held
            sessions = None if held[:2] == (None, None) else record.sessions_of(change)
            if sessions == set() and former.get(device) and may_change_in_place(record, device):
                sessions, begun = half_overwritten(record, change, former[device])
                change = change | dict(begun=begun)
            former[device] = sessions
            yield change, sessions


def may_change_in_place(record, device):
    return not record.network.is_solar[record.network.devices.index(device)]


def overwritten_alike(record, change, time):
    """The sessions up to `time` whose setpoints are those of this `change`. A change in place to one of them shows in no register."""
    return record.sessions_of(change | dict(time=time)) if may_change_in_place(record, change["device"]) else set()


def half_overwritten(record, change, former):
    """The `former` sessions and the later ones, if it has one power of each."""
    real, reactive = (record.sessions_of(change | dict.fromkeys(other)) for other in (("q", "curve"), ("p",)))
    halves = ((old & former, {one for one in new if one > max(former)}) for old, new in ((real, reactive), (reactive, real)))
    return next(filter(all, halves), (set(), set()))


@check
def registers_hold_a_commit(record):
    for change, sessions in setpoints(record):
        if sessions == set():
            yield f"device {change['device']} held {change['p']} MW and {change['q']} Mvar, which no commit so far has"


@check
def adjacent_devices_agree(record):
    """Whenever a device takes a value. Dropping one of its two is the first half of a release.

    One that changes in place may do so before another of its own bus, as long as the adjacent buses hold nothing else.
    That holds from its first new power on.
    """
    following, last = {}, {}
    for change, sessions in setpoints(record):
        before, last[change["device"]], following[change["device"]] = last.get(change["device"], {}), change, sessions
        is_taking = sessions and any(change[name] not in (None, before.get(name)) for name in ("p", "q", "curve"))
        is_in_place = None not in (before.get("p"), change["p"]) and may_change_in_place(record, change["device"])
        sessions = change.get("begun") or sessions
        for bus in [*[change["bus"]] * (not is_in_place), *record.neighbours(change["bus"], max(sessions), change["time"])] if is_taking else []:
            for other in record.devices_at[bus]:
                if following.get(other) and not (following[other] | overwritten_alike(record, last[other], change["time"])) & sessions:
                    yield f"device {change['device']} took session {max(sessions)} while device {other} held {max(following[other])}"


@check
def devices_never_go_back(record):
    reached = defaultdict(int)
    for change, sessions in setpoints(record):
        if sessions and max(change.get("begun") or sessions) < reached[change["bus"]]:
            yield f"device {change['device']} took session {max(sessions)} after its bus had {reached[change['bus']]}"
        reached[change["bus"]] = max(reached[change["bus"]], min(sessions or [0]))


def is_held_over(record, write):
    """Whether this only renews a timer, by the host that wrote to the device last, while that is cut off and its holdover lasts."""
    if write["address"] not in modbus.SWITCHES or write["words"] != [1]:
        return False
    node, bus, time = write["node"], record.bus_of[write["device"]], write["arrived"]
    if not record.may_be_cut_off(node, time) or node not in record.holders(bus, time - HOLDOVER_S, time):
        return False
    writers = [one["node"] for one in record.writes_to[write["device"]] if one["time"] < write["arrived"] - GRACE_S and one["address"] not in modbus.SWITCHES]
    changes = (change for change in record.history[write["device"]] if change["node"] == write["node"] and change["cause"] == "write")
    return writers[-1:] == [write["node"]] and not any(0 <= change["time"] - write["time"] < 0.01 for change in changes)


@check
def only_the_holder_acts(record):
    """Once another host has gained a lease, its former holder writes nothing, reports nothing and shows no status.

    One that cannot know of its successor may hold over. One that has just woken may still speak, and the other checks judge what it says.
    """
    writes = (write for write in record.notes["write"] if not is_held_over(record, write))
    acts = [(write["arrived"] - GRACE_S, write["arrived"], write["node"], record.bus_of[write["device"]], "wrote") for write in writes]
    acts += [(time, time, node, bus, "reported") for time, node, bus in record.reports if not record.is_woken(node, bus, time)]
    for bus, views in record.views.items():
        for view in views:
            start, end = view.last_asked, max(view.first_answered, view.last_asked + GRACE_S)
            is_doubt = view.phase == "in_doubt" and not view.applied and record.is_still_cut_off(view.node, bus, start)
            if not is_doubt and not record.is_woken(view.node, bus, max(view.first_answered, view.last_asked)):
                acts.append((start, end, view.node, bus, "showed a status"))
    for start, end, node, bus, verb in acts:
        if node not in record.holders(bus, start, end):
            yield f"host {node} {verb} for bus {bus} at {end:.3f}, when host {record.holders(bus, end, end)} had its lease"


@check
def devices_keep_their_setpoints(record):
    """Through takeovers and handbacks. A timer runs out only at a device out of reach or without supply, or whose bus a storm has hit since that session."""
    for held, release in record.releases():
        is_for_a_commit = any(session > held["session"] and record.decided(session) <= release["time"] for session in record.commits)
        is_excused = is_for_a_commit or record.may_forget(held, release) or record.is_undone_release(held)
        is_rewired = record.is_rewired(held["bus"], record.issues[held["session"]]["time"], release["time"])
        if release["cause"] == "write" and not is_excused and not is_rewired and not release["is_stray"]:
            yield f"bus {held['bus']} was released from session {held['session']} with no newer commit"
    for device, history in record.history.items():
        for held, change in pairwise(history):
            if change["cause"] == "timer" and any(held[name] is not None and change[name] is None for name in "pq"):
                span = change["time"] - DEADLINE_S / 2, change["time"]
                networks = record.networks[max(0, record.layout_at(span[0])):record.layout_at(span[1]) + 1]
                is_supplied = all(change["bus"] in network.index for network in networks)
                issued = record.issues[max(record.sessions_of(held), default=min(record.issues))]["time"]
                is_lost = record.is_stormy(*span) and record.was_hit(device, issued, change["time"])
                if is_supplied and not record.was_unreachable(device, *span) and not is_lost:
                    yield f"the timer of device {device} ran out at {change['time']:.3f}, although it was in reach"


@check
def fleet_carries_on(record):
    """With standbys standing in, hosts returning, devices out of reach or forecasts missing, as also without faults."""
    for session, issue in record.issues.items():
        if issue["kind"] in ("cold", "standing in", "returning", "degraded", "healing", "last"):
            yield from must_be_applied(record, session)


@check
def healthy_homes_keep_their_leases(record):
    """Loss and delay alone do not end a lease, and nor do the faults of other hosts, if the fleet bears them.

    A home does stop its controllers if all its buses lose supply, or if its new bundle comes later than its standby's.
    """
    is_slow = any(issue["kind"] == "slow" for issue in record.issues.values())
    for time, node, home in record.lease_ends:
        is_beyond_range = record.lag_s(time - 5, time + GRACE_S) > (0 if is_slow else LONGEST_DELAY_S)
        is_disturbed = record.faults_between(node, time - 10, time) or record.may_lack_majority(time - 10, time)
        layout = record.layout_at(time)
        is_supplied = any(record.node_of[bus] == home for bus in record.networks[layout].buses)
        is_behind = layout and any((note["node"], note["layout"]) == (node, layout) and note["time"] > time for note in record.notes["install"])
        if node == home and is_supplied and not (is_disturbed or is_beyond_range or is_behind):
            yield f"host {node} lost its own lease at {time:.3f}, with no fault"


@check
def shards_return_home(record):
    for note in record.notes["homecoming"]:
        if note["away"]:
            yield f"hosts {note['away']} did not run their own buses {DEADLINE_S} s after the faults had ended and a session had been applied"


@check
def holders_report(record):
    """By the deadline every bus has said how the session stands, if it had caught up and kept its holder.

    In a `starved` session so has a bus that a standby took over in its first seconds. A host whose lease has ended runs no
    controller that could report, so its status must show the session as `in_doubt` by then.
    """
    for session, issue in record.issues.items():
        start, due = issue["time"], issue["time"] + DEADLINE_S + 2 * GRACE_S
        events = (event for kind in ("release", "apply", "failed", "in_doubt") for event in record.events.get((session, kind), []))
        silent = record.network_of(session).index.keys() - {event["bus"] for event in events if event["time"] <= due} - set(issue["unprovided"])
        for bus in silent if issue["kind"] not in ("storm", "stale") and due < record.notes["end"][0]["time"] else []:
            holder, *successors = record.holders(bus, start, due)
            is_undisturbed = not successors and not record.faults_between(holder, start, due)
            shown = [view for view in record.views[bus] if view.node == holder and view.first_answered < start < view.last_asked + 1]
            doubts = (view for view in record.views[bus] if (view.node, view.session, view.phase) == (holder, session, "in_doubt"))
            is_shown = any(view.first_answered <= due and record.is_without_lease(holder, bus, view.first_answered) for view in doubts)
            if issue["kind"] == "starved" or (is_undisturbed and shown and shown[-1].phase != "joining" and not is_shown):
                yield f"bus {bus} said nothing of session {session} ({issue['kind']}) by its deadline"


@check
def left_out_devices_fall_back(record):
    """When a bus or its neighbour applies, a device that the session leaves out has no setpoint, and keeps its cap."""
    caps = dict(zip(record.network.devices, record.network.cap))
    for order in (order for order in record.notes["order"] if order["session"]):
        near = [order["bus"], *record.neighbours(order["bus"], order["session"], order["time"])]
        for device in (device for device in record.left_out(order["session"]) if record.bus_of[device] in near):
            state = record.state(device, order["time"])
            is_capped = caps[device] == math.inf or state["cap"] is not None and abs(state["cap"] - caps[device]) <= DEVICE_TOLERANCE_MW
            if state["p"] is not None or state["q"] is not None or not is_capped:
                yield f"session {order['session']} left out device {device}, which was at {state} when bus {order['bus']} applied"


@check
def only_lost_devices_are_left_out(record):
    """So a device that answers again joins the next session. In a storm, a late write or a takeover can also get one left out."""
    for session in record.commits:
        span = record.issues[session]["time"] - 4, record.decided(session)
        is_stormy = record.is_stormy(record.issues[session]["time"], span[1])
        for device in record.left_out(session):
            is_lost = is_stormy and record.was_hit(device, span[0] - DEADLINE_S / 4, span[1])
            if not record.was_unreachable(device, *span) and not is_lost and not may_be_buffer(record, record.bus_of[device], session):
                yield f"session {session} left out device {device}, which was in reach"


def may_be_buffer(record, bus, session):
    """Whether a device at or next to this bus was out of reach or left a write unanswered, and a former holder of its own bus may still have been driving it."""
    start, end = record.issues[session]["time"] - 4, record.decided(session)
    return any(
        record.has_changed_hands(near, start - HOLDOVER_S - 2 * DEADLINE_S, end)
        and (record.was_unreachable(device, start, end) or record.was_written_late(device, start, end))
        for near in [bus, *record.neighbours(bus, session, end)] for device in record.devices_at[near]
    )


@check
def votes_rest_on_a_posted_forecast(record):
    """A vote says truly which forecast it rests on. That is the provisional one only if the real one did not come in 3 s."""
    for session, votes in record.chosen.items():
        issue = record.issues[session]
        for bus, vote in votes.items():
            is_provisional, marker = vote.get("is_provisional", False), record.voted[session][markers.FIRST + bus]
            if marker and (markers.session_of(marker["p"]), markers.is_provisional(marker["p"])) != (session, is_provisional):
                yield f"the vote of bus {bus} in session {session} rests on another forecast than it says"
            if bus in issue["unprovided" if is_provisional else "unforecast"]:
                yield f"the vote of bus {bus} in session {session} rests on a forecast that was never sent"
            is_needless = bus not in issue["unforecast"] and issue["kind"] != "storm"
            if is_provisional and (is_needless or vote["time"] < issue["time"] + PROVISIONAL_AFTER_S):
                yield f"bus {bus} did not wait for its real forecast in session {session}"


@check
def status_shows_the_commit(record):
    """With the devices that it leaves out and the forecast that it rests on, and never one that the devices have passed, unless it has just woken."""
    for bus, views in record.views.items():
        for view in (view for view in views if view.applied):
            vote = record.chosen.get(view.applied, {}).get(bus)
            left_out = vote and [id for id in record.devices_at[bus] if record.voted[view.applied][id] is None]
            is_true = vote and are_same(view.setpoints, record.plans[view.applied][bus])
            if not is_true or (view.left_out, view.is_provisional) != (left_out, vote.get("is_provisional", False)):
                yield f"host {view.node} showed for bus {bus} what session {view.applied} did not commit"
            is_passed = any((order["session"] or 0) > view.applied and order["time"] < view.last_asked for order in record.orders[bus])
            if is_passed and not record.is_woken(view.node, bus, view.last_asked):
                yield f"host {view.node} showed session {view.applied} for bus {bus}, whose devices had a newer one"
