"""Room inside the voltage limits, for what OpenDSS's loads may do and the case's do not.

At an end of the band a load may be on another piece of its model than the one in the case. Above `Vmaxpu`, for example, a load
of model 4 can shed a seventh of its reactive power at once. That raises its voltage, so OpenDSS then has a second power flow.

A jump lasts only while the loads that take it push each other over their edges. So the loads are struck off one after another, the
least pushed first, and each gets room for the push of those that are not yet struck off. Of any loads that jump, the one that was struck
off first is then short of its edge, and comes back. Every bus gets room for the push of those that are left in the end.
This assumes nothing about where the voltages lie, so it holds for any devices, generation and lighter loads.
A session with heavier ones gets more room from its `jump_factor`: see `crates/core/model/src/jumps.rs`.

Less load on one phase raises that phase, but may lower another. So the legs that are in phase with each other are tried
together, each such group in a power flow of its own, and only the outward movements are added up.
"""

import copy
from collections import defaultdict
from functools import partial

import numpy as np
import pandas as pd

from .._native import VOLTAGE_TOLERANCE_PU
from .._series import Changes
from .circuit import some
from .comparison import currents, magnitudes, own_voltages
from .loads import across

LIMITS = ("v_min_pu", "v_max_pu")
OUTWARDS = (-1, 1)
# The part of the tolerance that a commit leaves unused covers what is rounded off.
DIGITS = 4
# Loads are struck off in this many batches at most, and not once their push is this small.
BATCHES, SMALL_PU = 20, 0.003
# A load that is struck off withstands this multiple of the push, which differs a little in other states.
MARGIN = 1.05
# Devices that could move a voltage further than this are curtailed first.
MOST_STRAIN = 0.3
# The room is also for all loads being the first share above their peaks, and up to the second as far as it stays this narrow without strain.
HEADROOMS, NARROW_PU = (0.05, 0.5), 0.012
# A load's current grows as its voltage falls. What that leaves of the margin is for loads that are this share above their peaks.
CURRENT_MARGIN, CURRENT_HEADROOM = 1.15, 0.03
# A further push this small fits into the part of the tolerance that a commit leaves unused.
NEGLIGIBLE_PU = VOLTAGE_TOLERANCE_PU / 2


def leave_room(case, tree, customers, drawn, mismatches):
    """Narrows the limits of a case of one session, and returns notes. `drawn` has each load's power in the sessions to come."""
    if (jumps := jumps_of(customers, drawn)).empty:
        return []
    note = f"{some(jumps['name'].unique())}: OpenDSS changes a load's law at Vminpu and Vmaxpu, but a case keeps the law of the expected voltage"
    bands = case.buses.set_index("bus")
    jumps["gap"] = [OUTWARDS[jump.end] * (jump.edge - bands.at[jump.bus, LIMITS[jump.end]]) for jump in jumps.itertuples()]
    try:
        ends, voltages = dict(list(jumps.groupby("end"))), flow_of(case)
        push = partial(pushed_out, case, tree, voltages, strain := strain_of(case, voltages))
        widest = pd.DataFrame({end: push(own) for end, own in ends.items()})
        headroom = (NARROW_PU * (1 + strain) / widest.max(axis=1) - 1).clip(*HEADROOMS).round(3)
        rooms = {LIMITS[end]: room_for(own, push, widest[end], headroom * widest[end]) for end, own in ends.items()}
        notes = lower_ratings(case, tree, voltages, jumps[jumps["gap"] < -VOLTAGE_TOLERANCE_PU], mismatches)
    except NoPowerFlow:
        return [mismatches.add("voltages", f"{note}. Without a power flow, the limits could not allow for that")]
    case.buses["jump_headroom"] = case.buses["bus"].map(headroom)
    pushes = (MARGIN * widest).reindex(columns=[0, 1], fill_value=0).round(9)
    case.buses = case.buses.join(pushes.set_axis(["jump_down_pu", "jump_up_pu"], axis=1), on="bus")
    if "jump_i_pu" in case.buses:
        case.buses.loc[case.buses["parent"].isna(), ["jump_headroom", "jump_down_pu", "jump_up_pu"]] = 0.0
    rooms = pd.DataFrame(rooms).reindex(index=bands.index, columns=LIMITS).fillna(0).round(DIGITS)
    if not rooms.any(axis=None):
        return notes
    for limit, outwards in zip(LIMITS, OUTWARDS):
        case.buses[limit] = (case.buses[limit] - outwards * case.buses["bus"].map(rooms[limit])).round(9)
    raised, lowered = rooms.max()
    return [f"{note}. To allow for that, lower limits are raised by up to {raised:g} pu, and upper ones lowered by up to {lowered:g} pu", *notes]


