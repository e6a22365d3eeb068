"""The regulators and capacitors that a circuit's controls act on, as rows of `steppers.csv`. Each stands where the circuit has it."""

import numpy as np

from .circuit import conductors, quoted, some
from .elements import admittance
from .loads import LEGS

COLUMNS = "device bus kind connection step lowest highest position wear name"
# The price of one operation. These are assumed, and a utility has its own.
WEAR = {"regulator": 0.10, "capacitor": 0.25}
HELD_CONTROLS = ("regcontrol", "capcontrol")
WHOLE_MATRIX = 2


def read_steppers(circuit, network, first_number):
    """Returns the rows, and the names of the controls that they stand for."""
    engine, rows, controls = circuit.engine, {}, []
    for kind, name in list(circuit.each(*HELD_CONTROLS)):
        row = (read_regulator if kind == "regcontrol" else read_capacitor)(engine, name.split(".", 1)[1], network)
        if row and row["connection"]:
            rows[row["name"]] = row | {"wear": WEAR[row["kind"]]}
            controls.append(name)
    return [row | {"device": device} for device, row in enumerate(rows.values(), first_number)], controls


def notes_on_controls(circuit, commanded):
    if commanded:
        yield f"{some(commanded)}: commanded by the sessions, so their own automatic control must be off"
    if held := [name for _, name in circuit.each(*HELD_CONTROLS) if name not in commanded]:
        yield f"{some(held)}: held in position. Setpoints are proved only while they do not act"


def read_regulator(engine, control, network):
    """None unless it has its taps on a grounded wye winding, which alone feeds those phases of the next bus."""
    engine.RegControls.Name(control)
    winding, transformer = engine.RegControls.TapWinding(), engine.Transformers
    transformer.Name(engine.RegControls.Transformer())
    name, size = engine.CktElement.Name(), engine.CktElement.NumConductors()
    *phases, (_, neutral) = conductors(engine)[(winding - 1) * size : winding * size]
    transformer.Wdg(winding)
    bus, step = network.bus_of.get(phases[0]), (transformer.MaxTap() - transformer.MinTap()) / transformer.NumTaps()
    steps = (np.array([transformer.MinTap(), transformer.MaxTap(), transformer.Tap()]) - 1) / step
    feeds = [link for link in bus.branch.links if phases[0] in link.nodes] if bus and bus.branch else []
    is_alone = [(link.kinds, link.name.lower()) for link in feeds] == [({"transformer"}, name.lower())]
    if not is_alone or neutral or transformer.IsDelta() or not np.allclose(steps, steps.round(), atol=0.01):
        return None
    lowest, highest, position = steps.round().astype(int)
    row = {"step": round(step, 9), "lowest": lowest, "highest": highest, "position": position}
    return row | {"name": name, "kind": "regulator", "bus": bus.number, "connection": connection([str(node) for _, node in phases])}


def read_capacitor(engine, control, network):
    """None unless it is a plain, enabled bank of one step, in a grounded wye or a delta."""
    engine.CapControls.Name(control)
    engine.Circuit.SetActiveElement(f"capacitor.{engine.CapControls.Capacitor()}")
    if not engine.CktElement.Enabled():
        return None
    engine.Capacitors.Name(engine.CapControls.Capacitor())
    bank, ends, count = engine.Capacitors, conductors(engine), engine.CktElement.NumPhases()
    bus, nodes = network.bus_of.get(ends[0]), [node for _, node in ends]
    is_plain = bank.NumSteps() == 1 and not any(float(engine.Properties.Value(key).strip("[] ")) for key in ("R", "XL"))
    if not (bus and is_plain and (count == 3 if bank.IsDelta() else not any(nodes[count:])) and {*nodes[:count]} <= {*bus.nodes}):
        return None
    if not bank.IsDelta() and engine.CktElement.IsOpen(2, 0):  # its control cannot close its way to ground
        return None
    are_open = {engine.CktElement.IsOpen(1, phase + 1) for phase in range(count)}
    position = int(bank.States()[0] and not any(are_open))
    # Its `kvar` is wrong if it was given in microfarads, or has a frequency of its own.
    siemens = when_closed(engine, position)[:count, :count].imag
    pattern = 1.5 * np.eye(3) - 0.5 if bank.IsDelta() else np.eye(count)
    if len(are_open) > 1 or not np.allclose(siemens, siemens[0, 0] * pattern, rtol=0, atol=1e-5 * siemens[0, 0]):
        return None
    kvar = 1000 * siemens.trace() * bus.kv**2 * (1.5 if bank.IsDelta() else 1)
    row = {"step": round(kvar, 6), "lowest": 0, "highest": 1, "position": position}
    legs = LEGS["1231"] if bank.IsDelta() else [str(node) for node in nodes[:count]]
    return row | {"name": engine.CktElement.Name(), "kind": "capacitor", "bus": bus.number, "connection": connection(legs)}


def when_closed(engine, position):
    """The admittance that the active capacitor then has. It stays in its `position`."""
    if position:
        return admittance(engine)
    engine.Capacitors.Close()
    engine.Solution.BuildYMatrix(WHOLE_MATRIX, False)
    closed = admittance(engine)
    engine.Capacitors.Open()
    engine.Solution.BuildYMatrix(WHOLE_MATRIX, False)
    return closed


def connection(legs):
    """The name of the connection that has these legs, if there is one."""
    return legs[0] if len(legs) == 1 else next((name for name, own in LEGS.items() if sorted(own) == sorted(legs)), None)


def move(engine, stepper, position):
    """Puts the element of a row of `steppers.csv` into a position."""
    name = stepper["name"].split(".", 1)[1]
    if stepper["kind"] == "capacitor":
        engine.Capacitors.Name(name)
        (engine.Capacitors.Close if position else engine.Capacitors.Open)()
        return
    winding = next(control.TapWinding() for control in engine.RegControls if control.Transformer().lower() == name.lower())
    engine.Text.Command(f"edit {quoted(stepper['name'])} wdg={winding} tap={1 + float(stepper['step']) * position}")
