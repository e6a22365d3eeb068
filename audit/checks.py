"""One function for each promise in promises.md. Each yields a sentence for every breach that it finds."""

import math
from collections import defaultdict

DEADLINE_S, GRACE_S, DATED_WITHIN_S, CATCHES_UP_S = 60, 1, 3, 10
BYTES_PER_NEIGHBOUR, SWEPT_AT_RECORDS = 175, 1024
ANSWERS = {
    "valid": {200, 409}, "conflicting": {409}, "no token": {401}, "wrong token": {401}, "another node's token": {401},
    "wrong type": {415}, "no query": {400}, "too long": {413}, "not a number": {422}, "empty range": {422},
    "foreign device": {422}, "cut short": {422}, "missing row": {422},
}
CHECKS = {}


def check(function):
    CHECKS[function.__name__] = function
    return function


def are_same(setpoints, others):
    """But for the rounding from MW to kW and back."""
    pairs = (pair for one, other in zip(setpoints, others) for pair in zip(one, other))
    return len(setpoints) == len(others) and all(math.isclose(*pair, rel_tol=1e-12, abs_tol=1e-15) for pair in pairs)


@check
def every_bus_voted(record):
    for session, signs in record.commits.items():
        votes = record.chosen[session]
        if len({sign["candidate"] for sign in signs if "candidate" in sign}) > 1:
            yield f"session {session} was committed with two candidates"
        if missing := record.network_of(session).index.keys() - votes.keys():
            yield f"session {session} was committed without a vote of bus {min(missing)}"
        elif record.decided(session) > min(sign["time"] for sign in signs):
            yield f"session {session} was acted on before all its votes were on record"


@check
def devices_get_the_vote(record):
    for order in record.notes["order"]:
        if order["session"] and (vote := record.chosen[order["session"]].get(order["bus"])):
            voted = [[id, power["p"], power["q"]] for id, power in zip(record.devices_at[order["bus"]], vote["setpoints"], strict=True)]
            if any(setpoint not in voted for setpoint in order["setpoints"]):
                yield f"the devices of bus {order['bus']} got other setpoints than it voted for in {order['session']}"


@check
def no_commit_without_every_forecast(record):
    sent = defaultdict(dict)
    for post in record.notes["post"]:
        if post["kind"] == "valid":
            sent[post["session"]].setdefault(post["node"], post["sent"])
    for session, signs in record.commits.items():
        for node in set(record.node_of.values()):
            if sent[session].get(node, math.inf) > min(sign["time"] for sign in signs):
                yield f"session {session} was committed before node {node} was sent its forecast"


@check
def limits_hold(record):
    for session in record.commits:
        if session not in record.verdicts:
            yield f"session {session} was committed, and its setpoints are not all known"
            continue
        for limit, excess in record.verdicts[session].excess.items():
            if not excess <= 1:
                yield f"session {session} breaks a {limit} limit by {excess:.3g} times the tolerance"


@check
def neighbours_agree(record):
    """And so do the devices of one bus, unless a battery or a load changes in place. A bus applies a session for as long as any of its devices holds it."""
    holding = defaultdict(list)
    for order in record.notes["order"]:
        bus, session = order["bus"], order["session"]
        holding[bus] = order["holding"]
        for other in [*[bus] * (not order.get("is_in_place")), *record.network.neighbours[bus]] if session else []:
            if others := set(holding[other]) - {session}:
                yield f"bus {bus} applied session {session} while bus {other} applied {min(others)}"


@check
def decided_in_time(record):
    for session in record.commits.keys() & record.issues.keys():
        if (age := record.decided(session) - record.issues[session]["time"]) > DEADLINE_S:
            yield f"session {session} was decided after {age:.1f} s"


@check
def applied_in_time_without_faults(record):
    for session in record.commits.keys() & record.issues.keys():
        is_calm = record.issues[session]["kind"] in ("cold", "healing", "last")
        if is_calm and not record.seconds.get(session, math.inf) <= DEADLINE_S:
            yield f"session {session} had no fault, and was committed but not applied in time"


@check
def failed_means_never_committed(record):
    for session in record.commits:
        for event in record.events.get((session, "failed"), []):
            yield f"bus {event['bus']} reported the committed session {session} as failed"
    for bus, views in record.views.items():
        for view in views:
            if view.phase == "failed" and view.session in record.commits:
                yield f"the status of bus {bus} showed the committed session {view.session} as failed"


@check
def setpoints_are_kept(record):
    """Devices are released only for a newer commit, or by a node whose disk does not show what they follow."""
    decided = {session: record.decided(session) for session in record.commits}
    for held, release in record.releases():
        is_for_a_commit = any(session > held["session"] and time <= release["time"] for session, time in decided.items())
        if not is_for_a_commit and not record.may_forget(held, release):
            yield f"bus {held['bus']} dropped session {held['session']} with no newer commit"


