"""pandapower's own model of a network: the per-unit nodes and branches that it builds for a power flow.

So every standard type, tap changer and switch means just what it means to pandapower. Per unit is 1 MVA: for all phases
together in a balanced model, and for each phase in an unbalanced one. An impedance or admittance is an array with one entry
for each *sequence*: the positive alone, or the positive, the negative and the zero.
"""

import copy
import warnings
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from .._errors import UnsupportedElement

UNSUPPORTED = ["trafo3w", "impedance", "xward", "motor", "dcline", "svc", "ssc", "tcsc", "vsc", "vsc_stacked", "vsc_bipolar"]
ZERO_SEQUENCE_DATA = {
    "ext_grid": ["s_sc_max_mva", "rx_max", "x0x_max", "r0x0_max"],
    "line": ["r0_ohm_per_km", "x0_ohm_per_km", "c0_nf_per_km"],
    "trafo": ["vector_group", "vk0_percent", "vkr0_percent", "mag0_percent", "mag0_rx", "si0_hv_partial"],
}
SWITCHED = {"l": "line", "t": "trafo"}
# pandapower multiplies a grid's short-circuit impedance by this, the voltage factor of IEC 60909.
VOLTAGE_FACTOR = 1.1
# What pandapower's converters write for the rating of a branch that has none.
UNRATED = 99999
# A branch's own charging or magnetising current is allowed for up to this voltage.
HIGHEST_PU = 1.15


@dataclass
class Branch:
    """An ideal transformer of `ratio` to 1 at the `start`, followed by an impedance."""

    name: str
    start: int
    end: int
    impedance: NDArray[Any]
    i_max: float = np.inf
    ratio: float = 1.0
    shift_deg: float | None = None
    """Only a Dyn transformer of an unbalanced model has one. Its zero-sequence impedance is from its `end` to ground."""
    turn_deg: float = 0.0
    """By how much it turns the voltage. Only a branch in parallel would notice."""
    spare: float = 0.0
    """The share of its rating that `i_max` leaves for its own charging or magnetising current."""
    beside: tuple[str, ...] = ()
    """The names of the parallel branches that it includes."""
    shunt: complex = 0j
    """The admittance of a switched line's charging."""

    def reversed(self) -> "Branch":
        referred = {"impedance": self.impedance * self.ratio**2, "i_max": self.i_max / self.ratio, "ratio": 1 / self.ratio, "turn_deg": -self.turn_deg}
        return replace(self, start=self.end, end=self.start, **referred)


