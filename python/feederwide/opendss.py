"""Makes an unbalanced case from an OpenDSS circuit.

No DSS text is parsed here. The real engine compiles and solves the circuit, and each branch is read from its elements'
admittance matrices. So every line code, geometry and winding means just what it means to OpenDSS.
"""

import csv
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from ._errors import UnsupportedElement

NETWORK = {"line", "transformer", "capacitor", "reactor"}
# The kind of each device, the property that holds its rating, and its costs. The quadratic one is for a rating of 1 MVA.
DEVICES = {
    "pvsystem": ("solar", "kVA", -15, 10),
    "generator": ("solar", "kVA", -15, 10),
    "storage": ("battery", "kVA", 95, 60),
}
COST_QQ = 2
# Controls act while the circuit is first solved, and are then held. Meters and protection do nothing.
PASSIVE = {"regcontrol", "capcontrol", "swtcontrol", "invcontrol", "storagecontroller", "monitor", "energymeter", "sensor", "fuse", "recloser", "relay"}


@dataclass
class Element:
    """A line, transformer, capacitor or reactor."""

    name: str
    conductors: list[tuple[str, int]]
    """The bus and node of each. Node 0 is the ground."""
    admittance: np.ndarray
    amps: float
    series: np.ndarray = None
    """The admittance without the charging or magnetising currents."""

    @property
    def buses(self) -> list[str]:
        return list(dict.fromkeys(bus for bus, node in self.conductors if node))


@dataclass
class Bus:
    name: str
    nodes: list[int]
    kv: float
    """The base voltage, from phase to ground."""
    number: int = None
    shunt: np.ndarray = 0
    links: dict[str, list[Element]] = field(default_factory=lambda: defaultdict(list))


def import_circuit(master, out, *, load_scale, v_min_pu, v_max_pu, ratings):
    """Writes the circuit of the file `master` as a case into the folder `out`. `feederwide.from_opendss` explains the options."""
    engine = solved_circuit(master, load_scale)
    buses = read_buses(engine)
    loads, devices = read_customers(engine, load_scale)
    source_rows, head = read_source(engine, buses)
    connect(read_network(engine), buses)
    band = {"v_min_pu": v_min_pu, "v_max_pu": v_max_pu}
    rows = [source_rows[0], source_rows[1] | describe(head) | band]
    for bus, parent in walk(head, buses):
        rows.append(describe(bus) | describe_branch(bus, parent, ratings) | band)
    numbers = {bus.name: bus.number for bus in buses.values() if bus.number}
    write_case(Path(out), rows, numbers, loads, devices)
    if places := list(read_coordinates(engine, numbers)):
        write(Path(out) / "coordinates.csv", "bus x y", places)


def solved_circuit(master, load_scale):
    """An engine of its own with the circuit solved, its loads at constant power, and its controls then switched off."""
    from opendssdirect import dss  # an optional dependency

    engine = dss.NewContext()
    engine.Basic.AllowChangeDir(False)
    engine.Basic.AllowEditor(False)
    engine.Text.Command(f'redirect "{Path(master).resolve()}"')
    engine.Text.Command("batchedit load..* model=1 status=variable vlowpu=0 vminpu=0 vmaxpu=10")
    engine.Text.Command(f"set mode=snapshot loadmult={load_scale} tolerance=1e-7 maxiterations=500 maxcontroliter=200")
    engine.Solution.Solve()
    engine.Text.Command("set controlmode=off")
    return engine


def enabled_elements(engine):
    """Makes each enabled element the active one in turn, and yields its class and its full name."""
    for name in engine.Circuit.AllElementNames():
        engine.Circuit.SetActiveElement(name)
        if engine.CktElement.Enabled():
            yield name.split(".")[0].lower(), name


def conductors(engine):
    element = engine.CktElement
    buses = np.repeat([name.split(".")[0].lower() for name in element.BusNames()], element.NumConductors())
    return list(zip(buses.tolist(), element.NodeOrder()))


def admittance(engine):
    size = engine.CktElement.NumConductors() * engine.CktElement.NumTerminals()
    return np.array(engine.CktElement.YPrim()).view(complex).reshape(size, size, order="F")


def read_buses(engine):
    buses = {}
    for name in engine.Circuit.AllBusNames():
        engine.Circuit.SetActiveBus(name)
        bus = buses[name] = Bus(name, sorted(engine.Bus.Nodes()), engine.Bus.kVBase())
        if len(bus.nodes) > 3 or max(bus.nodes, default=0) > 9:
            raise UnsupportedElement(f"bus {name} has the nodes {bus.nodes}; ground its neutral, or Kron-reduce it")
        if bus.kv == 0:
            raise UnsupportedElement(f"bus {name} has no base voltage; use `set voltagebases` and `calcvoltagebases`")
    return buses


