"""The room that a commit keeps for devices that it leaves out, by docs/operate/devices.md, from exact power flows at corners of their ranges.

A range is as wide as its vote says, and at least from 0 to the device's fallback.
"""

# The rest of the audit has no annotations.
# mypy: allow-untyped-calls

from collections.abc import Iterator
from itertools import product
from typing import Any

import numpy as np


def ranges(record: Any, session: int) -> tuple[Any, dict[int, list[complex]]]:
    """Each device's expected complex power, and by place the eight corners of each range that is said to be proved."""
    problem, corners = record.problem(session), {}
    expected = problem.p_min * (1 + 1j * np.nan_to_num(problem.q_per_p))
    for place, device in enumerate(problem.net.devices):
        if power := record.voted[session][device]:
            expected[place] = complex(power["p"], power["q"])
    for bus, vote in record.chosen[session].items():
        for entry in vote.get("left_out", []):
            place, said = problem.net.devices.index(record.devices_at[bus][entry["device"]]), entry["range"]
            if not entry["is_assumed"]:
                real, held = [*said["p_mw"], 0, expected[place].real], complex(said["to_held"]["p"], said["to_held"]["q"])
                ends = product((min(real), max(real)), said["q_mvar"], (0, held))
                corners[place] = [complex(p, said["q_per_p"] * p + q) + step for p, q, step in ends]
    return expected, corners


def moved(powers: Any, changes: dict[int, complex]) -> Any:
    powers = powers.copy()
    powers[list(changes)] = list(changes.values())
    return powers


def outwards(problem: Any, powers: Any) -> Any:
    """For each limit, the magnitude that it bounds, signed so that more is worse."""
    flow = problem.power_flow(powers.real, powers.imag)
    if flow is None:
        return np.full(sum(map(len, problem.limits())), np.inf)
    voltage, current = problem.magnitudes(*flow)
    return np.concatenate([voltage, -voltage, current])


def worst_corners(problem: Any, expected: Any, corners: dict[int, list[complex]]) -> list[Any]:
    """All devices at like corners, and for each limit, every device at the corner that alone does it most harm."""
    if not corners:
        return []
    effects = [[outwards(problem, moved(expected, {place: power})) for power in powers] for place, powers in corners.items()]
    choices = {(corner,) * len(corners) for corner in range(8)} | set(map(tuple, np.argmax(effects, axis=1).T))
    return [moved(expected, {place: corners[place][nth] for place, nth in zip(corners, choice, strict=True)}) for choice in choices]


def gap_with_room(record: Any, session: int) -> float:
    """The cost above that of the optimum whose limits are nearer by what the ranges need, but by no more than the commit leaves."""
    problem, (expected, corners) = record.problem(session), ranges(record, session)
    if not corners:
        return np.inf
    v_max, v_min, i_max = problem.limits()
    limits, committed = np.concatenate([v_max, -v_min, i_max]), outwards(problem, expected)
    needed = np.max([outwards(problem, powers) for powers in worst_corners(problem, expected, corners)], axis=0) - committed
    room = np.maximum(np.minimum(needed, limits - committed), 0)
    problem.set_limits(*np.split(abs(limits - room), [len(v_max), 2 * len(v_max)]))
    best, cost = problem.optimum(), problem.judge(expected.real, expected.imag).cost
    return float(problem.gap(cost, best[0], record.decision(session).get("is_unproved"))) if best else np.inf


def exposed(record: Any, session: int) -> dict[tuple[int, str], int]:
    """By bus and limit, the tolerances by which the votes say that left-out devices may exceed it."""
    return {(bus, one["limit"]): one["tolerances"] for bus, vote in record.chosen[session].items() for one in vote.get("exposed", [])}


def limits_hold_over_the_ranges(record: Any) -> Iterator[str]:
    """An exposed limit is exceeded by no more than its bus declared."""
    for session in record.verdicts:
        problem, declared = record.problem(session), record.declared(session)
        declared |= {key: max(count, declared.get(key, 0)) for key, count in exposed(record, session).items()}
        excesses = [problem.judge(powers.real, powers.imag, declared).excess for powers in worst_corners(problem, *ranges(record, session))]
        for limit in {limit for excess in excesses for limit in excess} - {"device"}:
            if not (worst := max(excess.get(limit, 0) for excess in excesses)) <= 1:
                yield f"left-out devices can break a {limit} limit of session {session} by {worst:.3g} times the tolerance, beyond any mark"


def hide_the_exposures(record: Any) -> None:
    next(session for session in record.verdicts if max(exposed(record, session).values(), default=0) > 5)
    for vote in (vote for votes in record.chosen.values() for vote in votes.values()):
        vote["exposed"] = []


def keep_needless_room(record: Any) -> None:
    """A commit whose room cost over 1% says that it proved its devices only at their expected points."""
    session = next(session for session in record.costly_room if not record.decision(session).get("is_unproved"))
    for entry in (entry for vote in record.chosen[session].values() for entry in vote.get("left_out", [])):
        entry["is_assumed"] = True
    del record.costly_room


# What neither a mark nor room excuses.
NEAR_MISSES = dict(limits_hold_over_the_ranges=hide_the_exposures, cost_is_near_optimal=keep_needless_room)
