"""Lines, transformers, capacitors and reactors, each as an admittance matrix between nodes.

Whatever a case has no place for is removed by one operation, a substitution `V = T V'` of the nodes' voltages, which turns
`Y` into `Tᵀ Y T`. Kron reduction is the substitution under which some nodes draw no current.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from .circuit import conductors, given, is_given, number, quoted

NETWORK_CLASSES = ("line", "transformer", "capacitor", "reactor")
UNRATED_LINE, MADE_UP_AMPS = "unrated line", 400
SHUNT_PARTS = ("%noloadloss", "%imag", "ppm_antifloat")
# An admittance counts as zero if it is below this share of those beside it. OpenDSS leaves a trace of one in an open switch.
NEGLIGIBLE = 1e-7
# The same for a singular value, as of a delta winding's zero sequence.
SINGULAR = 1e-11
# An element's own charging or magnetising current is allowed for up to this multiple of that in the solved circuit.
SHUNT_MARGIN = 1.15


@dataclass
class Rating:
    """The normal current of an element at one of its buses, less its own charging or magnetising current."""

    kind: str
    name: str
    bus: str
    amps: float
    amps_on_any_tap: float
    currents: np.ndarray
    """Gives the currents there from the voltages of the `Element.nodes`."""


@dataclass(eq=False)
class Element:
    """One of OpenDSS's elements, or several as one. Admittances are in siemens."""

    kinds: set[str]
    name: str
    nodes: list[tuple[str, int]]
    """Each is a bus and a number. The ground is not among them."""
    series: np.ndarray
    """Zero if the element joins nothing."""
    shunt: np.ndarray
    """The rest of its admittance: a capacitor, or the charging or magnetising currents."""
    ratings: list[Rating]
    tapped_buses: set[str]
    """Those of the windings that have a tap changer."""
    amps: float = 0.0
    """Its greatest current in the solved circuit."""

    @property
    def buses(self) -> list[str]:
        return list(dict.fromkeys(bus for bus, _ in self.nodes))

    def substituted(self, nodes, change):
        """The same on other `nodes`, whose voltages the matrix `change` turns into those of its own."""
        ratings = [replace(rating, currents=rating.currents @ change) for rating in self.ratings]
        return replace(self, nodes=nodes, series=change.T @ self.series @ change, shunt=change.T @ self.shunt @ change, ratings=ratings)

    def on(self, nodes):
        """The same on these nodes, with any others grounded."""
        return self if nodes == self.nodes else self.substituted(nodes, selection(self.nodes, nodes))

    def without(self, nodes):
        """Kron reduction: the same if nothing else is connected to these nodes."""
        kept, gone = ([node for node in self.nodes if (node in nodes) == is_gone] for is_gone in (False, True))
        if not gone:
            return self
        matrix, keep, drop = self.series if self.series.any() else self.shunt, selection(self.nodes, kept), selection(self.nodes, gone)
        return self.substituted(kept, keep - drop @ np.linalg.pinv(drop.T @ matrix @ drop, SINGULAR) @ drop.T @ matrix @ keep)

    def against(self, neutral):
        """The same with the voltages at the bus of the node `neutral` measured from it, and their currents returning through it."""
        change = np.eye(len(self.nodes))
        change[[bus == neutral[0] for bus, _ in self.nodes], self.nodes.index(neutral)] = 1
        return self.substituted(self.nodes, change).without({neutral})


def selection(rows, columns):
    return np.array([[row == column for column in columns] for row in rows], float).reshape(len(rows), len(columns))


def merged(elements):
    """Elements that share nodes, as one. If any joins two buses, a shunt among them is in the path of its current, as a neutral's reactor is."""
    if len(elements) == 1:
        return elements[0]
    elements = sorted(elements, key=lambda element: not element.series.any())
    nodes = list(dict.fromkeys(node for element in elements for node in element.nodes))
    parts = [element.on(nodes) for element in elements]
    if parts[0].series.any():
        parts = [part if part.series.any() else replace(part, series=part.shunt, shunt=part.series) for part in parts]
    return Element(
        kinds=set().union(*(part.kinds for part in parts)),
        name=parts[0].name,
        nodes=nodes,
        series=sum(part.series for part in parts),
        shunt=sum(part.shunt for part in parts),
        ratings=[rating for part in parts for rating in part.ratings],
        tapped_buses=set().union(*(part.tapped_buses for part in parts)),
    )


def eliminate(elements, nodes):
    """Merges the elements that meet at each of these nodes, and Kron-reduces it away."""
    meeting, remaining = defaultdict(dict), dict.fromkeys(elements)
    for element in elements:
        for node in nodes.intersection(element.nodes):
            meeting[node][element] = None
    for node in sorted(meeting):
        parts = [element for element in meeting[node] if element in remaining]
        for part in parts:
            del remaining[part]
        remaining[whole := merged(parts)] = None
        for other in nodes.intersection(whole.nodes):
            meeting[other][whole] = None
    return [reduced for element in remaining if (reduced := element.without(nodes)).nodes]


def admittance(engine):
    size = engine.CktElement.NumConductors() * engine.CktElement.NumTerminals()
    return np.array(engine.CktElement.YPrim()).view(complex).reshape(size, size, order="F")


