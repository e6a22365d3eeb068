"""The tree of a circuit: its buses, and the branches between them.

The tree is grown node by node. So a node that nothing feeds is left out, and a bus whose phases come from two parents becomes two buses.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace

import numpy as np

from .._errors import UnsupportedElement
from .circuit import conductors, some
from .elements import NEGLIGIBLE, SINGULAR, Element, admittance, eliminate, merged, read_elements

# A loop is opened only if that moves no voltage by more than this, in the circuit's own state.
MOST_OPENING_ERROR_PU = 1e-3


@dataclass(eq=False)
class Bus:
    """The phases of one of OpenDSS's buses that one parent feeds."""

    name: str
    nodes: list[int]
    kv: float
    """The base voltage, from phase to ground."""
    branch: "Branch | None" = None
    shunts: list[tuple[Element, np.ndarray]] = field(default_factory=list)
    """Each admittance, per unit, with the element that it comes from."""
    ungrounded_by: str | None = None
    """The transformer whose delta winding leaves this bus without a ground."""
    number: int = 0

    @property
    def keys(self):
        return [(self.name, node) for node in self.nodes]

    def lineage(self):
        """This bus and all its ancestors."""
        buses = [self]
        while buses[-1].branch:
            buses.append(buses[-1].branch.parent)
        return buses


class Branch:
    """An ideal ratio N followed by an impedance Z, per unit. It has the admittances inv(Z), -inv(Z) N and Nᵀ inv(Z) N."""

    def __init__(self, parent, bus, links, whole):
        self.parent, self.links, self.element = parent, links, whole.on(bus.keys + parent.keys)
        bases, count = np.repeat([bus.kv, parent.kv], [len(bus.nodes), len(parent.nodes)]), len(bus.nodes)
        series = self.element.series * np.outer(bases, bases)
        self.own, self.across = series[:count, :count], series[:count, count:]
        self.impedance = np.linalg.pinv(self.own, SINGULAR)  # a delta secondary has no zero sequence, so that is held at 0
        self.ratio = -self.impedance @ self.across
        self.has_no_ground = abs(self.impedance @ self.own - np.eye(count)).max() > 0.01
        """Whether it ends in a delta winding, so that its currents add up to zero."""
        grounding = series[count:, count:] + self.ratio.T @ self.across
        self.grounding = grounding if abs(grounding).max() > 1e-6 * abs(self.own).max() else None
        """What it draws from its parent beyond that, as a grounded wye does in the zero sequence if the other winding is a delta."""