class Model:
    """Runs pandapower's power flow on a copy of `net`, and reads what that was built from. It need not converge."""

    def __init__(self, net: Any, unbalanced: bool) -> None:
        from pandapower.pypower.idx_bus import BS, BUS_TYPE, CID_P, CID_Q, CZD_P, CZD_Q, GS, NONE

        check_elements(net, unbalanced)
        self.unbalanced, self.sequences = unbalanced, 3 if unbalanced else 1
        self.highest_bus = int(net.bus.index.max())
        net = as_a_case_sees_it(net, unbalanced)
        self.voltages = power_flow(net, unbalanced)
        """pandapower's result, with a column for each phase. None if it found none."""
        self.loadings = {} if self.voltages is None else loadings(net, unbalanced)
        """That result's share of each branch's limit, by its name."""
        nodes = net["_ppc1" if unbalanced else "_ppc"]["bus"]
        node_of = pd.Series(net._pd2ppc_lookups["bus"][net.bus.index], net.bus.index).sort_index()
        node_of = node_of[nodes[node_of, BUS_TYPE] != NONE]
        bus_at = {node: bus for bus, node in node_of.drop_duplicates().items()}
        self.fused: dict[Any, Any] = node_of.map(bus_at).to_dict()
        """For each bus that has a supply, the lowest of those that closed switches join it to."""
        self.shunts = {bus: np.full(self.sequences, complex(*nodes[node, [GS, BS]])) for node, bus in bus_at.items()}
        shares = {bus: nodes[node, [CID_P, CZD_P]] + 1j * nodes[node, [CID_Q, CZD_Q]] for node, bus in bus_at.items()}
        self.laws = {bus: np.array([1 + 1j - both.sum(), *both]) for bus, both in shares.items() if both.any()}
        """Where a bus's power depends on its voltage: the shares of p, and as imaginary parts of q, that have the exponents 0, 1 and 2."""
        self.branches: list[Branch] = []
        self.switches: list[tuple[Any, Branch]] = []
        """Each switch's row, with the branch that it is in, whether open or closed."""
        self.sources: dict[int, float] = {self.fused[row.bus]: row.vm_pu for row in sources(net) if row.bus in self.fused}
        self._read_branches(net, bus_at)
        if unbalanced:
            self._add_grid_impedances(net)

    def own_voltages(self) -> "pd.Series[float]":
        """Those of a balanced model's own state, or 1 if it has none."""
        return pd.Series(1.0, list(self.fused)) if self.voltages is None else self.voltages["vm_pu"]

    def in_phases(self) -> "Model":
        """A balanced model as three equal phases that are not coupled."""
        other = copy.copy(self)
        other.unbalanced, other.sequences = True, 3
        other.shunts = {bus: shunt.repeat(3) / 3 for bus, shunt in self.shunts.items()}
        other.branches = [replace(branch, impedance=3 * branch.impedance.repeat(3), i_max=branch.i_max / 3) for branch in self.branches]
        return other

    def _read_branches(self, net: Any, bus_at: dict[Any, Any]) -> None:
        from pandapower.pypower import idx_brch as column

        matrices = np.array([net[name]["branch"].real for name in (["_ppc1", "_ppc1", "_ppc0"] if self.unbalanced else ["_ppc"])])
        impedances = matrices[..., column.BR_R] + 1j * matrices[..., column.BR_X]
        at_start = (matrices[..., column.BR_G] + 1j * matrices[..., column.BR_B]) / 2
        at_end = at_start + (matrices[..., column.BR_G_ASYM] + 1j * matrices[..., column.BR_B_ASYM]) / 2
        kv, switches_in = net.bus["vn_kv"].to_dict(), defaultdict(list)
        for switch in net.switch.itertuples():
            switches_in[("switch", switch.Index) if switch.et == "b" else (SWITCHED.get(switch.et), switch.element)].append(switch)
        for table, (first, _) in net._pd2ppc_lookups["branch"].items():
            elements = net.switch[net._impedance_bb_switches] if table == "switch" else net[table]
            for at, row in enumerate(elements.itertuples(), first):
                if not (own := matrices[0, at])[column.BR_STATUS]:
                    continue
                start, end = bus_at.get(own[column.F_BUS]), bus_at.get(own[column.T_BUS])
                switches = switches_in[table, row.Index]
                through = (switch_limit(one, kv) * (own[column.TAP] if one.bus == value(row, "hv_bus") else 1) for one in switches)
                i_max = min([current_limit(table, row, kv, own[column.TAP]), *through]) / self.sequences
                branch = Branch(f"{table} {row.Index}", start, end, impedances[:, at], i_max, own[column.TAP], turn_deg=own[column.SHIFT])  # type: ignore[arg-type]
                if table == "trafo" and self.unbalanced:
                    if start is None and end is not None:
                        raise UnsupportedElement(f"{branch.name} is connected only on its wye side, which is unsupported")
                    branch.shift_deg, branch.impedance[2], at_end[2, at] = own[column.SHIFT], 1 / at_end[2, at], 0
                own_current = HIGHEST_PU * abs(np.array([at_start[:, at], at_end[:, at]])).max()
                branch.spare = min(round(own_current / i_max, 4), 0.999)
                branch.i_max *= 1 - branch.spare
                if table == "line":
                    closed = replace(branch, start=self.fused.get(row.from_bus, -1), end=self.fused.get(row.to_bus, -1), shunt=at_start[0, at] + at_end[0, at])
                    self.switches += [(switch, closed) for switch in switches]
                elif table == "switch":
                    self.switches.append((row, branch))
                if table == "line" or all(bus in self.fused for bus in ends_of(table, row)):
                    self._connect(branch, at_start[:, at], at_end[:, at])
        for row in net.switch[(net.switch["et"] == "b") & ~net.switch["closed"]].itertuples():
            impedance = np.array([np.nan_to_num(row.z_ohm) / kv[row.bus] ** 2 * (2 + 1j) / abs(2 + 1j)])  # pandapower's r = 2 x
            self.switches.append((row, Branch(f"switch {row.Index}", self.fused.get(row.bus, -1), self.fused.get(row.element, -1), impedance, switch_limit(row, kv))))

    def _connect(self, branch: Branch, at_start: NDArray[Any], at_end: NDArray[Any]) -> None:
        """A branch that is open at one end still draws its charging or magnetising current from the other."""
        start_beyond, end_beyond = (shunt / (1 + branch.impedance * shunt) for shunt in (at_start, at_end))
        if branch.start is not None:
            self.shunts[branch.start] += (at_start + (branch.end is None) * end_beyond) / branch.ratio**2
        if branch.end is not None:
            self.shunts[branch.end] += at_end + (branch.start is None) * start_beyond
        if None not in (branch.start, branch.end) and branch.start != branch.end:
            self.branches.append(branch)

    def _add_grid_impedances(self, net: Any) -> None:
        """An external grid holds only the positive sequence. So it is an ideal source on a new bus, behind an impedance in the other two."""
        grids = (row for row in in_service(net, "ext_grid") if self.fused.get(row.bus) in self.sources)
        for source, row in enumerate(grids, net.bus.index.max() + 1):
            x = 3 * VOLTAGE_FACTOR / row.s_sc_max_mva / np.hypot(row.rx_max, 1)
            impedance = x * np.array([0, row.rx_max + 1j, row.x0x_max * (row.r0x0_max + 1j)])
            self.sources[source], self.shunts[source] = self.sources.pop(self.fused[row.bus]), np.zeros(3, complex)
            self.branches.append(Branch(f"ext_grid {row.Index}", source, self.fused[row.bus], impedance))


