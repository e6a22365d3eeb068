"""Room inside the voltage limits, for what OpenDSS's loads may do and the case's do not.

At an end of the band a load may be on another piece of its model than the one in the case. Above `Vmaxpu`, for example, a load
of model 4 can shed a seventh of its reactive power at once. That raises its voltage, so OpenDSS then has a second power flow.
Each limit is moved inwards by as much as all such loads together could push its bus outwards. At their own buses it is moved by
a commit's tolerance too, so that a jump which lies on the limit can no longer hold itself up.

That is often far too much, so narrower rooms are tried. A load whose voltage then stays short of its edge (`reach.py`), even if all
the others jump, is struck off. That lessens the push, which may strike off more.
One that gets there only while all loads are light counts at that share of its peak.

Less load on one phase raises that phase, but may lower another. So the legs that are in phase with each other are tried
together, each such group in a power flow of its own, and only the outward movements are added up.
"""

from collections import defaultdict
from functools import partial

import pandas as pd

from .._native import VOLTAGE_TOLERANCE_PU
from .circuit import some
from .comparison import magnitudes, own_voltages
from .reach import SHARES, angle_group, reach, with_further_loads

LIMITS = ("v_min_pu", "v_max_pu")
OUTWARDS = (-1, 1)
# The part of the tolerance that a commit leaves unused covers what is rounded off.
DIGITS = 4
# Loads are struck off only if a room is wider than this, and while a round lessens their push by this share.
SMALL_PU, WORTHWHILE = 0.005, 0.03
# The rooms that are tried, as shares of the widest.
TRIALS = (0, 0.15, 0.3, 0.45, 0.6)
# A load is struck off only if it would withstand this multiple of the push, which differs a little in other states.
MARGIN = 1.1


def leave_room(case, tree, customers, drawn, mismatches):
    """Narrows the limits of a case of one session, and returns notes. `drawn` has each load's power in the sessions to come."""
    loads = [customer for customer in customers if customer.model and customer.model.errors]
    if not loads:
        return []
    note = f"{some(load.name for load in loads)}: OpenDSS changes a load's law at Vminpu and Vmaxpu, but a case keeps the law of the expected voltage"
    weights = {(load.name, *key): 1.0 for load in loads for key in load.model.errors}
    voltages = own_voltages(case, {})
    push = partial(pushed_out, case, tree, loads, drawn, voltages)
    if not voltages or (rooms := push(weights)) is None:
        return [mismatches.add("voltages", f"{note}. Without a power flow, the limits could not allow for that")]
    bands, tolerances = case.buses.set_index("bus").loc[rooms.index, list(LIMITS)], 0 * rooms
    for bus, end in {(load.number, end) for load in loads for end, _ in load.model.errors}:
        tolerances.at[bus, LIMITS[end]] = VOLTAGE_TOLERANCE_PU
    if rooms.max(axis=None) > SMALL_PU and (within := reach(case, tree, customers, drawn, voltages)):
        widest, rooms = rooms, least_rooms(loads, rooms, push, lambda trial: within(bands - (trial + tolerances) * OUTWARDS))
        if (saved := (widest - rooms).max(axis=1).round(DIGITS)).max() > VOLTAGE_TOLERANCE_PU:
            case.buses["room_saved_pu"] = case.buses["bus"].map(saved)
            case.buses["room_for_kva"] = case.buses["bus"].map(case.devices.groupby("bus")["s_max_kva"].sum()).astype(float).fillna(0)
    rooms += tolerances
    for limit, outwards in zip(LIMITS, OUTWARDS):
        case.buses[limit] = (case.buses[limit] - outwards * case.buses["bus"].map(rooms[limit]).fillna(0)).round(9)
    raised, lowered = rooms.max()
    return [f"{note}. To allow for that, lower limits are raised by up to {raised:g} pu, and upper ones lowered by up to {lowered:g} pu"]


def least_rooms(loads, widest, push, ranges_with):
    """Tries ever wider rooms. Each must then be widened to the `push` of the loads that it does not keep from jumping."""
    best = widest.copy()
    for cap in (share * widest.max() for share in TRIALS):
        if (cap >= best.max()).all():
            break
        trial, pushes = (MARGIN * widest).clip(upper=cap, axis=1), widest
        ranges = ranges_with(trial)
        while (fewer := push(dict(shares_that_jump(loads, ranges, widest, pushes)))) is not None:
            before, pushes = pushes, fewer.clip(upper=pushes)
            if (pushes.sum() >= (1 - WORTHWHILE) * before.sum()).all() or (pushes <= trial).all(axis=None):
                break
        rooms = pushes.clip(lower=trial).round(DIGITS)
        best.update(rooms.loc[:, rooms.max() < best.max()])
    return best


def shares_that_jump(loads, ranges, widest, pushes):
    """For each load, end and leg, the greatest share of the peak at which it can be pushed over its edge."""
    widest, pushes = widest.to_dict(), pushes.to_dict()
    for load in loads:
        for (end, leg), edge in load.model.edges.items():
            push = MARGIN * (SHARES * widest[LIMITS[end]][load.number]).clip(max=pushes[LIMITS[end]][load.number]) + VOLTAGE_TOLERANCE_PU
            reaching = SHARES[OUTWARDS[end] * (ranges[load.number, leg][end] - edge) + push > 1e-9]
            yield (load.name, end, leg), min(reaching.max(initial=0) + SHARES[0], 1)  # it may do so up to the next share


def pushed_out(case, tree, loads, drawn, voltages, weights):
    """How far each bus moves towards each limit if the loads jump, at these shares of their peaks. None without a power flow."""
    groups = defaultdict(list)
    for load in loads:
        powers = drawn[load.name.lower()]
        p_kw, q_kvar = load.model.nominal_power(powers[abs(powers).argmax()])
        for (end, leg), (p_share, q_share) in load.model.errors.items():
            further = weights[load.name, end, leg] * complex(p_share * p_kw, q_share * q_kvar)
            groups[end, angle_group(voltages, load.bus, leg)].append(((load.number, leg), further))
    before = magnitudes(tree, voltages)
    moves = pd.DataFrame(0.0, before.index, LIMITS)
    for (end, _), further in groups.items():
        if not (after := own_voltages(with_further_loads(case, further), {})):
            return None
        moves[LIMITS[end]] += (OUTWARDS[end] * (magnitudes(tree, after) - before)).clip(lower=0)
    return moves.groupby("bus").max().round(DIGITS)