def record_sizes(case, customers, drawn):
    """Notes in the finished case how great the jumps are that its room is for, and the loads that make them."""
    if "jump_headroom" not in (buses := case.buses):
        return
    widest = buses[["jump_down_pu", "jump_up_pu"]].max(axis=1).clip(lower=1e-9)
    is_lowered = "jump_i_pu" in buses and buses["jump_i_pu"][buses["i_max_pu"].notna()].any()
    allowed = 1 + (CURRENT_HEADROOM if is_lowered else (buses["jump_headroom"] + NEGLIGIBLE_PU / widest).min())
    sizes = pd.DataFrame({"jump_kva": kva_at_buses(jumps_of(customers, drawn)), "jump_of_kva": peaks_of(case.forecast, customers)})
    case.buses = buses.join(sizes.dropna().assign(jump_allowed=allowed).round(6), on="bus")


def peaks_of(forecast, customers):
    """For each bus, a cell with the connection, the exponents and the greatest kVA of each of its rows that can jump."""
    kinds = {(load.number, *kind) for load in customers if load.model and load.model.errors for kind in load.model.rows(1)}
    loads, key = forecast[forecast["device"].isna() & (forecast["p_kw"] >= 0)], ["bus", "connection", "p_exponent", "q_exponent"]
    kva = loads.assign(kva=np.hypot(loads["p_kw"], loads["q_kvar"])).groupby([*key, "session"])["kva"].sum().groupby(key).max()
    cells = defaultdict(list)
    for (bus, *kind), peak in kva[kva > 0].items():
        if (bus, *kind) in kinds:
            cells[bus].append("{} {:g} {:g} {:.9g}".format(*kind, peak))
    return pd.Series({bus: " ".join(peaks) for bus, peaks in cells.items()}, dtype="str")


def jumps_of(customers, drawn):
    """A row for each end of the band at which a leg of a load changes its law: the `further` power at its peak, and the `edge`."""
    rows = []
    for load in (customer for customer in customers if customer.model):
        powers = drawn[load.name.lower()]
        p_kw, q_kvar = load.model.nominal_power(powers[abs(powers).argmax()])
        for (end, leg), (p_share, q_share) in load.model.errors.items():
            rows.append((load.name, load.number, load.bus, leg, end, complex(p_share * p_kw, q_share * q_kvar), load.model.edges[end, leg]))
    return pd.DataFrame(rows, columns=["name", "bus", "place", "leg", "end", "further", "edge"])


def kva_at_buses(jumps):
    return jumps["further"].abs().groupby([jumps["bus"], jumps["end"]]).sum().groupby("bus").max()