class Network:
    """`tree` has the buses that the source feeds, parents first."""

    def __init__(self, circuit, customer_buses):
        engine, self.references, self.customer_buses = circuit.engine, circuit.references, customer_buses
        self.kv = {name: engine.Bus.kVBase() for name in engine.Circuit.AllBusNames() if engine.Circuit.SetActiveBus(name) >= 0}
        engine.Vsources.Name("source")
        self.source, voltages = conductors(engine)[0][0], circuit.voltages()
        self.opened, self.eliminated = [], set()
        """The lines that were opened to break loops, and the buses that became part of a branch."""
        self._connect(eliminate(read_elements(circuit), circuit.neutrals - set(self.references.items())))
        self._eliminate({bus for element in self.elements if len(element.buses) > 2 for bus in self._idle_ends(element)})
        while not self._grow() or self._rejoin_phases():
            pass
        for number, bus in enumerate(self.tree, 1):
            bus.number = number
            self._finish(bus, voltages)

    @property
    def may_differ(self):
        """Whether the tree may be near the circuit in only some states, even with its loops open."""
        return bool(self.references) or len(self.tree) > len(self.parts)

    def no_load(self, source):
        """The phasor of each node when no current flows anywhere. A case takes its nominal voltages from these."""
        phasors = dict(zip(self.tree[0].keys, source / self.tree[0].kv))
        for bus in self.tree[1:]:
            phasors.update(zip(bus.keys, bus.branch.ratio @ [phasors[key] for key in bus.branch.parent.keys]))
        return phasors

    def notes(self):
        if unfed := [name for name in self.kv if name not in self.parts and name not in self.eliminated]:
            yield f"bus {some(unfed)}: not connected to the source, and left out with any loads and devices"
        nodes = {node for element in self.elements for node in element.nodes if node[0] in self.parts}
        if dangling := sorted(nodes - self.bus_of.keys() - set(self.references.items())):
            yield f"node {some(f'{bus}.{node}' for bus, node in dangling)}: not fed, and left out with any loads and devices"
        if self.eliminated:
            yield f"bus {some(sorted(self.eliminated))}: without customers, and merged into a branch. No voltage limit is kept there"
        if split := [name for name, parts in self.parts.items() if len(parts) > 1]:
            yield f"bus {some(split)}: split, since its phases have different parents. The coupling between those phases is left out"
        if self.references:
            yield f"bus {some(self.references)}: voltages are against the neutral. That is exact if it is grounded only once, or everywhere solidly"

    def mismatches(self, rated):
        """The name and the problem of each element whose limits, or whose effect on others, a case cannot keep."""
        for line in self.opened:
            yield line.name, f"{line.name}: in a loop, and open in the case. Setpoints are proved only if it is opened in the network too, as by `open {line.name}`"
        for branch in (bus.branch for bus in self.tree[1:] if bus.branch.grounding is not None):
            for name in dict.fromkeys(rating.name for rating in branch.element.ratings if rating.kind == "transformer" in rated):
                problem = "carries a zero-sequence or circulating current that its secondary does not show, so a case cannot keep its rating"
                yield name, f"{name}: {problem}. Let the neutral of its wye float, or give ratings=False"

    def _connect(self, elements):
        self.elements, self.at_bus = elements, defaultdict(list)
        for element in elements:
            for bus in element.buses:
                self.at_bus[bus].append(element)

    def _eliminate(self, buses):
        self.eliminated |= buses
        self._connect(eliminate(self.elements, {node for bus in buses for element in self.at_bus[bus] for node in element.nodes if node[0] == bus}))

    def _idle_ends(self, element):
        """The buses of a transformer's third and further windings to which nothing else is connected."""
        return [bus for bus in element.buses[2:] if bus not in self.customer_buses and len(self.at_bus[bus]) == 1]

    def _grow(self):
        """Returns False if it met a loop and opened it, and so must begin again."""
        self.tree = [Bus(self.source, [1, 2, 3], self._base_kv(self.source))]
        self.parts, self.bus_of = {self.source: self.tree[:]}, dict.fromkeys(self.tree[0].keys, self.tree[0])
        for parent in self.tree:
            for bus in self._children(parent):
                if taken := [key for key in bus.keys if key in self.bus_of]:
                    self._open_loop(bus, self.bus_of[taken[0]], len(taken))
                    return False
                self.tree.append(bus)
                self.parts.setdefault(bus.name, []).append(bus)
                self.bus_of |= dict.fromkeys(bus.keys, bus)
        return True

    def _children(self, parent):
        links, own = defaultdict(list), {*parent.keys, (parent.name, self.references.get(parent.name))}
        for element in (element for element in self.at_bus[parent.name] if element.series.any() and own.intersection(element.nodes)):
            if len(element.buses) > 2:
                raise UnsupportedElement(f"{element.name} joins the three buses {element.buses}")
            for name in set(element.buses) - {parent.name, parent.branch and parent.branch.parent.name}:
                links[name].append(element)
        for name, elements in links.items():
            neutral = name, self.references.get(name)
            whole = merged(elements + [element for element in self.at_bus[name] if element.nodes == [neutral]])
            negligible = NEGLIGIBLE * abs(whole.series.diagonal()[[bus == name for bus, _ in whole.nodes]]).max()
            whole = whole.without({node for node in whole.nodes if node[0] == parent.name} - own)
            whole = whole.against(neutral) if neutral in whole.nodes else whole
            nodes = sorted(node for (bus, node), y in zip(whole.nodes, whole.series.diagonal()) if bus == name and abs(y) > negligible)
            if len(nodes) > 3 or max(nodes, default=0) > 9:
                raise UnsupportedElement(f"bus {name} has the phases {nodes}, but a case has at most three, numbered from 1 to 9")
            if nodes:
                bus = Bus(name, nodes, self._base_kv(name))
                bus.branch = Branch(parent, bus, elements, whole)
                yield bus

    def _base_kv(self, name):
        if not self.kv[name]:
            raise UnsupportedElement(f"bus {name} has no base voltage; use `set voltagebases` and `calcvoltagebases`")
        return self.kv[name]

    def _open_loop(self, bus, twin, phases):
        """Opens the loop's line of least current. That current, times the loop's impedance, is the voltage that appears across the gap."""
        loop = apart([bus, twin])
        is_plain = lambda line, *others: not others and line.kinds == {"line"} and len(line.nodes) == 2 * phases and line.amps > 0
        best = min((bus for bus in loop if is_plain(*bus.branch.links)), key=lambda bus: bus.branch.links[0].amps * bus.kv, default=None)
        impedance = sum(abs(bus.branch.impedance).max() for bus in loop)
        if not (best and (line := best.branch.links[0]).amps * best.kv / 1000 * impedance < MOST_OPENING_ERROR_PU):
            raise UnsupportedElement(f"{bus.branch.element.name} closes a loop; only radial networks are supported")
        line.series = np.zeros_like(line.series)
        self.opened.append(line)

    def _rejoin_phases(self):
        """If a bus's phases reach it on separate ways with nothing else on them, as through single-phase regulators, makes those one branch."""
        for name, parts in ((name, parts) for name, parts in self.parts.items() if len(parts) > 1):
            ways = apart(parts)
            between, near = {bus.name for bus in ways} - {name}, {name} | {bus.branch.parent.name for bus in ways}
            neighbours = {other for bus in between for element in self.at_bus[bus] for other in element.buses}
            if between and neighbours <= near and not between & self.customer_buses:
                self._eliminate(between)
                return True
        return False

    def _finish(self, bus, voltages):
        """Gives the bus its shunts, and refuses what does not fit it."""
        neutral = bus.name, self.references.get(bus.name)
        for element in self.at_bus[bus.name]:
            is_own, is_other = ([node[0] == bus.name and node != neutral and (node in bus.keys) == own for node in element.nodes] for own in (True, False))
            whole = element.series + element.shunt
            if element.kinds != {"line"} and abs(whole[np.ix_(is_own, is_other)]).max(initial=0) > NEGLIGIBLE * abs(whole).max():
                raise UnsupportedElement(f"{element.name} joins phases of bus {bus.name} that are not fed together")
            bus.shunts.append((element, element.on(bus.keys).shunt * bus.kv**2))
        if branch := bus.branch:
            if abs(branch.ratio.imag @ [voltages[key] for key in branch.parent.keys]).max() > 1e-5:
                raise UnsupportedElement(f"{branch.element.name} is not a ratio followed by an impedance. If others run beside it, put them on the same tap")
            branch.ratio = branch.ratio.real
            if branch.grounding is not None:
                branch.parent.shunts.append((replace(branch.element, series=0 * branch.element.series), branch.grounding))


