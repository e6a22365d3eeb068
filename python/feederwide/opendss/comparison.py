"""An imported case's power flow against OpenDSS's, with the devices injecting the same in both."""

from itertools import combinations

import numpy as np
import pandas as pd

from .._fidelity import beyond_room
from .circuit import some

TOOL = "OpenDSS with the file's load models"
CHARGING_MARGIN = 1.25


def compare(case, imported, mismatches):
    """Returns notes on the differences, and adds those beyond the tolerance to `mismatches`. May lower the case's current limits."""
    tree, theirs = imported.tree, imported.snapshot
    limits = case.buses.set_index("bus")["i_max_pu"].dropna()
    both = own_voltages(case, theirs.injections if theirs else {}), theirs and theirs.voltages
    notes = [mismatches.add(name, problem) for name, problem in imported.mismatches]
    notes.append(mismatches.compare_voltages(differences(tree, *both), TOOL))
    if all(both):
        notes += notes_on_ungrounded(tree, *both)
        rooms = room_for_charging(tree, *both, limits)
        notes += lower_limits(case, rooms)
        if len(others := limits.drop(rooms.index)):
            ours, theirs = (loadings(tree, side, others) for side in both)
            notes.append(mismatches.compare_loadings(ours - theirs, TOOL))
    if len(limits) and (idle := own_voltages(case, {})):
        notes += notes_on_overloads(loadings(tree, idle, limits))
    return notes


def compare_sessions(case, imported, solved, mismatches):
    """The finished case without control against OpenDSS's snapshots, by session. Only devices whose controls were left out get their powers from those."""
    ordered = case.devices[case.devices["name"].isin([one.name for one in imported.customers if one.device and one.device["ordered"]])]
    has_jumps = any(one.model and not one.model.is_inside for one in imported.customers)
    room_pu, found = has_jumps * case.buses.filter(["jump_down_pu", "jump_up_pu"]).max().sum(), dict.fromkeys(solved)
    for session, theirs in solved.items():
        if theirs and (ours := voltages_with(case, session, ordered, theirs.injections)):
            found[session] = beyond_room(differences(imported.tree, ours, theirs.voltages), room_pu, case.buses, magnitudes(imported.tree, ours))
    return mismatches.compare_sessions(found, TOOL)


def own_voltages(case, injections):
    return voltages_with(case, 1, case.devices, injections)


def voltages_with(case, session, devices, injections):
    powers = np.array([injections.get(name, 0) for name in devices["name"]], complex)
    flow = case.power_flow(session, devices[["device"]].assign(p_kw=powers.real, q_kvar=powers.imag) if len(devices) else None, case.steppers)
    if flow is None:
        return None
    names = flow["bus"].map(case.buses.set_index("bus")["name"])
    return dict(zip(zip(names, flow["phase"]), flow["v_pu"] * np.exp(1j * np.radians(flow["angle_deg"]))))


def magnitudes(tree, voltages):
    """Between each pair of phases, and to ground where there is one. The index has the bus's number and a name such as `a.1.2`."""
    found = {}
    for bus in tree:
        at = lambda node: voltages[bus.name, node]
        found |= {(bus.number, f"{bus.name}.{node}"): abs(at(node)) for node in bus.nodes if not bus.ungrounded_by}
        if bus.ungrounded_by or len(bus.nodes) == 3:
            found |= {(bus.number, f"{bus.name}.{a}.{b}"): between(at(a), at(b)) for a, b in combinations(bus.nodes, 2)}
    return pd.Series(found).rename_axis(["bus", "place"])


def differences(tree, ours, theirs):
    return (magnitudes(tree, ours) - magnitudes(tree, theirs)).droplevel("bus") if ours and theirs else None


def between(first, second):
    return abs(first - second) / np.sqrt(3)


def loadings(tree, voltages, limits):
    """Each rated branch's greatest current, as a share of its limit."""
    rated = (bus for bus in tree if bus.number in limits.index)
    return pd.Series({bus.branch.element.name: abs(currents(bus, voltages)).max() / limits[bus.number] for bus in rated})


def currents(bus, voltages):
    phasors = lambda bus: np.array([voltages[bus.name, node] for node in bus.nodes])
    return bus.branch.own @ phasors(bus) + bus.branch.across @ phasors(bus.branch.parent)


def room_for_charging(tree, ours, theirs, limits):
    """The share of each current limit that must be left for the charging currents that the case lacks.

    Unequal capacitances shift the zero sequence of an ungrounded system, which the case holds at 0. The currents that the
    shift drives follow the voltage and hardly the load, so their size in this one state, with a margin, holds for all.
    """
    missing = lambda bus: CHARGING_MARGIN * abs(currents(bus, theirs) - currents(bus, ours)).max() / limits[bus.number]
    shares = pd.Series({bus.number: missing(bus) for bus in tree if bus.ungrounded_by and bus.number in limits.index}, dtype=float)
    return shares[shares.between(1e-3, 0.5)].sort_values(ascending=False)  # more is no small correction, and is a mismatch


def lower_limits(case, rooms):
    if rooms.empty:
        return []
    case.buses["i_max_pu"] *= 1 - case.buses["bus"].map(rooms).fillna(0)
    return [f"bus {some(case.buses.set_index('bus')['name'][rooms.index])}: i_max_pu is lowered by up to {rooms.iloc[0]:.1%}, for charging currents of the zero sequence"]


def notes_on_ungrounded(tree, ours, theirs):
    if buses := [bus for bus in tree if bus.ungrounded_by]:
        most = max(abs(abs(ours[bus.name, node]) - abs(theirs[bus.name, node])) for bus in buses for node in bus.nodes)
        yield (
            f"bus {some(bus.name for bus in buses)}: ungrounded, so only the voltages between phases are compared. "
            f"Those to ground have no zero sequence, and differ by up to {most:.2g} pu"
        )


def notes_on_overloads(idle):
    if len(overloaded := idle[idle > 1].sort_values(ascending=False)):
        yield (
            f"{some(overloaded.index)}: overloaded by the loads alone, at up to {overloaded.iloc[0]:.0%} of the rating. "
            "Sessions fail unless devices can relieve them, or i_max_pu is raised"
        )
