"""Loads, generators and storage, with the limits that pandapower's optimal power flow, `runopp`, gives them. Powers are in kW and kvar."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from .._errors import UnsupportedElement
from .._fidelity import Mismatches
from .._native import CLEAR_SKY_SHARE
from .._tables import typical_costs
from .model import Model, in_service, sources, value

KW_PER_MW = 1000.0
# 1 where pandapower counts an element's power as consumption.
SIGNS = {"load": 1, "asymmetric_load": 1, "ward": 1, "sgen": -1, "asymmetric_sgen": -1, "gen": -1, "storage": 1}
LOADS = ("load", "asymmetric_load", "ward")
# pandapower writes 1e9 MW for a limit that is not there.
NO_LIMIT_MW = 1e6
# A case takes no smaller device, and no larger one. Limits such as 9999 MW stand for none too.
LEAST_KVA, MOST_KVA = 1e-3, 1e6


@dataclass
class Customer:
    """An element, or one phase of it. It is a fixed injection unless it `is_device`."""

    table: str
    element: int
    bus: int
    connection: str
    """Empty in a balanced case."""
    output: complex
    """Its injection in the network's own state."""
    rating: float = 0.0
    """0 if the network gives none."""
    is_device: bool = False
    p_min: float = -np.inf
    p_max: float = np.inf
    has_free_q: bool = True
    is_reactive_part: bool = False
    capacity_kwh: float = np.nan
    soc: float = np.nan

    @property
    def kind(self) -> str:
        return "battery" if self.table == "storage" and not self.is_reactive_part else "solar"

    @property
    def s_max(self) -> float:
        """Its rating. Without one, it gets a little room for reactive power. A fixed injection is what it is, whatever its rating."""
        if self.rating > 0:
            return self.rating if self.is_device else max(self.rating, abs(self.output))
        reaches = [min(abs(limit) / CLEAR_SKY_SHARE, MOST_KVA) for limit in (self.p_min, self.p_max) if np.isfinite(limit)]
        return max([abs(self.output) / CLEAR_SKY_SHARE] + reaches)

    @property
    def sunny_share(self) -> float:
        """The share of its rating that the sun can fill. One that stands for no limit says nothing of the plant's size."""
        is_stand_in = self.kind == "solar" and not self.rating > 0 and self.s_max == MOST_KVA
        return abs(self.output) / CLEAR_SKY_SHARE / MOST_KVA if is_stand_in else 1.0

    def confine(self, p: Any) -> Any:
        return np.minimum(np.maximum(p, self.p_min), self.p_max)

    def row_of(self, ranges: Any) -> dict[str, Any]:
        """The preferred, least and greatest power within its limits. A plant prefers all that it has, and can be told no more.
        For an `sgen` that is its sun, and for a `gen` the top of its range.
        """
        preferred, least, most = self.confine(ranges)
        if self.kind == "solar" and not self.is_reactive_part:
            preferred = np.maximum(most, ranges[0]) if self.table == "gen" else ranges[0]
            least, most = np.minimum([least, most], np.maximum(preferred, 0))
        return {"p_kw": preferred, "p_min_kw": least, "p_max_kw": most}

    def own_range(self) -> dict[str, float]:
        """The network's limits, or else what is usual for its kind."""
        usual = (-self.s_max, self.s_max) if self.kind == "battery" else (min(self.output.real, 0), self.output.real)
        limits = [limit if np.isfinite(limit) else otherwise for limit, otherwise in zip((self.p_min, self.p_max), usual)]
        return self.row_of(np.clip([self.output.real, *limits], -self.s_max, self.s_max))

    def device_row(self) -> dict[str, Any]:
        row = {"bus": self.bus, "kind": self.kind, "s_max_kva": self.s_max, "q_per_p": np.nan if self.has_free_q else 0.0}
        row |= typical_costs(self.kind, self.s_max) | {"capacity_kwh": self.capacity_kwh, "soc": self.soc, "connection": self.connection}
        if self.kind == "solar" and not self.is_reactive_part and self.p_max < self.s_max:
            row["export_limit_kw"] = self.p_max
        return row | {"element_type": self.table, "element": self.element} | self.own_range()


class Tally:
    """Notes that many elements share. A `{}` in one stands for the sum of their amounts, in MW, Mvar or MWh."""

    def __init__(self) -> None:
        self.entries: dict[str, list[tuple[str, float]]] = defaultdict(list)

    def add(self, note: str, name: str, kilo: float = 0.0) -> None:
        self.entries[note].append((name, kilo / KW_PER_MW))

    def notes(self) -> Iterator[str]:
        for note, entries in self.entries.items():
            total = sum(amount for _, amount in entries)
            yield f"{note.format(f'{total:.3f}')} ({len(entries)} in all, such as {entries[0][0]})"