def read_coordinates(engine, numbers):
    """The rows of `coordinates.csv`, for the buses that `BusCoords` or `SetBusXY` has placed."""
    for name, number in numbers.items():
        engine.Circuit.SetActiveBus(name)
        if engine.Bus.Coorddefined():
            yield {"bus": number, "x": engine.Bus.X(), "y": engine.Bus.Y()}


def read_customers(engine, load_scale):
    """The rows of the loads, and those of the devices, each with the name of its bus."""
    loads, devices = [], []
    for kind, name in enabled_elements(engine):
        number = lambda key: float(engine.Properties.Value(key))
        if kind == "load":
            power = {"p_kw": load_scale * number("kW"), "q_kvar": load_scale * number("kvar")}
            loads.append(place(engine, name) | power)
        elif kind in DEVICES:
            devices.append(place(engine, name) | describe_device(kind, name, number))
        elif kind not in NETWORK | PASSIVE and name.lower() != "vsource.source":
            raise UnsupportedElement(f"{name} is not supported")
    return loads, devices


def place(engine, name):
    """The bus and the connection of the active load or device."""
    ends = conductors(engine)
    nodes = sorted(node for _, node in ends if node)
    if engine.CktElement.NumPhases() == 1 and len(set(nodes)) == len(nodes):
        return {"bus": ends[0][0], "connection": "".join(map(str, nodes))}
    is_delta = engine.Properties.Value("conn").lower() == "delta"
    if engine.CktElement.NumPhases() == 3 and nodes == [1, 2, 3]:
        return {"bus": ends[0][0], "connection": "1231" if is_delta else "123"}
    if name.lower().startswith("load.") and len(nodes) == 2 and not is_delta:
        return {"bus": ends[0][0], "connection": [str(node) for node in nodes]}
    raise UnsupportedElement(f"{name} is connected to the nodes {nodes}, which is not supported")


def describe_device(kind, name, number):
    device_kind, rating, cost_p, cost_pp = DEVICES[kind]
    kva = number(rating)
    if kind == "storage":
        most_kw = min(kva, number("kWrated"))
        available = {"p_kw": 0, "p_min_kw": -most_kw, "p_max_kw": most_kw}
    else:
        most_kw = min(kva, number("Pmpp") * number("irradiance") if kind == "pvsystem" else number("kW"))
        available = {"p_kw": most_kw, "p_min_kw": 0, "p_max_kw": most_kw}
    costs = {"cost_p": cost_p, "cost_pp": 1000 * cost_pp / kva, "cost_qq": 1000 * COST_QQ / kva}
    return {"kind": device_kind, "s_max_kva": kva, "name": name} | costs | available


def read_source(engine, buses):
    """The row of an ideal source and the branch of its impedance, and the bus that this feeds."""
    engine.Vsources.Name("source")
    head = buses[conductors(engine)[0][0]]
    if [node for _, node in conductors(engine)] != [1, 2, 3, 0, 0, 0]:
        raise UnsupportedElement("Vsource.source must have three phases and a grounded neutral")
    head.number = 1
    voltage = engine.Vsources.PU() * engine.Vsources.BasekV() / np.sqrt(3) / head.kv
    angles = engine.Vsources.AngleDeg() + np.array([0, -120, 120])
    ideal = {"bus": 0, "phases": "123", "v_min_pu": voltage, "v_max_pu": voltage, "angle_deg": cell(angles), "name": "(ideal source)"}
    impedance = np.linalg.inv(admittance(engine)[:3, :3]) / head.kv**2
    return [ideal, {"parent": 0, "r_pu": cell(impedance.real), "x_pu": cell(impedance.imag)}], head


def read_network(engine):
    """A transformer's series admittance is read a second time, after its shunt parts have been set to zero."""
    elements = [
        Element(name, conductors(engine), admittance(engine), engine.CktElement.NormalAmps() if kind == "line" else np.inf)
        for kind, name in enabled_elements(engine)
        if kind in NETWORK
    ]
    engine.Text.Command("batchedit transformer..* %noloadloss=0 %imag=0 ppm_antifloat=0")
    engine.Solution.BuildYMatrix(2, False)
    for element in elements:
        if len(element.buses) > 2:
            raise UnsupportedElement(f"{element.name} joins the three buses {element.buses}")
        if len(element.buses) == 1:
            element.series = np.zeros_like(element.admittance)
        elif element.name.lower().startswith("transformer."):
            engine.Circuit.SetActiveElement(element.name)
            element.series = admittance(engine)
        else:
            across = np.hsplit(np.vsplit(element.admittance, 2)[0], 2)[1]
            element.series = np.block([[-across, across], [across, -across]])
    return elements


