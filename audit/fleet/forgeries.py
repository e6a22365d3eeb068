"""Shows that every check of a fleet can fail. Each function doctors a true record, and is named for the check that must notice."""

from dataclasses import replace

from forgeries import last, session_of

from . import markers, room


def first_setpoint(record):
    """That of a marker, as it would be if it were written again at the end."""
    change = next(change for change in record.notes["device"] if markers.is_marker(change["device"]) and change["p"])
    return change | dict(time=record.notes["end"][0]["time"])


def registers_hold_a_commit(record):
    """A device is one step off."""
    next(change for change in record.notes["device"] if change["p"] and not markers.is_marker(change["device"]))["p"] += 1e-7


def adjacent_devices_agree(record):
    """One device keeps its first setpoint for good."""
    first = first_setpoint(record)
    record.notes["device"] = [change for change in record.notes["device"] if change["device"] != first["device"] or change["p"] == first["p"]]


def devices_never_go_back(record):
    record.notes["device"].append(first_setpoint(record))


def only_the_holder_acts(record):
    """A standby renews a timer long after it has handed back."""
    write = record.notes["write"][-1]
    home = record.node_of[record.bus_of[write["device"]]]
    write["node"] = next(node for node in record.candidates[home] if node != write["node"])
    write["arrived"] += 10


def devices_keep_their_setpoints(record):
    change = first_setpoint(record)
    record.notes["device"].append(change | dict(time=change["time"] + 60, p=None, cause="timer"))


def fleet_carries_on(record):
    """A device never gets its last setpoint."""
    last = [change for change in record.notes["device"] if markers.is_marker(change["device"])][-1]
    record.notes["device"] = [change for change in record.notes["device"] if (change["device"], change["p"]) != (last["device"], last["p"])]


def healthy_homes_keep_their_leases(record):
    record.lease_ends.append((record.notes["end"][0]["time"] + 10, 0, 0))


def shards_return_home(record):
    record.notes["homecoming"][-1]["away"].append(0)


def holders_report(record):
    for kind in ("failed", "in_doubt"):
        for event in record.events.get((session_of(record, "starved"), kind), []):
            event["time"] += 63


def left_out_devices_fall_back(record):
    """The timers of the lost devices never run out."""
    session_of(record, "degraded")
    record.notes["device"] = [change for change in record.notes["device"] if change["cause"] != "timer"]


def only_lost_devices_are_left_out(record):
    record.voted[last(record)][record.network.devices[0]] = None


def votes_rest_on_a_posted_forecast(record):
    for vote in record.chosen.get(session_of(record, "degraded"), {}).values():
        vote.pop("is_provisional", None)


def status_shows_the_commit(record):
    next(view for views in record.views.values() for view in views if view.applied and view.left_out).left_out = []


def cost_is_near_optimal(record):
    """Every device that can is driven to its least injection, and as much reactive power as its rating leaves."""
    problem = record.problem(last(record))
    for device, p_min, s_max in zip(problem.net.devices, problem.p_min, problem.net.s_max):
        record.voted[last(record)][device] = dict(p=p_min, q=max(s_max**2 - p_min**2, 0) ** 0.5)


def limits_hold_over_the_ranges(record):
    """The devices that one commit leaves out may also give or take ten times the largest rating as reactive power."""
    session, most = next(session for session in record.verdicts if room.ranges(record, session)[1]), 10 * record.network.s_max.max()
    for entry in (entry for vote in record.chosen[session].values() for entry in vote.get("left_out", [])):
        entry["range"]["q_mvar"] = [-most, most]


def doubt_needs_a_vote(record):
    session = session_of(record, "starved")
    issue = record.issues[session]
    record.events[session, "in_doubt"].append(dict(bus=issue["unprovided"][0], time=issue["time"] + 60))


def nodes_stay_up_and_bounded(record):
    """A store is never swept."""
    record.notes["store"][0].update(records=100_000, bytes=100_000 * 300)


def spare_the_storms(record):
    """They are still called storms, but have struck no host and delayed no write."""
    session_of(record, "storm")
    record.faults.clear()
    record.notes["split"].clear()
    record.gains = {home: gains[:1] for home, gains in record.gains.items()}
    record.lease_ends.clear()
    record.writes_to.clear()
    record.notes["reach"].clear()
    record.notes["lag"].clear()


def end_a_lease_in_a_quiet_storm(record):
    spare_the_storms(record)
    record.lease_ends.append((record.issues[session_of(record, "storm")]["time"], 0, 0))


def run_a_timer_out_in_a_quiet_storm(record):
    spare_the_storms(record)
    change = first_setpoint(record)
    time = record.issues[session_of(record, "storm")]["time"]
    record.history = {change["device"]: [change | dict(time=time - 1), change | dict(time=time, p=None, cause="timer")]}
    record.orders.clear()


def leave_a_device_out_in_a_quiet_storm(record):
    spare_the_storms(record)
    session = next(session for session in record.commits if record.issues[session]["kind"] == "storm")
    record.voted[session][record.network.devices[0]] = None
    record.commits = {session: record.commits[session]}


QUIET_STORMS = dict(
    healthy_homes_keep_their_leases=end_a_lease_in_a_quiet_storm,
    devices_keep_their_setpoints=run_a_timer_out_in_a_quiet_storm,
    only_lost_devices_are_left_out=leave_a_device_out_in_a_quiet_storm,
)


def doubt_after_a_handback(record, killed_s, is_back):
    """After the trial a standby hands a shard back, whose home is killed this much later. The standby shows `in_doubt` at 30 s."""
    bus, end = next(iter(record.node_of)), record.notes["end"][0]["time"] + 60
    home = record.node_of[bus]
    standby = next(node for node in record.candidates[home] if node != home)
    record.gains[home] += [(end - 20, standby), (end, home), *[(end + 20, home)] * is_back]
    record.faults[home].append(dict(kind="kill", time=end + killed_s, ended=end + (15 if is_back else 60)))
    record.views[bus].append(replace(record.views[bus][-1], node=standby, first_answered=end + 30, last_asked=end + 30, phase="in_doubt", applied=None))


def stay_silent_without_the_lease(record, shown_s):
    """A host's lease ends as the first session is issued. It reports nothing, and shows `in_doubt` this much later."""
    bus, (session, issue) = next(iter(record.node_of)), next(iter(record.issues.items()))
    home, start = record.node_of[bus], issue["time"]
    record.gains[home], record.faults[home] = [(0, home)], []
    record.lease_ends.append((start, home, home))
    record.events = {key: [event for event in events if (key[0], event["bus"]) != (session, bus)] for key, events in record.events.items()}
    view = replace(record.views[bus][-1], node=home, first_answered=start - 1, last_asked=start)
    record.views[bus] = [view, replace(view, session=session, phase="in_doubt", first_answered=start + shown_s, last_asked=start + shown_s)]


# What a successor that is struck and a lost lease do not excuse.
NEAR_MISSES = [
    dict(
        only_the_holder_acts=lambda record: doubt_after_a_handback(record, 8, is_back=False),
        holders_report=lambda record: stay_silent_without_the_lease(record, 63),
    ),
    dict(
        only_the_holder_acts=lambda record: doubt_after_a_handback(record, 2, is_back=True),
    ),
]
