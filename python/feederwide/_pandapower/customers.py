"""Loads, generators and storage, with the limits that pandapower's optimal power flow, `runopp`, gives them. Powers are in kW and kvar."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from .._errors import UnsupportedElement
from .._fidelity import Mismatches
from .._native import CLEAR_SKY_SHARE
from .._tables import LEAST_KVA, MOST_KVA, typical_costs
from .model import Model, in_service, sources, value

KW_PER_MW = 1000.0
# 1 where pandapower counts an element's power as consumption.
SIGNS = {"load": 1, "asymmetric_load": 1, "ward": 1, "sgen": -1, "asymmetric_sgen": -1, "gen": -1, "storage": 1}
LOADS = ("load", "asymmetric_load", "ward")
# pandapower writes 1e9 MW for a limit that is not there.
NO_LIMIT_MW = 1e6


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
    q_min: float = -np.inf
    q_max: float = np.inf
    capacity_kwh: float = np.nan
    soc: float = np.nan

    @property
    def kind(self) -> str:
        return "battery" if self.table == "storage" else "solar"

    @property
    def size(self) -> float:
        """Its rating, or else its greatest power with a little room for reactive power. A fixed injection is what it is, whatever its rating."""
        if self.rating > 0:
            return self.rating if self.is_device else max(self.rating, abs(self.output))
        reaches = [min(abs(limit) / CLEAR_SKY_SHARE, MOST_KVA) for limit in (self.p_min, self.p_max) if np.isfinite(limit)]
        return max([abs(self.output) / CLEAR_SKY_SHARE] + reaches)

    @property
    def s_max(self) -> float:
        """Its rating in the case. One that is made up also allows for its limits on reactive power."""
        kvar = max((abs(limit) for limit in (self.q_min, self.q_max) if abs(limit) < MOST_KVA and not self.rating > 0), default=0)
        return max(self.size, min(float(np.hypot(CLEAR_SKY_SHARE * self.size, kvar)), MOST_KVA))

    @property
    def sunny_share(self) -> float:
        """The share of its rating that the sun can fill. One that stands for no limit says nothing of the plant's size."""
        is_stand_in = self.kind == "solar" and not self.rating > 0 and self.size == MOST_KVA
        return (abs(self.output) / CLEAR_SKY_SHARE if is_stand_in else self.size) / self.s_max

    def on_each(self, outputs: dict[str, complex]) -> list["Customer"]:
        """Its parts on these connections. They share its limits equally, or by their powers if one would then be beyond its share."""

        def part(connection: str, share: float, real_share: float) -> Customer:
            sizes = {"rating": share, "q_min": share, "q_max": share, "p_min": real_share, "p_max": real_share}
            shared = {key: size * limit for key, size in sizes.items() if np.isfinite(limit := getattr(self, key))}
            return replace(self, connection=connection, output=outputs[connection], **shared)

        equal = [part(connection, 1 / len(outputs), 1 / len(outputs)) for connection in outputs]
        kva, kw = sum(map(abs, outputs.values())), sum(abs(output.real) for output in outputs.values())
        if not kw or all(one.p_min <= one.output.real <= one.p_max and not 0 < one.rating < abs(one.output) for one in equal):
            return equal
        return [part(connection, abs(output) / kva, abs(output.real) / kw) for connection, output in outputs.items()]

    def confine(self, p: Any) -> Any:
        return np.minimum(np.maximum(p, self.p_min), self.p_max)

    def row_of(self, ranges: Any) -> dict[str, Any]:
        """The preferred, least and greatest power within its limits. A plant prefers all that it has, and can be told no more.
        For an `sgen` that is its sun, and for a `gen` the top of its range.
        """
        least, most = self.confine(ranges[1:])
        preferred = np.maximum(most, ranges[0]) if self.table == "gen" else ranges[0]
        if self.kind == "solar":
            least, most = np.minimum([least, most], np.maximum(preferred, 0))
        return {"p_kw": preferred, "p_min_kw": least, "p_max_kw": most}

    def own_range(self) -> dict[str, float]:
        """The network's limits, or else what is usual for its kind."""
        usual = (-self.size, self.size) if self.kind == "battery" else (min(self.output.real, 0), self.output.real)
        limits = [limit if np.isfinite(limit) else otherwise for limit, otherwise in zip((self.p_min, self.p_max), usual)]
        return self.row_of(np.clip([self.output.real, *limits], -self.s_max, self.s_max))

    def device_row(self) -> dict[str, Any]:
        row = {"bus": self.bus, "kind": self.kind, "s_max_kva": self.s_max}
        binding = {column: kvar + 0.0 for column, kvar in (("q_min_kvar", self.q_min), ("q_max_kvar", self.q_max)) if abs(kvar) < self.s_max}
        row |= {"q_per_p": 0.0} if self.q_max - self.q_min < LEAST_KVA else binding
        row |= typical_costs(self.kind, self.s_max) | {"capacity_kwh": self.capacity_kwh, "soc": self.soc, "connection": self.connection}
        if self.kind == "solar" and self.p_max < self.s_max:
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
            if table in LOADS:
                note_on_load(whole, row, model.unbalanced, tally)
            else:
                make_unit(whole, row, tally)
            if whole.is_device and whole.bus in model.laws:
                problem = f"{name} shares its bus with a load that depends on the voltage, so pandapower makes it depend on that too"
                tally.add("devices have constant power, even beside loads that do not", name)
                mismatches.add(name, f"{problem}. Give it a bus of its own, behind a short line")
            for part in whole.on_each(outputs or {connection(row, phase): 0j for phase in "abc" if whole.is_device}):
                part.rating = min(filter(None, [part.rating, rating_by_phases(row, part.connection)]), default=0.0)
                part.is_device = part.is_device and part.s_max >= LEAST_KVA
                yield part


