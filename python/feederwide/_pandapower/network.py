"""The tables `buses`, `switches` and `coordinates` of a pandapower network.

A balanced case has no transformer ratios. In a radial network they can be removed exactly, by referring everything beyond one
to its near side: with `k` the product of the ratios on the way to a bus, the case's voltages there are `k` times the real
ones, its impedances `k²` times and its currents `1 / k` times. Powers do not change. An unbalanced case keeps the ratios.
"""

import json
from collections import defaultdict
from dataclasses import dataclass, replace
from itertools import count
from statistics import median_high
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .._errors import UnsupportedElement
from .._tables import matrix_cell
from .model import Branch, Model

USUAL_BAND_PU = 0.9, 1.1
METRES_PER_DEGREE = 111_195


@dataclass
class Bus:
    feed: Branch | None
    referral: float
    """The case's voltage here over the real one."""
    beside: int | None = None
    """The bus that it is joined to without impedance, if it was added for the terminals of a transformer."""


def grow_trees(model: Model) -> dict[int, Bus]:
    """Every bus that has a supply, depth first, which is the order in which a case has them."""
    outgoing: dict[int, dict[int, list[Branch]]] = defaultdict(lambda: defaultdict(list))
    for branch in model.branches:
        outgoing[branch.start][branch.end].append(branch)
        outgoing[branch.end][branch.start].append(branch.reversed())
    buses: dict[int, Bus] = {}
    for source in sorted(model.sources):
        tree, pending = {}, [(source, Bus(None, 1.0))]
        while pending:
            number, bus = pending.pop()
            if bus.feed and (number in tree or number in model.sources):
                how = "closes a loop" if number in tree else "joins two sources"
                raise UnsupportedElement(f"the network is meshed: {bus.feed.name} {how} at bus {number}; only radial networks are supported")
            tree[number] = bus
            for child in sorted(outgoing[number].keys() - {bus.feed and bus.feed.start}, reverse=True):
                feed = in_parallel(outgoing[number][child])
                pending.append((child, Bus(feed, 1.0 if model.unbalanced else bus.referral * feed.ratio)))
        # The level that most buses are on keeps its real voltages.
        usual = median_high(bus.referral for bus in tree.values())
        buses |= {number: Bus(bus.feed, bus.referral / usual) for number, bus in tree.items()}
    for branch in model.branches:
        # A transformer's iron loss can leave a trace of negative resistance in its π model.
        if not (np.fmin(branch.impedance.real, branch.impedance.imag) >= -1e-3 * abs(branch.impedance)).all():
            raise UnsupportedElement(f"{branch.name} has an impedance that is negative, or not a number")
        if branch.shift_deg is not None and getattr(buses[branch.end].feed, "start", None) != branch.start:
            raise UnsupportedElement(f"{branch.name} is fed from its wye side, which is unsupported")
    return with_delta_terminals(buses, max(model.highest_bus, *buses) + 1)


def with_delta_terminals(buses: dict[int, Bus], unused: int) -> dict[int, Bus]:
    """A line into a delta carries the difference of two windings' currents, up to 2/√3 of its nominal share. So it gets a limit of its own."""
    found, numbers = {}, count(unused)
    for number, bus in buses.items():
        if (feed := bus.feed) and feed.shift_deg is not None and np.isfinite(feed.i_max):
            lines = Branch(feed.name, feed.start, next(numbers), np.zeros(3, complex), feed.i_max / feed.ratio)
            found[lines.end] = Bus(lines, buses[feed.start].referral, feed.start)
            bus = replace(bus, feed=replace(feed, start=lines.end))
        found[number] = bus
    return found


def in_parallel(branches: list[Branch]) -> Branch:
    """They are full as soon as one of them is."""
    first, *others = branches
    for other in others:
        turn_deg = (other.turn_deg - first.turn_deg + 180) % 360 - 180
        if abs(other.ratio / first.ratio - 1) > 1e-6 or abs(turn_deg) > 1e-6 or other.shift_deg != first.shift_deg:
            raise UnsupportedElement(f"{other.name} runs beside a branch of another ratio or phase shift, which is unsupported")
    if not others:
        return first
    admittances = np.array([1 / (branch.impedance + 1e-30) for branch in branches])
    # Each sequence is shared in its own proportion, so a phase of one branch carries parts of all three phases' currents.
    shares = [abs(in_phases(own)[0] if len(own) == 3 else own).sum() for own in admittances / admittances.sum(axis=0)]
    i_max, spare = min(branch.i_max / share for branch, share in zip(branches, shares)), max(branch.spare for branch in branches)
    return replace(first, impedance=1 / admittances.sum(axis=0), i_max=i_max, spare=spare, beside=tuple(other.name for other in others))


