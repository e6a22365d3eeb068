"""How high and how low each voltage can be while all of them keep their limits.

A loaded line drops the voltage, so its far end stays below the upper limit, and its near end above the lower one, unless
devices can undo the drop. Each branch's rise is bounded by power flows: without load, with the sessions' light and heavy loads,
and with each group of devices pushing. The bounds are then carried along the tree. A commanded regulator passes none on.
"""

import copy
from collections import defaultdict
from functools import partial

import numpy as np

from .._series import Changes
from .comparison import own_voltages
from .loads import LEGS, across, nominal

# Forecasts may have any share of the imported loads. These are tried.
SHARES = np.linspace(0.05, 1, 20)
# A rise is not linear in the powers, nor the same at all voltages.
SLACK = 0.15
# A device's effect is measured with this share of its rating.
PROBE = 0.01
UNKNOWN_PU = 1.0


def reach(case, tree, customers, drawn, voltages):
    """A function from the buses' bands to the lowest and the highest voltage of each bus and leg, at each of the `SHARES`. Or None."""
    loads = [customer for customer in customers if customer.model]
    unloaded, light, heavy = (own_voltages(with_loads(case, loads, powers), {}) for powers in load_levels(loads, drawn))
    pushed = [own_voltages(with_further_loads(case, further), {}) for further in probes(case, tree, customers, voltages)]
    if not all([unloaded, light, heavy, *pushed]):
        return None
    places, parents, is_limited = trace(case, tree, customers, unloaded)
    nominals = np.array([nominal(unloaded, bus.name, list(map(int, leg)), not bus.ungrounded_by) for bus, leg in places])

    def rises(flow):
        v = np.array([abs(across(flow, bus.name, map(int, leg))) for bus, leg in places]) / nominals
        return (v - v[parents])[:, None]

    idle, now = rises(unloaded), rises(voltages)
    by_loads = np.array([rises(light) - idle, rises(heavy) - idle])
    spread = SLACK * abs(idle) + sum((1 + SLACK) * abs(rises(flow) - now) / PROBE for flow in pushed) + UNKNOWN_PU * (parents < 0)[:, None]
    least, most = (idle + sign * (spread + SHARES * (sign * by_loads + SLACK * abs(by_loads)).max(axis=0)) for sign in (-1, 1))
    return partial(carry, places, parents, is_limited, least, most)


def carry(places, parents, is_limited, least, most, bands):
    band = bands.loc[[bus.number for bus, _ in places]].to_numpy(float)
    low, high = (np.where(is_limited, band[:, end], 2.0 * end)[:, None].repeat(len(SHARES), axis=1) for end in (0, 1))
    fed = np.flatnonzero(parents >= 0)
    for at in fed[::-1]:
        low[parents[at]] = np.maximum(low[parents[at]], low[at] - most[at])
        high[parents[at]] = np.minimum(high[parents[at]], high[at] - least[at])
    for at in fed:
        low[at], high[at] = np.maximum(low[at], low[parents[at]] + least[at]), np.minimum(high[at], high[parents[at]] + most[at])
    return {(bus.number, leg): (low[at], high[at]) for at, (bus, leg) in enumerate(places)}


def trace(case, tree, customers, unloaded):
    """The buses and legs, parents first. For each, the index of the parent's leg that it is in phase with or -1, and whether it has limits."""
    used = {(customer.number, leg) for customer in customers for name in customer.connections for leg in LEGS.get(name, [name])}
    regulated = set() if case.steppers is None else set(case.steppers.query("kind == 'regulator'")["bus"])
    places, parents, is_limited, at_bus = [], [], [], defaultdict(list)
    for bus in tree:
        pairs = [f"{a}{b}" for a in bus.nodes for b in bus.nodes if a < b]
        for leg in pairs + ([] if bus.ungrounded_by else list(map(str, bus.nodes))):
            phasor = across(unloaded, bus.name, map(int, leg))
            feeding = at_bus[bus.branch.parent] if bus.branch and bus.number not in regulated else []
            parents.append(next((at for at, other in feeding if abs(np.sin(np.angle(phasor * other.conjugate()))) < 0.1), -1))
            at_bus[bus].insert(0, (len(places), phasor))
            places.append((bus, leg))
            is_limited.append(len(leg) == 1 or (bus.number, leg) in used)
    return places, np.array(parents), np.array(is_limited)


def load_levels(loads, drawn):
    """No load, light loads and each load's peak. A session's loads lie between the last two, times one share."""
    powers = np.array([drawn[load.name.lower()] for load in loads])
    peaks = powers[np.arange(len(loads)), abs(powers).argmax(axis=1)]
    shares = abs(powers) / abs(peaks).clip(min=1e-9)[:, None]
    return 0 * peaks, peaks * (shares / shares.max(axis=0).clip(min=1e-9)).min(axis=1) * sure_shares(loads, peaks), peaks


def sure_shares(loads, peaks):
    """How much of each load's drop is counted on. A forecast may leave any load out, and takes with it only that load's own jump.
    So a load counts in full only if it jumps by as large a share as those that make the push.
    """

    def jump(load, peak):
        p_kw, q_kvar = load.model.nominal_power(peak)
        return sum(np.hypot(p_share * p_kw, q_share * q_kvar) for p_share, q_share in load.model.errors.values())

    jumps = np.array(list(map(jump, loads, peaks)))
    shares = jumps / abs(peaks).clip(min=1e-9)
    return (shares * jumps.sum() / max(shares @ jumps, 1e-30)).clip(max=1)


def probes(case, tree, customers, voltages):
    """Further loads, real and then reactive, for the devices and switched capacitors that are in phase with each other."""
    units = [(customer.number, customer.connections[0], customer.device["s_max_kva"]) for customer in customers if customer.device]
    if case.steppers is not None:
        units += case.steppers.query("kind == 'capacitor'")[["bus", "connection", "step"]].values.tolist()
    groups = defaultdict(list)
    for number, connection, kva in units:
        legs = LEGS.get(connection, [connection])
        groups[len(legs) < 3 and angle_group(voltages, tree[number - 1].name, legs[0]) + 1].append(((number, connection), PROBE * kva))
    return [[(place, unit * kva) for place, kva in group] for group in groups.values() for unit in (1, 1j)]


def angle_group(voltages, bus, leg):
    """The leg's angle, in multiples of 30°."""
    return round(np.angle(across(voltages, bus, map(int, leg)), deg=True) / 30) % 12


def with_loads(case, loads, powers):
    further = []
    for load, power in zip(loads, powers):
        before = load.model.rows(load.drawn)
        further += [((load.number, *kind), part - before[kind]) for kind, part in load.model.rows(power).items()]
    return with_further_loads(case, further)


def with_further_loads(case, further):
    changes = Changes(np.zeros(1))
    for place, power in further:
        changes.loads[place] += power
    changes.apply_to(other := copy.copy(case))
    return other