def in_service(net: Any, table: str) -> list[Any]:
    return list(net[table][net[table]["in_service"].astype(bool)].itertuples()) if table in net else []


def sources(net: Any) -> list[Any]:
    return in_service(net, "ext_grid") + [row for row in in_service(net, "gen") if row.slack]


def value(row: Any, column: str, default: Any = None) -> Any:
    """An empty cell and a missing column mean the same."""
    found = getattr(row, column, None)
    return default if pd.isna(found) else found


def ends_of(table: str, row: Any) -> tuple[int, int]:
    return (row.hv_bus, row.lv_bus) if table == "trafo" else (row.bus, row.element)


def current_limit(table: str, row: Any, kv: dict[int, float], ratio: float) -> float:
    """At its end. A transformer is full as soon as one of its windings is."""
    if table == "switch" or value(row, "max_i_ka" if table == "line" else "sn_mva", UNRATED) >= UNRATED:
        return np.inf
    if table == "line":
        rated = row.max_i_ka * np.sqrt(3) * min(kv[row.from_bus], kv[row.to_bus])
    else:
        rated = row.sn_mva * min(kv[row.lv_bus] / row.vn_lv_kv, ratio * kv[row.hv_bus] / row.vn_hv_kv)
    return float(rated * row.parallel * value(row, "df", 1) * (value(row, "max_loading_percent") or 100) / 100) or np.inf


def switch_limit(row: Any, kv: dict[int, float]) -> float:
    return float(value(row, "in_ka", np.inf) * np.sqrt(3) * kv[row.bus]) or np.inf


def loadings(net: Any, unbalanced: bool) -> dict[str, float]:
    """`runpp_3ph` rates a delta by the currents in its lines, and a case by those in its windings, so those are left out."""
    found: dict[str, float] = {}
    for table, results in {"line": net.res_line_3ph}.items() if unbalanced else {"line": net.res_line, "trafo": net.res_trafo}.items():
        percents = dict(results.get("loading_percent", {}))  # `runpp_3ph` makes no columns if there is no line
        found |= {f"{table} {row.Index}": percents[row.Index] / (value(row, "max_loading_percent") or 100) for row in in_service(net, table)}
    return found


def check_elements(net: Any, unbalanced: bool) -> None:
    for table in UNSUPPORTED:
        for row in in_service(net, table):
            raise UnsupportedElement(f"{table} {row.Index} is in service, and `{table}` elements are unsupported")
    if not sources(net):
        raise UnsupportedElement("there is no source: no external grid or slack generator is in service")
    for table, columns in ZERO_SEQUENCE_DATA.items() if unbalanced else []:
        for row in in_service(net, table):
            if missing := [column for column in columns if value(row, column) is None]:
                raise UnsupportedElement(f"{table} {row.Index}: {missing[0]} is missing, and an unbalanced case needs it")
            if table == "trafo" and row.vector_group.rstrip("0123456789").lower() != "dyn":
                raise UnsupportedElement(f"trafo {row.Index}: vector_group is `{row.vector_group}`, but an unbalanced case supports only Dyn")


def as_a_case_sees_it(net: Any, unbalanced: bool) -> Any:
    """A copy on 1 MVA, in which no `gen` holds its voltage, and nothing is left out by `runpp_3ph`."""
    import pandapower

    net = copy.deepcopy(net)
    net.sn_mva = 1.0
    for gen in (gen for gen in in_service(net, "gen") if not gen.slack):
        pandapower.create_sgen(net, gen.bus, gen.p_mw, scaling=gen.scaling)
        net.gen.loc[gen.Index, "in_service"] = False
    for table in UNSUPPORTED & net.keys():
        net[table] = net[table][:0]
    net.switch = net.switch[net.switch["et"] != "t3"]
    if unbalanced:
        for store in in_service(net, "storage"):
            pandapower.create_load(net, store.bus, store.p_mw, store.q_mvar, scaling=store.scaling, type=store.type)
        net.storage["in_service"], net.trafo["vector_group"] = False, "Dyn"
        for table in ["load", "sgen", "asymmetric_load", "asymmetric_sgen"]:
            net[table]["type"] = ["delta" if str(kind) == "delta" else "wye" for kind in net[table]["type"]]
    return net


def power_flow(net: Any, unbalanced: bool) -> pd.DataFrame | None:
    """Any error but a failure to solve is pandapower's complaint about the network, and is passed on."""
    import pandapower

    with warnings.catch_warnings(), suppress(pandapower.LoadflowNotConverged, ArithmeticError, np.linalg.LinAlgError):
        warnings.simplefilter("ignore")
        (pandapower.runpp_3ph if unbalanced else pandapower.runpp)(net, numba=False, check_connectivity=True)
        results: pd.DataFrame = net.res_bus_3ph[["vm_a_pu", "vm_b_pu", "vm_c_pu"]] if unbalanced else net.res_bus[["vm_pu"]]
        return results.dropna() if results.notna().any(axis=None) else None
    return None
