"""Writing the case of a circuit, with notes on what it approximates."""

import csv
import io
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .._errors import InputError, UnsupportedElement
from .._tables import matrix_cell
from .circuit import CUSTOMER_CLASSES, DEVICE_CLASSES, DEVICE_CONTROLS, conductors, consumption, number, some, with_circuit
from .customers import Customer, mismatches_of_devices, notes_on_devices, place_customers, read_customers
from .elements import NETWORK_CLASSES, UNRATED_LINE, rating_class
from .grounding import settle_zero_sequence
from .loads import read_load_model
from .network import Bus, Network, current_limit, read_source
from .own_powers import add_own_powers
from .steppers import COLUMNS as STEPPER_COLUMNS
from .steppers import HELD_CONTROLS, notes_on_controls, read_steppers

# Controls act while the circuit is first solved. Meters do nothing.
OTHER_CLASSES = ("swtcontrol", "fuse", "recloser", "relay", "monitor", "energymeter", "sensor")
KNOWN_CLASSES = NETWORK_CLASSES + CUSTOMER_CLASSES + HELD_CONTROLS + DEVICE_CONTROLS + OTHER_CLASSES
FILES = ("buses.csv", "devices.csv", "sessions.csv", "forecast.csv", "steppers.csv", "coordinates.csv")
RATED_CLASSES = {True: ("transformer", "line", "reactor", UNRATED_LINE), "stated": ("transformer", "line", "reactor"), "transformers": ("transformer",), False: ()}


@dataclass
class Snapshot:
    """One of OpenDSS's power flows."""

    voltages: dict[tuple[str, int], complex]
    injections: dict[str, complex]
    """The kW and kvar of each device."""


@dataclass
class Imported:
    """What `import_circuit` found, beside the files that it wrote."""

    tree: list[Bus]
    customers: list[Customer]
    notes: list[str]
    snapshot: Snapshot | None
    """With the load models that the case has. None if OpenDSS found no power flow."""
    may_differ: bool
    """Whether the tree can be another network than the circuit, even with its loops open."""
    opened: list[str]
    """The lines that open those loops."""
    mismatches: list[tuple[str, str]]
    """The elements that the case does not do justice to, each with its problem."""


# `from_opendss` turns `steppers` on by default. See `Wiring::steppers` in crates/core/model, and journal/regulators.md.
def import_circuit(master, out, *, load_scale, v_min_pu, v_max_pu, ratings, steppers=False):
    """Writes the circuit of the file `master` as a case into the folder `out`. `feederwide.from_opendss` explains the options."""
    imported, files = with_circuit(master, load_scale, lambda circuit: read_circuit(circuit, master, (v_min_pu, v_max_pu), RATED_CLASSES[ratings], steppers))
    Path(out).mkdir(parents=True, exist_ok=True)
    for name in (name for name in FILES if name in files):  # the child chooses no path
        Path(out, name).write_text(files[name], encoding="utf-8")
    return imported


def read_circuit(circuit, master, band, rated, steppers):
    """An `Imported`, and the text of each of the case's files."""
    for kind, name in circuit.each():
        if kind not in KNOWN_CLASSES and name.lower() != "vsource.source":
            raise UnsupportedElement(f"{name} is not supported")
    customers, source, notes = read_customers(circuit), read_source(circuit.engine), list(notes_on_left_out(circuit, band))
    circuit.hold_devices()
    neutrals = list(rated_neutrals(circuit, rated))
    network = Network(circuit, {customer.bus for customer in customers})
    tree, customers = network.tree, list(place_customers(customers, network.bus_of))
    settle_zero_sequence(tree, customers)
    if not circuit.has_settled:  # last, since anything that is refused above may be the cause
        raise InputError(None, None, f"OpenDSS finds no power flow for {master} with load_scale={circuit.load_scale:g} and loads of constant power")
    add_load_models(circuit, customers, network.no_load(source[0]), band)
    devices = sum(1 for customer in customers if customer.device)
    rows, commanded = read_steppers(circuit, network, devices) if steppers and devices else ([], [])
    solved = snapshot(circuit)
    add_own_powers(circuit, customers, solved.injections if solved else {})

    out = {}
    write_buses(out, tree, source, dict(zip(["v_min_pu", "v_max_pu"], band)), rated, {row["name"] for row in rows})
    write_customers(out, customers)
    notes += notes_on_controls(circuit, commanded)
    if rows:
        write(out, "steppers.csv", STEPPER_COLUMNS, rows)
    if places := list(read_coordinates(circuit.engine, tree)):
        write(out, "coordinates.csv", "bus x y", places)
    if "line" in rated and UNRATED_LINE not in rated:
        if lines := dict.fromkeys(rating.name for element in network.elements for rating in element.ratings if rating.kind == UNRATED_LINE):
            notes.append(f"{some(lines)}: has OpenDSS's default of 400 A, and so no limit on its current. If that is its rating, give ratings=True")
    notes += [*notes_on_bases(circuit, network), *network.notes(), *notes_on_devices(customers)]
    return Imported(tree, customers, notes, solved, network.may_differ, [line.name for line in network.opened], [*network.mismatches(rated), *neutrals, *mismatches_of_devices(customers)]), out