def read_elements(circuit):
    """A transformer's admittance is read a second time, while its shunt parts are set to zero."""
    engine, elements = circuit.engine, []
    tap_windings = {f"transformer.{control.Transformer()}".lower(): control.TapWinding() for control in engine.RegControls}
    solved = {name: (admittance(engine), max(engine.CktElement.CurrentsMagAng()[::2])) for _, name in circuit.each(*NETWORK_CLASSES)}
    volts = {name: np.array(engine.CktElement.Voltages()).view(complex) for _, name in circuit.each("line", "transformer", "reactor")}
    restore = [f"edit {quoted(name)} " + " ".join(f"{key}={number(engine, key)}" for key in SHUNT_PARTS) for _, name in circuit.each("transformer")]
    engine.Text.Command("batchedit transformer..* " + " ".join(f"{key}=0" for key in SHUNT_PARTS))
    engine.Solution.BuildYMatrix(2, False)
    for kind, name in circuit.each(*NETWORK_CLASSES):
        (whole, amps), ends = solved[name], conductors(engine)
        series, nodes = series_admittance(engine, kind, whole), list(dict.fromkeys(end for end in ends if end[1]))
        element = Element({kind}, name, ends, series, whole - series, [], set(), amps).on(nodes)
        rated_as = rating_class(engine, kind)
        has_amps = kind == "line" or (rated_as == "reactor" and series.any())
        own_amps = (kind == "line" and seasonal_amps(engine)) or engine.CktElement.NormalAmps()
        normal_amps = dict.fromkeys(element.buses, np.full(2, own_amps if has_amps else 0))
        if kind == "transformer":
            normal_amps, element.tapped_buses = read_windings(engine, name, tap_windings.get(name.lower()))
        rated = [bus for bus in element.buses if normal_amps[bus][0] > 0]
        shunt_amps = zip(ends, SHUNT_MARGIN * abs((whole - series) @ volts[name])) if rated else []
        spare = max((own / normal_amps[bus][0] for (bus, node), own in shunt_amps if node and bus in rated), default=0)
        for bus in rated:
            phases = [node[0] == bus and node not in circuit.neutrals for node in nodes]
            element.ratings.append(Rating(rated_as, name, bus, *normal_amps[bus] * max(1 - round(spare, 4), 0.001), element.series[phases]))
        elements.append(element)
    engine.Text.Commands(restore)
    return elements


def rating_class(engine, kind):
    """The active element's class, with `unrated` before it if OpenDSS has made its rating up. It makes up none for a wire."""
    if kind == "reactor":
        return kind if is_given(engine, "normamps") else "unrated reactor"
    return UNRATED_LINE if kind == "line" and is_made_up(engine) and not seasonal_amps(engine) else kind


def seasonal_amps(engine: Any) -> float:
    """The least of the active line's `ratings`, if the file gives it those and no `normamps`. Otherwise 0."""
    ratings = [float(text) for text in engine.Properties.Value("ratings").strip("[] ").replace(",", " ").split()]
    if ratings == [MADE_UP_AMPS] or (engine.CktElement.NormalAmps() > 0 and not is_made_up(engine)):
        return 0
    return min((amps for amps in ratings if amps > 0), default=0)


def is_made_up(engine: Any) -> bool:
    """Whether the active line's `normamps` is only OpenDSS's default."""
    if engine.CktElement.NormalAmps() != MADE_UP_AMPS:
        return False
    is_stated, name = is_given(engine, "normamps"), engine.CktElement.Name()
    if code := engine.Properties.Value("linecode"):  # its rating then counts as given to the line, whether it is made up or not
        engine.LineCodes.Name(code)
        is_stated = is_given(engine, "normamps")
        engine.Circuit.SetActiveElement(name)
        is_stated = is_stated or has_own_amps(engine)
    return not is_stated


def has_own_amps(engine):
    """Whether the active line was given a rating after its line code. That sets three properties in a row, and a later one moves to the end."""
    order = " ".join(given(engine))
    return "ratings normamps emergamps" not in order and "ratings" not in order.partition("normamps emergamps")[2]


def series_admittance(engine, kind, whole):
    ends = conductors(engine)
    is_near, is_far = ([node > 0 and (bus == ends[0][0]) == near for bus, node in ends] for near in (True, False))
    if abs(whole[np.ix_(is_near, is_far)]).max(initial=0) <= NEGLIGIBLE * abs(whole).max():
        return np.zeros_like(whole)  # a shunt, or open at one end
    if kind == "transformer":
        return admittance(engine)
    across = np.hsplit(np.vsplit(whole, 2)[0], 2)[1]
    return np.block([[-across, across], [across, -across]])


def read_windings(engine, name, tap_winding):
    """The active transformer's normal current at each bus, on its tap and on its highest one, and the bus of its tap changer.

    The current at a bus must suit each winding there, and its ampere-turns must suit the other windings.
    Without a RegControl, the tap changer is taken to be on a winding that is off its nominal tap, or else on the second.
    """
    phases, transformer = engine.CktElement.NumPhases(), engine.Transformers
    buses = [name.split(".")[0].lower() for name in engine.CktElement.BusNames()]
    normal_kva = number(engine, "NormHkVA")
    transformer.Name(name.split(".", 1)[1])
    kva, kv, taps = np.array([[transformer.kVA(), transformer.kV(), transformer.Tap()] for _ in map(transformer.Wdg, range(1, len(buses) + 1))]).T
    kva, kv = kva * normal_kva / kva[0], kv * (1 if phases == 1 else phases / np.sqrt(3))
    tapped = tap_winding - 1 if tap_winding else 0 if taps[0] != 1 and taps[1] == 1 else 1
    transformer.Wdg(tapped + 1)
    amps, highest = {}, np.where(np.arange(len(buses)) == tapped, transformer.MaxTap(), taps)
    for bus in buses:
        is_here = np.array(buses) == bus
        amps[bus] = np.array([min(*(kva / kv)[is_here], (kva * turns)[~is_here].sum() / (kv * turns)[is_here].sum()) for turns in (taps, highest)])
    return amps, {buses[tapped]}