@check
def live_buses_report(record):
    """A bus that was ready, took the forecast, and then ran for 61 s, has said how the session stands."""
    taken = {}
    for post in record.notes["post"]:
        if post["status"] == 200:
            taken.setdefault((post["session"], post["node"]), post["time"])
    for session, issue in record.issues.items():
        said = defaultdict(lambda: math.inf)
        for kind in ("release", "apply", "failed", "in_doubt"):
            for event in record.events.get((session, kind), []):
                said[event["bus"]] = min(said[event["bus"]], event["time"])
        due = {node: time + DEADLINE_S + GRACE_S for (of, node), time in taken.items() if of == session}
        stops = lambda node: record.faults_between(node, issue["time"], due[node], "kill", "pause")
        running = {node for node in due if due[node] < record.notes["end"][0]["time"] and not stops(node)}
        for bus, node in record.node_of.items():
            if node in running and said[bus] > due[node] and was_ready(record, bus, issue["time"]):
                yield f"bus {bus} said nothing of session {session} by its deadline"


def was_ready(record, bus, time):
    born = max(start["time"] for start in record.notes["start"] if start["node"] == record.node_of[bus] and start["time"] < time)
    return any(view.phase != "joining" and born < view.first_answered < time for view in record.views[bus])


@check
def doubt_needs_a_vote(record):
    """Or else nothing was committed, and every node has restarted since the forecast was issued."""
    voted = {(bus, session) for bus, session, _ in record.votes}
    for session, issue in record.issues.items():
        for event in record.events.get((session, "in_doubt"), []):
            restarted = record.restarted(issue["time"], event["time"])
            is_unknowable = session not in record.commits and restarted >= set(record.node_of.values())
            if (event["bus"], session) not in voted and not is_unknowable:
                yield f"bus {event['bus']} was in doubt of session {session} without having voted"


@check
def doubt_is_resolved(record):
    """Once a stall is over, its session is applied by every bus or reported as failed by every bus."""
    for session, issue in record.issues.items():
        failed = {event["bus"] for event in record.events.get((session, "failed"), [])}
        if issue["kind"] == "stall" and session not in record.seconds and failed != record.node_of.keys():
            yield f"session {session} was neither applied nor failed everywhere after its stall"


@check
def outage_is_named(record):
    """With one node down throughout, every other bus's status says `failed`, and names one of that node's buses."""
    for session, issue in record.issues.items():
        if issue["kind"] != "outage":
            continue
        down = {node for node in set(record.node_of.values()) if record.faults_between(node, issue["time"], issue["time"])}
        reasons = {f"bus {bus} is down or cut off" for bus, node in record.node_of.items() if node in down}
        for bus, views in record.views.items():
            told = any((view.session, view.phase) == (session, "failed") and view.reason in reasons for view in views)
            if record.node_of[bus] not in down and not told:
                yield f"the status of bus {bus} never showed session {session} as failed for a bus that was down"


@check
def no_going_back(record):
    for bus, orders in record.orders.items():
        sessions = [order["session"] for order in orders if order["session"]]
        if sessions != sorted(sessions):
            yield f"the devices of bus {bus} went back to an older session: {sessions}"


@check
def confirmed_forecasts_survive(record):
    """Unless its disk is damaged, a node never again shows an older forecast than one it has confirmed.

    One that comes after its deadline first shows once the bus has learnt the tree's time, which may take 3 s.
    """
    for node in set(record.node_of.values()):
        posts = [post for post in record.notes["post"] if (post["node"], post["status"]) == (node, 200)]
        damages = [fault["time"] for fault in record.faults[node] if fault["disk"] not in (None, "intact")]
        spans = [(post, min((time for time in damages if time > post["sent"]), default=math.inf)) for post in posts]
        for bus in (bus for bus, at in record.node_of.items() if at == node):
            for view in record.views[bus]:
                for post, until in spans:
                    if view.forecast < post["session"] and post["time"] < view.last_asked < until and not is_undated(record, post, bus, view):
                        yield f"bus {bus} showed forecast {view.forecast} after confirming {post['session']}"


def is_undated(record, post, bus, view):
    is_late = post["time"] > record.issues[post["session"]]["time"] + DEADLINE_S
    was_shown = any(one.forecast >= post["session"] and post["time"] < one.last_asked < view.last_asked for one in record.views[bus])
    is_joining = view.phase == "joining" or (view.phase in ("failed", "in_doubt") and view.is_centre is None)
    return is_joining and is_late and not was_shown and view.last_asked < post["time"] + DATED_WITHIN_S


@check
def status_is_true(record):
    """What the status calls applied is committed, and is not something that the devices have since left behind."""
    for bus, views in record.views.items():
        for view in views:
            if view.applied is None:
                if view.phase == "applied":
                    yield f"the status of bus {bus} said `applied` and showed no setpoints"
                continue
            if not are_same(view.setpoints, record.plans.get(view.applied, {}).get(bus, [])):
                yield f"the status of bus {bus} showed setpoints that session {view.applied} did not commit"
            if has_left(record, bus, view.applied, view.last_asked):
                yield f"the status of bus {bus} ({view.phase}) showed session {view.applied}, which its devices had left"