def rated_neutrals(circuit, rated):
    """The mismatch, if there is one, of the rated lines and reactors that have a neutral, unless it is beside a single phase. A case limits only the phases."""
    names = []
    for kind, name in circuit.each("line", "reactor"):
        ends = conductors(circuit.engine)
        neutrals = sum(not end[1] or end in circuit.neutrals for end in ends)
        is_shunt = neutrals < len(ends) and len({bus for bus, node in ends if node}) == 1
        if kind == "reactor" and is_shunt:
            continue
        if neutrals and len(ends) - neutrals != 2 and circuit.engine.CktElement.NormalAmps() > 0 and rating_class(circuit.engine, kind) in rated:
            names.append(name)
    if names:
        yield "neutrals", f"{some(names)}: a case cannot keep the rating of its neutral, which can carry more than any phase. With ratings='transformers', no line is rated"


def add_load_models(circuit, customers, no_load, band):
    """Reads each load's model, and lets it hold in the circuit at every voltage, as it does in the case."""
    loads, voltages = [customer for customer in customers if not customer.device], circuit.voltages()
    circuit.restore_load_models()
    if circuit.solve():
        voltages = circuit.voltages()
    for load in loads:
        circuit.engine.Circuit.SetActiveElement(load.name)
        load.model = read_load_model(circuit.engine, load.connections, voltages, no_load, band, is_steered=len(loads) < len(customers))
    circuit.widen_load_models(loads)


def snapshot(circuit):
    if not circuit.solve():
        return None
    return Snapshot(circuit.voltages(), {name: -consumption(circuit.engine) for _, name in circuit.each(*DEVICE_CLASSES)})


def notes_on_left_out(circuit, band):
    if circuit.switched_off:
        yield f"{some(circuit.switched_off)}: open, and left out"
    if circuit.unrated:
        yield f"{some(circuit.unrated)}: has no kVA, and is left out"
    own = lambda key: number(circuit.engine, key)
    if names := [name for _, name in circuit.each(*DEVICE_CLASSES) if own("model") != 1 or own("Vminpu") > band[0] or own("Vmaxpu") < band[1]]:
        yield f"{some(names)}: taken to follow its setpoint at every voltage in the band, although its model, Vminpu or Vmaxpu says otherwise"
    if names := [name for _, name in circuit.each(*DEVICE_CONTROLS)]:
        injected = -sum(consumption(circuit.engine) for _, _ in circuit.each(*DEVICE_CLASSES))
        yield (
            f"{some(names)}: left out, and must be off while setpoints are in force. "
            f"With them on, the devices inject {injected.real:.1f} kW and {injected.imag:.1f} kvar"
        )


def notes_on_bases(circuit, network):
    buses = defaultdict(list)
    for name in network.parts:
        buses[circuit.bases[name]].append(name)
    for (stated, taken), names in buses.items():
        if stated != taken:
            problem = f"nothing there is rated for its base voltage of {stated * 3**0.5:.4g} kV" if stated else "has no base voltage"
            yield f"bus {some(names)}: {problem}, so its limits are shares of the {taken * 3**0.5:.4g} kV that its equipment is rated for"