def read_customers(net: Any, model: Model, tally: Tally, mismatches: Mismatches) -> Iterator[Customer]:
    for source in sources(net):
        name = f"{'gen' if value(source, 'slack') else 'ext_grid'} {source.Index}"
        if np.isfinite([*limits(source, "p_mw", name), *limits(source, "q_mvar", name)]).any():
            mismatches.add(name, f"{name} has limits on its power, which a case cannot keep. Remove them, and rate the branch that it feeds instead")
            tally.add("the limits on the power of sources were left out", name)
    for table in SIGNS:
        for row in (row for row in in_service(net, table) if row.bus in model.fused and not value(row, "slack")):
            name, outputs = f"{table} {row.Index}", outputs_of(table, row, model.unbalanced)
            whole = Customer(table, row.Index, model.fused[row.bus], "", sum(outputs.values(), 0j), KW_PER_MW * value(row, "sn_mva", 0))
            if not np.isfinite(whole.output):
                raise UnsupportedElement(f"{name} has a power that is not a number")
            if model.unbalanced and (table == "storage" or table.endswith(("load", "sgen")) and value(row, "type") not in ("wye", "delta")):
                tally.add("the case has elements that runpp_3ph ignores: storage, or a load or sgen whose type is neither wye nor delta", name)
            for part in as_load(whole, row, model.unbalanced, tally) if table in LOADS else as_unit(whole, row, tally):
                if part.is_device and part.bus in model.laws and not part.is_reactive_part:
                    problem = f"{name} shares its bus with a load that depends on the voltage, so pandapower makes it depend on that too"
                    tally.add("devices have constant power, even beside loads that do not", name)
                    mismatches.add(name, f"{problem}. Give it a bus of its own, behind a short line")
                for connection, output in outputs.items():
                    shares = {key: getattr(part, key) / len(outputs) for key in ("rating", "p_min", "p_max")}
                    yield replace(part, connection=connection, output=0j if part.is_reactive_part else output, **shares)


def outputs_of(table: str, row: Any, unbalanced: bool) -> dict[str, complex]:
    """The injection on each connection that an element uses."""
    kw_per_mw = -KW_PER_MW * SIGNS[table] * value(row, "scaling", 1)

    def power(part: str) -> complex:
        return complex(getattr(row, f"p{part}_mw"), getattr(row, f"q{part}_mvar", 0)) * float(kw_per_mw)

    if not table.startswith("asymmetric"):
        return {connection(row, "") if unbalanced else "": power("s" if table == "ward" else "")}
    phases = {connection(row, phase): power(f"_{phase}") for phase in "abc" if power(f"_{phase}")}
    return phases if unbalanced else {"": sum(phases.values(), 0j)}


def connection(row: Any, phase: str) -> str:
    """That of phase a, b or c, or else of the whole element. In a delta, phase a stands for the pair a and b."""
    if value(row, "type") == "delta":
        return {"a": "12", "b": "23", "c": "13"}.get(phase, "1231")
    return {"a": "1", "b": "2", "c": "3"}.get(phase, "123")


def as_load(load: Customer, row: Any, unbalanced: bool, tally: Tally) -> list[Customer]:
    name = f"{load.table} {load.element}"
    if unbalanced and any(value(row, column) for column in row._fields if column.startswith("const_")):
        tally.add("loads that depend on the voltage became constant powers, as they do in runpp_3ph", name)
    if value(row, "controllable"):
        tally.add("{} MW of `controllable` loads became fixed", name, -load.output.real)
    if load.table == "asymmetric_load" and not unbalanced:
        tally.add("unbalanced loads were summed over their phases; the option `unbalanced` keeps them apart", name)
    return [load]


def is_controllable(table: str, row: Any) -> bool:
    return table not in LOADS and bool(value(row, "controllable", table == "gen"))