def bus_table(net: Any, model: Model, buses: dict[int, Bus], v_min_pu: float | None, v_max_pu: float | None) -> pd.DataFrame:
    # pandapower writes 0 and 2 where no limits were given.
    tables = net.bus, net.gen[net.gen["in_service"].astype(bool)].set_index("bus")
    limits = pd.concat(table.reindex(columns=["min_vm_pu", "max_vm_pu"]).astype(float) for table in tables)
    limits = limits.where((limits > 0) & (limits < 2)).groupby(model.fused)
    lows, highs = limits["min_vm_pu"].max().dropna().to_dict(), limits["max_vm_pu"].min().dropna().to_dict()
    rows: list[dict[str, Any]] = []
    for number, bus in buses.items():
        low = model.sources.get(number, lows.get(number, USUAL_BAND_PU[0]) if v_min_pu is None else v_min_pu)
        high = model.sources.get(number, highs.get(number, USUAL_BAND_PU[1]) if v_max_pu is None else v_max_pu)
        if bus.beside is not None:  # that bus's own band is to bind
            near = next(row for row in reversed(rows) if row["bus"] == bus.beside)
            low, high = 0.95 * near["v_min_pu"] / bus.referral, 1.05 * near["v_max_pu"] / bus.referral
        row = {"bus": number, "parent": bus.feed and bus.feed.start} | line_cells(bus.feed, bus.referral)
        row |= {"v_min_pu": low * bus.referral, "v_max_pu": high * bus.referral}
        rows.append(row | (phase_cells(bus, model.shunts.get(number, np.zeros(3))) if model.unbalanced else {"referral": round(bus.referral, 9)}))
    return pd.DataFrame(rows).astype({"parent": "Int64"})


def line_cells(branch: Branch | None, referral: float) -> dict[str, Any]:
    impedance = branch.impedance[0] * referral**2 if branch else complex(np.nan, np.nan)
    i_max = branch.i_max / referral if branch and np.isfinite(branch.i_max) else np.nan
    return {"r_pu": np.maximum(impedance.real, 0), "x_pu": np.maximum(impedance.imag, 0), "i_max_pu": i_max}


def phase_cells(bus: Bus, shunts: NDArray[Any]) -> dict[str, Any]:
    shunt = in_phases(shunts)
    cells = {"phases": "123", "g_pu": matrix_cell(shunt.real), "b_pu": matrix_cell(shunt.imag), "ratio": None}
    if not bus.feed:
        return cells | {"angle_deg": "0 -120 120"}
    if bus.feed.shift_deg is not None:  # it turns the positive sequence back and the negative one forward, and blocks the zero sequence
        turn = np.exp(-1j * np.radians(bus.feed.shift_deg))
        cells["ratio"] = matrix_cell(in_phases(np.array([turn, turn.conj(), 0])).real.round(15) / bus.feed.ratio)
    elif bus.feed.ratio != 1:
        cells["ratio"] = matrix_cell(np.eye(3) / bus.feed.ratio)
    impedance = in_phases(bus.feed.impedance)
    return cells | {"r_pu": matrix_cell(impedance.real), "x_pu": matrix_cell(impedance.imag)}


def in_phases(sequences: NDArray[Any]) -> NDArray[Any]:
    """The matrix `Z[i][j] = (z₁ a^(j-i) + z₂ a^(i-j) + z₀) / 3`, where `a` is a rotation by 120°."""
    positive, negative, zero = sequences
    turns = np.exp(2j * np.pi / 3 * (np.arange(3) - np.arange(3)[:, None]))
    return np.asarray(((positive - zero) * turns + (negative - zero) * turns.conj()) / 3 + zero * np.eye(3))


def switch_table(model: Model, buses: dict[int, Bus]) -> pd.DataFrame:
    """The switches that a case can hold: each in a plain line that is the only way between two supplied buses."""
    between, rows = defaultdict(set), []
    for branch in model.branches + [branch for _, branch in model.switches]:
        between[frozenset([branch.start, branch.end])].add(branch.name)
    for switch, branch in [] if model.unbalanced else model.switches:
        ends = frozenset([branch.start, branch.end])
        if len(ends & buses.keys()) == 2 and len(between[ends]) == 1 and abs(buses[min(ends)].referral / buses[max(ends)].referral - 1) < 1e-9:
            row = {"switch": switch.Index, "from_bus": min(ends), "to_bus": max(ends), "closed": switch.closed}
            if shunt := branch.shunt / buses[branch.start].referral ** 2:  # switching moves it, and `feederwide change` allows for that
                row |= {"at_bus": model.fused[switch.bus], "was_closed": switch.closed, "charging_g_pu": shunt.real, "charging_b_pu": shunt.imag}
            rows.append(row | line_cells(branch, buses[branch.start].referral))
    return pd.DataFrame(sorted(rows, key=lambda row: row["switch"]))


def point_of(geo: Any) -> NDArray[Any]:
    """The middle of a GeoJSON point or busbar. Coordinates are only for maps, so anything else has none."""
    try:
        return np.asarray(np.atleast_2d(np.array(json.loads(geo)["coordinates"], float)).mean(axis=0)[[0, 1]]).reshape(2)
    except (LookupError, TypeError, ValueError):
        return np.full(2, np.nan)


def coordinate_table(net: Any, buses: dict[int, Bus]) -> pd.DataFrame:
    """pandapower does not name the unit. Buses that lie within 3 of each other, yet far from the equator, are taken to be in degrees."""
    points = {bus: point_of(geo) for bus, geo in net.bus["geo"].sort_index().items() if bus in buses}
    table = pd.DataFrame.from_dict(points, "index", dtype=float, columns=["x", "y"]).dropna()
    if len(table):
        longitude, latitude = table.iloc[0]
        if np.hypot(table["x"] - longitude, table["y"] - latitude).max() < 3 and abs(longitude) <= 180 and 10 <= abs(latitude) < 85:
            table *= METRES_PER_DEGREE * np.array([np.cos(np.radians(latitude)), 1])
    return table.reset_index(names="bus")