def read_coordinates(engine, tree):
    """The rows of `coordinates.csv`, for the buses that `BusCoords` or `SetBusXY` has placed."""
    for bus in tree:
        engine.Circuit.SetActiveBus(bus.name)
        if engine.Bus.Coorddefined():
            yield {"bus": bus.number, "x": engine.Bus.X(), "y": engine.Bus.Y()}


def write_buses(out, tree, source, band, rated, commanded):
    """Bus 0 is an ideal source, and its line has the source's impedance."""
    voltages, impedance = source[0] / tree[0].kv, source[1] / tree[0].kv ** 2
    held, angles = abs(voltages).mean().round(9), np.angle(voltages, deg=True).round(7)
    rows = [{"bus": 0, "phases": "123", "v_min_pu": held, "v_max_pu": held, "angle_deg": " ".join(map(str, angles + 0.0)), "name": "(ideal source)"}]
    for bus in tree:
        shunt = np.round(sum((shunt for _, shunt in bus.shunts), 0j), 12)
        row = {"bus": bus.number, "phases": "".join(map(str, bus.nodes)), "g_pu": matrix_cell(shunt.real), "b_pu": matrix_cell(shunt.imag)}
        feed = describe_branch(bus, rated, commanded) if bus.branch else {"parent": 0, "r_pu": matrix_cell(impedance.real), "x_pu": matrix_cell(impedance.imag)}
        rows.append(row | feed | band | {"name": bus.name, "ungrounded_by": bus.ungrounded_by})
    columns = "bus parent phases r_pu x_pu ratio tap_side g_pu b_pu i_max_pu v_min_pu v_max_pu angle_deg name ungrounded_by"
    write(out, "buses.csv", columns, rows)


def describe_branch(bus, rated, commanded):
    branch = bus.branch
    is_line = np.allclose(branch.ratio, np.equal.outer(bus.nodes, branch.parent.nodes), rtol=0, atol=1e-9)
    tapped = branch.element.tapped_buses
    return {
        "parent": branch.parent.number,
        "r_pu": matrix_cell(branch.impedance.real),
        "x_pu": matrix_cell(branch.impedance.imag),
        "ratio": "" if is_line else matrix_cell(branch.ratio.round(12)),
        "tap_side": "secondary" if bus.name in tapped else "primary" if branch.parent.name in tapped else "",
        "i_max_pu": current_limit(bus, rated, commanded),
    }


def write_customers(out, customers):
    loads, devices = [], []
    for customer in customers:
        row = {"session": 1, "bus": customer.number, "name": customer.name}
        if customer.device:
            for connection in customer.connections:
                devices.append(row | customer.device | {"connection": connection, "device": len(devices)})
            continue
        for (connection, p_exponent, q_exponent), drawn in customer.model.rows(customer.drawn).items():
            digits = 6 - int(np.floor(np.log10(max(abs(drawn), 1e-3))))  # the last ones are the noise of OpenDSS's iteration
            power = {"p_kw": round(drawn.real, digits) + 0.0, "q_kvar": round(drawn.imag, digits) + 0.0}
            loads.append(row | power | {"connection": connection, "p_exponent": p_exponent, "q_exponent": q_exponent})
    limits = " ".join(column for column in ("q_min_kvar", "q_max_kvar", "export_limit_kw") if any(column in device for device in devices))
    write(out, "devices.csv", f"device bus connection kind s_max_kva q_per_p {limits} cost_p cost_pp cost_qq capacity_kwh soc name", devices)
    write(out, "sessions.csv", "session energy_price loss_price", [{"session": 1, "energy_price": 70, "loss_price": 50}])
    write(out, "forecast.csv", "session bus device connection p_kw q_kvar p_min_kw p_max_kw p_exponent q_exponent", loads + devices)


def write(out, name, columns, rows):
    writer = csv.DictWriter(text := io.StringIO(), columns.split(), extrasaction="ignore", lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    out[name] = text.getvalue()
