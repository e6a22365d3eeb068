"""The buses of a circuit, and the branches between them."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from .._errors import UnsupportedElement
from .circuit import conductors, number

NETWORK_CLASSES = ("line", "transformer", "capacitor", "reactor")
# An admittance counts as zero if it is below this share of those beside it. OpenDSS leaves a trace of one in an open switch.
NEGLIGIBLE = 1e-7


@dataclass
class Element:
    """A line, transformer, capacitor or reactor."""

    kind: str
    name: str
    conductors: list[tuple[str, int]]
    admittance: np.ndarray
    amps: dict[str, float]
    """The rated current at each of its buses, if it has one."""
    tapped_bus: str | None
    """The bus of a transformer's winding that has the tap changer."""
    series: np.ndarray = None
    """The admittance without the charging or magnetising currents. It is zero if the element joins nothing."""

    @property
    def buses(self) -> list[str]:
        return list(dict.fromkeys(bus for bus, node in self.conductors if node))

    def per_unit(self, matrix, rows: "Bus", columns: "Bus"):
        """The part of `matrix` between the nodes of two buses, on a base of 1 MVA for each phasor."""
        pick = lambda bus: bus.kv * np.array([[end == (bus.name, node) for end in self.conductors] for node in bus.nodes])
        return pick(rows) @ matrix @ pick(columns).T


@dataclass
class Bus:
    name: str
    nodes: list[int]
    kv: float
    """The base voltage, from phase to ground."""
    elements: list[Element] = field(default_factory=list)
    links: dict[str, list[Element]] = field(default_factory=lambda: defaultdict(list))
    branch: "Branch | None" = None
    ungrounded_by: str | None = None
    """The transformer whose delta winding leaves this bus without a ground."""

    @property
    def shunt(self):
        return sum((element.per_unit(element.admittance - element.series, self, self) for element in self.elements), 0j)


@dataclass
class Branch:
    """An ideal ratio N followed by an impedance Z. It has the admittances inv(Z), -inv(Z) N and N' inv(Z) N."""

    parent: Bus
    elements: list[Element]
    own: np.ndarray
    across: np.ndarray
    impedance: np.ndarray
    ratio: np.ndarray
    has_no_ground: bool
    """Whether it ends in a delta winding, so that its currents add up to zero."""


def read_tree(circuit):
    """The buses that the source feeds, parents first. This edits the transformers, so the circuit is of no further use."""
    engine, buses = circuit.engine, read_buses(circuit.engine)
    engine.Vsources.Name("source")
    tree = [buses[conductors(engine)[0][0]]]
    for element in read_elements(circuit):
        ends = [buses[name] for name in element.buses]
        for bus, other in zip(ends, reversed(ends)):
            bus.elements.append(element)
            if element.series.any():
                bus.links[other.name].append(element)
    check_nodes(tree[0])
    for bus in tree:
        check_grounds(bus)
        for child in (buses[name] for name in bus.links if not bus.branch or name != bus.branch.parent.name):
            if child.branch or child is tree[0]:
                raise UnsupportedElement(f"{bus.links[child.name][0].name} closes a loop; only radial networks are supported")
            check_nodes(child)
            child.branch = read_branch(child, bus)
            if child.branch.has_no_ground:
                child.ungrounded_by = child.branch.elements[0].name
            elif abs(child.branch.ratio.sum(axis=1)).max() > 1e-6:  # it passes on a shift that all the phases share
                child.ungrounded_by = bus.ungrounded_by
            tree.append(child)
    return tree


def read_buses(engine):
    buses = {}
    for name in engine.Circuit.AllBusNames():
        engine.Circuit.SetActiveBus(name)
        buses[name] = Bus(name, sorted(engine.Bus.Nodes()), engine.Bus.kVBase())
    return buses


def check_nodes(bus):
    if len(bus.nodes) > 3 or max(bus.nodes, default=0) > 9:
        raise UnsupportedElement(f"bus {bus.name} has the nodes {bus.nodes}; ground its neutral, or Kron-reduce it")
    if bus.kv == 0:
        raise UnsupportedElement(f"bus {bus.name} has no base voltage; use `set voltagebases` and `calcvoltagebases`")


def check_grounds(bus):
    """A case holds the zero sequence behind a delta winding at 0. That is right only while nothing there draws current to ground.

    A balanced bank in wye draws none. The charging of lines does, but so little that it is left to the comparison with OpenDSS.
    """
    for element in bus.elements if bus.ungrounded_by else []:
        is_link = element.series.any()
        if is_link and element.kind != "transformer":
            continue
        own = element.per_unit(element.series if is_link else element.admittance, bus, bus)
        to_ground, negligible = own.sum(axis=0), 1e-4 * abs(own).max()
        is_balanced_bank = not is_link and len(bus.nodes) == 3 and abs(to_ground - to_ground[0]).max() <= negligible
        if abs(to_ground).max() > negligible and not is_balanced_bank:
            raise grounded_behind_delta(element.name, bus)


def grounded_behind_delta(name, bus):
    return UnsupportedElement(f"{name} is connected to ground at bus {bus.name}, which {bus.ungrounded_by} leaves ungrounded")


def admittance(engine):
    size = engine.CktElement.NumConductors() * engine.CktElement.NumTerminals()
    return np.array(engine.CktElement.YPrim()).view(complex).reshape(size, size, order="F")