def room_for(jumps, push, pushes, headroom):
    """Each bus's room at one end of the band. The `gap` of a jump is how far its edge lies outside the band.

    Striking off ends where the widest room is least. A commit may pass a limit by its tolerance, so the loads get that too.
    """
    batch, struck, choices = -(-len(jumps) // BATCHES), 0 * pushes, []
    at_loads = (VOLTAGE_TOLERANCE_PU - HEADROOMS[0] * pushes).clip(lower=0)  # the least headroom serves for that too
    while True:
        left = pushes + headroom + at_loads * pushes.index.isin(jumps["bus"])
        choices.append(np.maximum(struck, left * bool(len(jumps))))
        needs = jumps["bus"].map(MARGIN * pushes + headroom) + VOLTAGE_TOLERANCE_PU - jumps["gap"]
        next_off = needs.nsmallest(max(batch * (pushes.max() > SMALL_PU), (needs <= 0).sum()))
        if (next_off := next_off[next_off < choices[-1].max()]).empty:
            return min(choices, key=lambda rooms: (rooms.max().round(DIGITS), rooms.sum()))
        struck = np.maximum(struck, next_off.groupby(jumps["bus"]).max().reindex(struck.index, fill_value=0))
        pushes = push(jumps := jumps.drop(next_off.index))


def lower_ratings(case, tree, voltages, jumps, mismatches):
    """Leaves room in the current limits for the loads that change their law inside the band, and returns notes.

    Every bus is told that further current, since a forecast may bound its flow.
    """
    if jumps.empty:
        return []
    flows = [list(flows_with(case, voltages, own)) for _, own in jumps.groupby("end")]
    further = pd.Series(0.0, index=[bus.number for bus in tree])
    for bus in (bus for bus in tree if bus.branch):
        before = currents(bus, voltages)
        further[bus.number] = CURRENT_MARGIN * max(sum(abs(currents(bus, after) - before) for after in of_end).max() for of_end in flows)
        if not bus.branch.parent.branch:
            further[bus.branch.parent.number] += further[bus.number]
    further[0] = further[tree[0].number]  # the ideal source
    limits = case.buses.set_index("bus")["i_max_pu"].dropna()
    shares = (further[limits.index] / limits).round(3)
    case.buses["jump_i_pu"] = case.buses["bus"].map((shares.clip(upper=0.5) * limits).combine_first(further.round(6)))
    if not shares.any():
        return []
    case.buses["i_max_pu"] -= case.buses["jump_i_pu"].fillna(0)
    note = f"{tree[shares.idxmax() - 1].branch.element.name}: loads beyond it change their law inside the band, and its current by up to {shares.max():.1%} of its rating"
    if shares.max() > 0.5:
        return [mismatches.add("currents", f"{note}. Widen their Vminpu and Vmaxpu")]
    return [f"{note}. Each i_max_pu is lowered to allow for that"]


class NoPowerFlow(Exception):
    pass


def strain_of(case, voltages):
    """Roughly the share by which a push grows when the devices load the lines: the most that they move a phasor at their ratings."""
    loaded = own_voltages(case, dict(zip(case.devices["name"], case.devices["s_max_kva"])))
    return min(max(abs(loaded[node] - idle) for node, idle in voltages.items()), MOST_STRAIN) if loaded else MOST_STRAIN


def pushed_out(case, tree, voltages, strain, jumps):
    """How far each bus moves outwards if these loads jump, all at the same end of the band."""
    before = magnitudes(tree, voltages)
    moves = (OUTWARDS[jumps["end"].iloc[0]] * (magnitudes(tree, after) - before) for after in flows_with(case, voltages, jumps))
    return (1 + strain) * sum((move.clip(lower=0) for move in moves), 0 * before).groupby("bus").max()


def flows_with(case, voltages, jumps):
    """The voltages after each group of these jumps."""
    groups = defaultdict(lambda: Changes(np.zeros(1)))
    for jump in jumps.itertuples():
        angle = round(np.angle(across(voltages, jump.place, map(int, jump.leg)), deg=True) / 30) % 12
        groups[angle, jump.further.real + jump.further.imag > 0].loads[jump.bus, jump.leg] += jump.further  # opposite jumps must not cancel
    for changes in groups.values():
        changes.apply_to(other := copy.copy(case))
        yield flow_of(other)


def flow_of(case):
    if not (voltages := own_voltages(case, {})):
        raise NoPowerFlow
    return voltages