def apart(buses):
    """These buses and their ancestors, but for those that they all share."""
    counts = Counter(ancestor for bus in buses for ancestor in bus.lineage())
    return [bus for bus, count in counts.items() if count < len(buses)]


def current_limit(bus, kinds, commanded):
    """The greatest per-unit current on every phase that overloads no element of these `kinds`, or None.

    An element carries `Y Z I` of the branch's currents I. So its greatest current is at most the greatest sum of
    magnitudes in a row of `Y Z`, times the greatest of I. If I adds up to zero, any constant may be taken off a row first.
    The `commanded` regulators may be on any tap.
    """
    branch, limits = bus.branch, []
    ratings = [rating for rating in branch.element.ratings if rating.kind in kinds and rating.bus != branch.parent.name]
    for rating in {rating.name: rating for rating in sorted(ratings, key=lambda rating: rating.bus == bus.name)}.values():
        shares = rating.currents[:, : len(bus.nodes)] @ branch.impedance * bus.kv**2
        if most := max((min(abs(row - constant).sum() for constant in [0, *(row if branch.has_no_ground else [])]) for row in shares), default=0):
            limits.append((rating.amps_on_any_tap if rating.name in commanded else rating.amps) * bus.kv / 1000 / most)
    return min(limits, default=None)


def read_source(engine):
    """The voltages behind the source's impedance in kV, and that impedance in ohms. The voltages give the phase order."""
    engine.Vsources.Name("source")
    if [node for _, node in conductors(engine)] != [1, 2, 3, 0, 0, 0] or engine.CktElement.IsOpen(1, 0):
        raise UnsupportedElement("Vsource.source must have three closed phases and a grounded neutral")
    impedance = np.linalg.inv(admittance(engine)[:3, :3])
    volts, amps = (np.array(values).view(complex)[:3] for values in (engine.CktElement.Voltages(), engine.CktElement.Currents()))
    if not abs(volts).any():
        hertz = engine.Properties.Value("frequency"), engine.Solution.Frequency()
        problem = f"Vsource.source gives no voltage. It has a frequency of {hertz[0]} Hz, and the circuit one of {hertz[1]:g} Hz"
        raise UnsupportedElement(f"{problem}. Put `set defaultbasefrequency` before `new circuit`, and give it a `pu` above 0")
    return (volts - impedance @ amps) / 1000, impedance