def per_unit(element, matrix, rows: Bus, columns: Bus):
    """The part of an element's `matrix` between the nodes of two buses, on a base of 1 MVA for each phasor."""
    pick = lambda bus: bus.kv * np.array([[end == (bus.name, node) for end in element.conductors] for node in bus.nodes])
    return pick(rows) @ matrix @ pick(columns).T


def connect(elements, buses):
    for element in elements:
        ends = [buses[name] for name in element.buses]
        for bus, other in zip(ends, reversed(ends)):
            bus.shunt = bus.shunt + per_unit(element, element.admittance - element.series, bus, bus)
            if element.series.any():  # an open switch joins nothing
                bus.links[other.name].append(element)


def walk(head, buses):
    """Numbers the buses that `head` feeds, parents first, and yields each with its parent."""
    queue = [(head, None)]
    for bus, parent in queue:
        for child in (buses[name] for name in bus.links if buses[name] is not parent):
            if child.number:
                raise UnsupportedElement(f"{bus.links[child.name][0].name} closes a loop; only radial networks are supported")
            child.number = len(queue) + 1
            queue.append((child, bus))
            yield child, bus


def describe(bus):
    shunt = np.round(bus.shunt, 12)
    return {"bus": bus.number, "phases": "".join(map(str, bus.nodes)), "g_pu": cell(shunt.real), "b_pu": cell(shunt.imag), "name": bus.name}


def describe_branch(bus, parent, ratings):
    """An ideal ratio N followed by an impedance Z has the admittances inv(Z), -inv(Z) N and N' inv(Z) N."""
    elements = bus.links[parent.name]
    block = lambda rows, columns: sum(per_unit(element, element.series, rows, columns) for element in elements)
    own, across, at_parent = block(bus, bus), block(bus, parent), block(parent, parent)
    if not own.diagonal().all():
        raise UnsupportedElement(f"{elements[0].name} does not feed every node of bus {bus.name}")
    impedance = np.linalg.pinv(own, 1e-11)  # a delta secondary has no zero sequence, so that is held at 0
    ratio = -impedance @ across
    if abs(ratio.imag).max() > 1e-7 or abs(ratio.T @ across + at_parent).max() > 1e-6 * abs(own).max():
        raise UnsupportedElement(f"{elements[0].name} is not a ratio followed by an impedance (a grounding transformer, perhaps)")
    is_line = np.allclose(ratio, np.equal.outer(bus.nodes, parent.nodes), rtol=0, atol=1e-9)
    amps = min(element.amps for element in elements)
    return {
        "parent": parent.number,
        "r_pu": cell(impedance.real),
        "x_pu": cell(impedance.imag),
        "ratio": "" if is_line else cell(ratio.real.round(12)),
        "i_max_pu": amps * bus.kv / 1000 if ratings and 0 < amps < np.inf else "",
    }


def cell(matrix):
    return " ".join(f"{number + 0.0:.12g}" for number in np.ravel(matrix)) if np.any(matrix) else ""


def write_case(out, buses, numbers, loads, devices):
    """Customers at buses that nothing feeds are left out, with those buses."""
    fed = lambda rows: [row | {"bus": numbers[row["bus"]], "session": 1} for row in rows if row["bus"] in numbers]
    devices = [row | {"device": number} for number, row in enumerate(fed(devices))]
    out.mkdir(parents=True, exist_ok=True)
    write(out / "buses.csv", "bus parent phases r_pu x_pu ratio g_pu b_pu i_max_pu v_min_pu v_max_pu angle_deg name", buses)
    write(out / "devices.csv", "device bus connection kind s_max_kva q_per_p cost_p cost_pp cost_qq name", devices)
    write(out / "sessions.csv", "session energy_price loss_price", [{"session": 1, "energy_price": 70, "loss_price": 50}])
    rows = [part for row in fed(loads) for part in one_for_each_connection(row)] + devices
    write(out / "forecast.csv", "session bus device connection p_kw q_kvar p_min_kw p_max_kw", rows)


def one_for_each_connection(load):
    connections = load["connection"] if isinstance(load["connection"], list) else [load["connection"]]
    share = {key: load[key] / len(connections) for key in ("p_kw", "q_kvar")}
    return [load | share | {"connection": connection} for connection in connections]


def write(path, columns, rows):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, columns.split(), extrasaction="ignore", lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