def as_unit(unit: Customer, row: Any, tally: Tally) -> list[Customer]:
    """The fixed injection or the devices that stand for a generator or a store."""
    name = f"{unit.table} {unit.element}"
    if not is_controllable(unit.table, row):
        if unit.table == "gen":
            raise UnsupportedElement(f"{name} is not `controllable`, so it holds its voltage, which is unsupported; use an sgen")
        tally.add("generators and storage that are not `controllable` became fixed injections, of {} MW", name, unit.output.real)
        return [unit]
    if unit.table == "gen":
        tally.add("generators became devices, which do not hold their voltage", name)
    unit.is_device, (unit.p_min, unit.p_max) = True, limits(row, "p_mw", name)
    if 0 < unit.rating < abs(unit.confine(0.0)):
        raise UnsupportedElement(f"{name}: its limits on real power leave nothing within sn_mva")
    if unit.rating > 0 and (beyond := [abs(p) - unit.rating for p in (unit.p_min, unit.p_max, unit.output.real) if unit.rating < abs(p) < np.inf]):
        tally.add("real powers or their limits lie {} MW beyond `sn_mva`, which is kept too", name, max(beyond))
    if unit.table.endswith("sgen") and max(unit.output.real, 0) < unit.p_max < np.inf:
        tally.add("an sgen has only its `p_mw` available, so {} MW up to `max_p_mw` is not counted on; use a gen for one that can be dispatched", name, unit.p_max - unit.output.real)
    if unit.table == "storage":
        unit.capacity_kwh, unit.soc = charge(row, name, tally)
    return [part for part in split_reactive(unit, row, name, tally) if part.s_max >= LEAST_KVA]


def limits(row: Any, column: str, name: str) -> tuple[float, float]:
    """The least and the greatest injection, of `p_mw` or of `q_mvar`."""
    given = {none: value(row, f"{end}_{column}", none) for end, none in [("min", -np.inf), ("max", np.inf)]}
    least, most = (KW_PER_MW * limit if abs(limit) < NO_LIMIT_MW else none for none, limit in given.items())
    if least > most:
        raise UnsupportedElement(f"{name}: min_{column} is `{least / KW_PER_MW}`, which is above max_{column}")
    return (-most, -least) if name.startswith("storage") else (least, most)


def charge(row: Any, name: str, tally: Tally) -> tuple[float, float]:
    """The usable kWh of a store, and the share of them that it holds."""
    full, empty, percent = value(row, "max_e_mwh"), value(row, "min_e_mwh", 0), value(row, "soc_percent")
    if full is None:
        tally.add("storage without `max_e_mwh` is never full or empty", name)
        return np.nan, np.nan
    if full <= empty:
        raise UnsupportedElement(f"{name}: max_e_mwh is `{full}`, which leaves no capacity above min_e_mwh")
    capacity_kwh = KW_PER_MW * (full - empty)
    if percent is None:
        tally.add("{} MWh of storage without `soc_percent` starts half full", name, capacity_kwh)
        return capacity_kwh, 0.5
    if not 0 <= percent <= 100:
        raise UnsupportedElement(f"{name}: soc_percent is `{percent}`, but must be from 0 to 100")
    return capacity_kwh, max(percent / 100 * full - empty, 0) / (full - empty)


def split_reactive(unit: Customer, row: Any, name: str, tally: Tally) -> list[Customer]:
    """A device has a circle, and no other limit on its reactive power. So a unit with such limits becomes two: one with only
    real power, and one with only reactive power. Together they span a rectangle, which is made to fit the unit's own circle.
    """
    circle, (q_min, q_max) = unit.s_max if unit.rating > 0 else np.inf, limits(row, "q_mvar", name)
    both_ways = min(-q_min, circle), min(q_max, circle)
    if min(both_ways) < 0:
        raise UnsupportedElement(f"{name}: limits on reactive power that exclude 0 are unsupported")
    real = replace(unit, has_free_q=False)
    if value(row, "reactive_capability_curve"):
        tally.add("generators with a capability curve were given no reactive power", name)
        return [real]
    if min(both_ways) == circle:
        return [unit]
    own = unit.own_range()
    greatest_p = max(abs(own["p_min_kw"]), abs(own["p_max_kw"]), abs(unit.confine(CLEAR_SKY_SHARE * unit.s_max)))
    reach = min(*both_ways, np.sqrt(max(circle**2 - greatest_p**2, 0)), MOST_KVA)
    if (unused := max(q for q in both_ways if np.isfinite(q)) - reach) > 0:
        tally.add("limits on reactive power were narrowed by {} Mvar, to be the same both ways and at any real power", name, unused)
    if reach < LEAST_KVA:
        return [real]
    tally.add("elements with limits on reactive power became two devices, one for p and one for q", name)
    return [real, replace(unit, output=0j, rating=reach, p_min=0, p_max=0, is_reactive_part=True, capacity_kwh=np.nan, soc=np.nan)]