def outputs_of(table: str, row: Any, unbalanced: bool) -> dict[str, complex]:
    """The injection on each connection that an element uses."""
    kw_per_mw = -KW_PER_MW * SIGNS[table] * value(row, "scaling", 1)

    def power(part: str) -> complex:
        return complex(getattr(row, f"p{part}_mw"), getattr(row, f"q{part}_mvar", 0)) * float(kw_per_mw)

    if not table.startswith("asymmetric"):
        return {connection(row, "") if unbalanced else "": power("s" if table == "ward" else "")}
    phases = {connection(row, phase): power(f"_{phase}") for phase in "abc" if power(f"_{phase}")}
    return phases if unbalanced else {"": sum(phases.values(), 0j)}


def rating_by_phases(row: Any, own: str) -> float:
    """What `sn_a_mva` and its like allow on a connection, or in equal thirds without one. 0 if they are not given."""
    given = (value(row, f"sn_{phase}_mva", 0) for phase in "abc" if own in ("", connection(row, phase)))
    return float(KW_PER_MW * min(filter(None, given), default=0) * (1 if own else 3))


def connection(row: Any, phase: str) -> str:
    """That of phase a, b or c, or else of the whole element. In a delta, phase a stands for the pair a and b."""
    if value(row, "type") == "delta":
        return {"a": "12", "b": "23", "c": "13"}.get(phase, "1231")
    return {"a": "1", "b": "2", "c": "3"}.get(phase, "123")


def note_on_load(load: Customer, row: Any, unbalanced: bool, tally: Tally) -> None:
    name = f"{load.table} {load.element}"
    if unbalanced and any(value(row, column) for column in row._fields if column.startswith("const_")):
        tally.add("loads that depend on the voltage became constant powers, as they do in runpp_3ph", name)
    if value(row, "controllable"):
        tally.add("{} MW of `controllable` loads became fixed", name, -load.output.real)
    if load.table == "asymmetric_load" and not unbalanced:
        tally.add("unbalanced loads were summed over their phases; the option `unbalanced` keeps them apart", name)


def is_controllable(table: str, row: Any) -> bool:
    return table not in LOADS and bool(value(row, "controllable", table == "gen"))


def make_unit(unit: Customer, row: Any, tally: Tally) -> None:
    """Makes a device of a generator or a store, unless it stays a fixed injection."""
    name = f"{unit.table} {unit.element}"
    if not is_controllable(unit.table, row):
        if unit.table == "gen":
            raise UnsupportedElement(f"{name} is not `controllable`, so it holds its voltage, which is unsupported; use an sgen")
        tally.add("generators and storage that are not `controllable` became fixed injections, of {} MW", name, unit.output.real)
        return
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
    unit.q_min, unit.q_max = reactive_limits(row, name, tally)
    if unit.s_max < LEAST_KVA:
        unit.is_device = False
        tally.add("idle elements without `sn_mva` or limits have no size, and became no devices", name)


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


def reactive_limits(row: Any, name: str, tally: Tally) -> tuple[float, float]:
    least, most = limits(row, "q_mvar", name)
    if not least <= 0 <= most:
        raise UnsupportedElement(f"{name}: limits on reactive power that exclude 0 are unsupported")
    if value(row, "reactive_capability_curve"):
        tally.add("generators with a capability curve were given no reactive power", name)
        return 0, 0
    return least, most