def has_left(record, bus, session, time):
    """Whether the devices had been given a newer session by then, or had released this one for good."""
    before = [order["session"] for order in record.orders[bus] if order["time"] < time]
    after = [order["session"] for order in record.orders[bus][len(before):]]
    is_cut_short = record.faults_between(record.node_of[bus], time, time + GRACE_S, "kill")
    is_released = session in before and before[-1] is None and session not in after and not is_cut_short
    return is_released or max(filter(None, before), default=0) > session


@check
def cost_is_near_optimal(record):
    """Or, if best effort has marked it as unproved, within the gap that it names."""
    for session, gap in record.gaps.items():
        decision = record.decision(session)
        is_unproved = record.network.is_best_effort and decision.get("is_unproved")
        if not gap <= ((decision["gap_share"] or math.inf) if is_unproved else 0.01):
            yield f"session {session} costs {gap:.2%} more than the optimum"


@check
def bad_posts_are_refused(record):
    for post in record.notes["post"]:
        is_from_the_future = post["status"] in (422, 503) and any(record.wall_error_s(post["node"], post[when]) for when in ("sent", "time"))
        is_excused = is_from_the_future or (post["kind"], post["status"]) == ("valid", 503) and may_be_catching_up(record, post)
        if post["status"] is not None and post["status"] not in ANSWERS[post["kind"]] and not is_excused:
            yield f"node {post['node']} answered {post['status']} to a post of the kind `{post['kind']}`"
        is_newest = post["session"] + 1 not in record.issues or post["time"] < record.issues[post["session"] + 1]["time"]
        # What `publish` sends has an edition, and so differs from the audit's own posts.
        if (post["kind"], post["status"]) == ("valid", 409) and is_newest and "broker" not in record.features:
            yield f"node {post['node']} refused the newest forecast, {post['session']}"
    for bus, views in record.views.items():
        if any(max(view.session, view.forecast) > max(record.issues) for view in views):
            yield f"bus {bus} took a forecast that was refused"


def may_be_catching_up(record, post):
    """Whether the node was struck in the last seconds, has restarted since the issue, or its status showed a bus as joining."""
    node, start, end = post["node"], post["sent"] - CATCHES_UP_S, post["time"] + GRACE_S
    if record.faults_between(node, start, end) or record.faults_between(node, record.issues[post["session"]]["time"], end, "kill"):
        return True
    return any(view.node == node and view.phase == "joining" and view.first_answered <= end and start <= view.last_asked for views in record.views.values() for view in views)


@check
def nodes_stay_up_and_bounded(record):
    """The bounds are the audit's own, at several times what a quiet node needs.

    By docs/operate/node.md a hub's records grow with its neighbours. It is allowed that for each record written, up to the first sweep.
    """
    buses = defaultdict(int)
    for note in record.notes["node"]:
        buses[note["node"]] = note["buses_held"]
    for death in record.notes["died"]:
        yield f"node {death['node']} ended by itself, with code {death['code']}"
    for note in record.notes["memory"]:
        if note["kb"] > 40_000 + 250 * buses[note["node"]]:
            yield f"node {note['node']} took {note['kb']} kB of memory"
    for note in record.notes["store"]:
        degree = max(len(record.network.neighbours[bus]) for bus, node in record.node_of.items() if node == note["node"])
        for_a_hub = BYTES_PER_NEIGHBOUR * max(0, degree - 8) * min(note["records"], SWEPT_AT_RECORDS)
        if note["bytes"] > 2_000_000 + 300_000 * buses[note["node"]] + for_a_hub:
            yield f"node {note['node']} has a store of {note['bytes']} bytes"
    for name, text in record.stderr.items():
        if "panicked" in text or len(text) > 100_000:
            yield f"{name} has a panic, or has been filled"


@check
def network_recovers(record):
    yield from must_be_applied(record, max(record.issues))


def must_be_applied(record, session):
    """In time and everywhere, unless even the central optimum's setpoints are not right."""
    problem = record.problem(session)
    if record.seconds.get(session, math.inf) > DEADLINE_S and (best := problem.optimum()):
        verdict = problem.judge(*best[1:])
        is_safe = record.network.is_best_effort or max(verdict.excess.values()) <= 1
        if is_safe and problem.gap(verdict.cost, best[0]) <= 0.01:
            reasons = {view.reason for views in record.views.values() for view in views if view.session == session} - {None}
            kind = record.issues[session]["kind"]
            yield f"session {session} ({kind}) was not applied in time: {min(reasons, default='no reason given')}"


def breaches(record, checks):
    """By check, those that found any."""
    found = {name: list(function(record)) for name, function in checks.items()}
    return {name: sentences for name, sentences in found.items() if sentences}