def read_elements(circuit):
    """A transformer's series admittance is read a second time, after its shunt parts have been set to zero."""
    engine, elements = circuit.engine, []
    tap_windings = {f"transformer.{control.Transformer()}".lower(): control.TapWinding() for control in engine.RegControls}
    for kind, name in circuit.each(*NETWORK_CLASSES):
        element = Element(kind, name, conductors(engine), admittance(engine), {}, None)
        if kind == "line" and engine.CktElement.NormalAmps() > 0:
            element.amps = dict.fromkeys(element.buses, engine.CktElement.NormalAmps())
        elif kind == "transformer":
            read_windings(engine, element, tap_windings.get(name.lower()))
        elements.append(element)
    engine.Text.Command("batchedit transformer..* %noloadloss=0 %imag=0 ppm_antifloat=0")
    engine.Solution.BuildYMatrix(2, False)
    for element in elements:
        if len(element.buses) > 2:
            raise UnsupportedElement(f"{element.name} joins the three buses {element.buses}")
        element.series = series_admittance(engine, element)
    return elements


def series_admittance(engine, element):
    ends = [[bus == name and node > 0 for bus, node in element.conductors] for name in element.buses]
    if len(ends) < 2 or abs(element.admittance[np.ix_(*ends)]).max() <= NEGLIGIBLE * abs(element.admittance).max():
        return np.zeros_like(element.admittance)  # a shunt, or open at one end
    if element.kind == "transformer":
        engine.Circuit.SetActiveElement(element.name)
        return admittance(engine)
    across = np.hsplit(np.vsplit(element.admittance, 2)[0], 2)[1]
    return np.block([[-across, across], [across, -across]])


def read_windings(engine, element, tap_winding):
    """Finds the active transformer's normal currents, and its tap changer.

    The current at a bus must suit each winding there, and its ampere-turns must suit the windings at the other bus.
    Without a RegControl, the tap changer is taken to be on a winding that is off its nominal tap, or else on the second.
    """
    phases, transformer = engine.CktElement.NumPhases(), engine.Transformers
    buses = [name.split(".")[0].lower() for name in engine.CktElement.BusNames()]
    normal_kva = number(engine, "NormHkVA")
    transformer.Name(element.name.split(".", 1)[1])
    kva, kv, taps = np.array([[transformer.kVA(), transformer.kV(), transformer.Tap()] for _ in map(transformer.Wdg, range(1, len(buses) + 1))]).T
    kva, kv = kva * normal_kva / kva[0], kv * (1 if phases == 1 else phases / np.sqrt(3))
    for bus in element.buses if normal_kva > 0 else []:
        is_here = np.array(buses) == bus
        element.amps[bus] = min(*(kva / kv)[is_here], (kva * taps)[~is_here].sum() / (kv * taps)[is_here].sum())
    element.tapped_bus = buses[tap_winding - 1 if tap_winding else 0 if taps[0] != 1 and taps[1] == 1 else 1]


def read_branch(bus, parent):
    elements = bus.links[parent.name]
    block = lambda rows, columns: sum(element.per_unit(element.series, rows, columns) for element in elements)
    own, across, at_parent = block(bus, bus), block(bus, parent), block(parent, parent)
    if not own.diagonal().all():
        raise UnsupportedElement(f"{elements[0].name} does not feed every node of bus {bus.name}")
    impedance = np.linalg.pinv(own, 1e-11)  # a delta secondary has no zero sequence, so that is held at 0
    ratio = -impedance @ across
    if abs(ratio.imag).max() > 1e-7 or abs(ratio.T @ across + at_parent).max() > 1e-6 * abs(own).max():
        raise UnsupportedElement(f"{elements[0].name} is not a ratio followed by an impedance (a grounding transformer, perhaps)")
    return Branch(parent, elements, own, across, impedance, ratio.real, abs(impedance @ own - np.eye(len(own))).max() > 0.01)


def current_limit(bus, kinds):
    """The greatest per-unit current on every phase that overloads no element of these `kinds`, or None.

    An element carries `own Z I` of the branch's currents I. So its greatest current is at most the greatest sum of
    magnitudes in a row of `own Z`, times the greatest of I. If I adds up to zero, any constant may be taken off a row first.
    """
    limits = []
    for element in (element for element in bus.branch.elements if element.kind in kinds and element.amps):
        shares = element.per_unit(element.series, bus, bus) @ bus.branch.impedance
        most = max(min(abs(row - constant).sum() for constant in [0, *(row if bus.branch.has_no_ground else [])]) for row in shares)
        limits.append(element.amps[bus.name] * bus.kv / 1000 / most)
    return min(limits, default=None)


def read_source(engine):
    """The voltages behind the source's impedance in kV, and that impedance in ohms. The voltages give the phase order."""
    engine.Vsources.Name("source")
    if [node for _, node in conductors(engine)] != [1, 2, 3, 0, 0, 0] or engine.CktElement.IsOpen(1, 0):
        raise UnsupportedElement("Vsource.source must have three closed phases and a grounded neutral")
    impedance = np.linalg.inv(admittance(engine)[:3, :3])
    volts, amps = (np.array(values).view(complex)[:3] for values in (engine.CktElement.Voltages(), engine.CktElement.Currents()))
    return (volts - impedance @ amps) / 1000, impedance
