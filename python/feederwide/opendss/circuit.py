"""Bringing a circuit into the state that a case describes, and asking the engine about it."""

import json
import os
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from .._errors import InputError, UnsupportedElement
from .._tables import LEAST_KVA, MOST_KVA
from .bases import read_bases
from .sandbox import confined, explained

DEVICE_CLASSES = ("pvsystem", "generator", "storage")
CUSTOMER_CLASSES = ("load", *DEVICE_CLASSES)
# Below `vminpu` a customer is an impedance. It is not 0, so that one on a dead bus draws nothing instead of dividing by zero.
CONSTANT_POWER = "model=1 vminpu=0.001 vmaxpu=10"
DEVICE_CONTROLS = ("invcontrol", "storagecontroller")
PROTECTIONS = ("fuse", "recloser", "relay")
LOAD_MODEL = ("model", "vlowpu", "vminpu", "vmaxpu")


class Circuit:
    """An engine of its own, solved with loads of constant power. Its controls have acted under the file's own load models, and are now held.

    It runs the file with all the rights of its process. For a file from someone else, use `with_circuit`.
    """

    def __init__(self, master, load_scale, outputs=None):
        from opendssdirect import DSSException, dss  # an optional dependency

        self.load_scale = load_scale
        folder = os.getcwd()
        self.engine = engine = dss.NewContext()
        os.chdir(folder)  # a new engine goes back to the folder in which the library was loaded
        engine.Basic.AllowChangeDir(False)
        engine.Basic.AllowEditor(False)
        self.outputs = None if outputs else TemporaryDirectory(prefix="feederwide-", ignore_cleanup_errors=True)
        """For any traces and reports that the file asks for. An engine locks them, so two cannot share a folder."""
        engine.Basic.DataPath(outputs or self.outputs.name)
        try:
            engine.Text.Command(f'redirect "{Path(master).resolve()}"')
            self._hold_switches()
            self.bases = read_bases(self)
            """Each bus's base voltage in the file, and here."""
            engine.Text.Commands([f"setkvbase bus={quoted(bus)} kvln={kv!r}" for bus, (_, kv) in self.bases.items()])
        except DSSException as error:
            raise InputError(str(master), None, f"OpenDSS cannot run it: {explained(error)}") from None
        self.switched_off = [name for _, name in self.each(*CUSTOMER_CLASSES) if is_switched_off(engine)]
        engine.Text.Commands([f"disable {quoted(name)}" for name in self.switched_off])
        self.unrated = [name for kind, name in self.each(*DEVICE_CLASSES) if rating_kva(engine, kind) < LEAST_KVA]
        self._set_mode("snapshot maxiterations=500 maxcontroliter=200")
        self.own_models = [f"set loadmodel={'admittance' if engine.Solution.LoadModel() == 2 else 'powerflow'}"]
        for _, name in self.each("load"):
            self.own_models.append(f"edit {quoted(name)} " + " ".join(f"{key}={engine.Properties.Value(key)}" for key in LOAD_MODEL))
            if load_scale != 1:  # not by `loadmult`, which is the file's, and which a load may be exempt from
                engine.Text.Command(f"edit {quoted(name)} kW={load_scale * number(engine, 'kW') or 1e-12} kvar={load_scale * number(engine, 'kvar')}")
        engine.Text.Command("init")
        if self.solve():
            engine.Text.Command("set controlmode=off")
        self.hold_loads()
        engine.Text.Command("init")
        self.has_settled = self.solve()
        engine.Text.Command("set controlmode=off")
        self.neutrals = {node for node, phasor in self._to_ground().items() if node[1] > 3 and not abs(phasor) > 0.5}
        carried = (end for _ in self.each("line", *CUSTOMER_CLASSES) for end in conductors(engine)) if self.neutrals else []
        self.references = dict(end for end in carried if end in self.neutrals)
        """The neutral of each bus at which a line or a customer has one."""

    def _hold_switches(self):
        """Leaves each switch as the file does, once the orders that are still due have been carried out."""
        for _ in self.each(*PROTECTIONS):
            self.engine.CktElement.Enabled(False)  # the command `disable` would have it move its switch
        if any(self.each("swtcontrol")):
            self.engine.Text.Command("set maxiterations=500 maxcontroliter=200")
            self.engine.Solution.SolveSnap()
        for _ in self.each("swtcontrol"):
            self.engine.CktElement.Enabled(False)

    def _set_mode(self, mode):
        """That resets every control which is enabled, and so puts its capacitor or switch back to its normal state."""
        element = self.engine.CktElement
        command = lambda name, at: f"{'open' if element.IsOpen(1, at) else 'close'} {quoted(name)} 1 {at}"
        as_now = [command(name, at + 1) for _, name in self.each("capacitor") for at in range(element.NumPhases())]
        self.engine.Text.Commands([f"set mode={mode}", *as_now])

    def each(self, *classes):
        """Makes each enabled element of these classes, or of any, the active one in turn. Yields its class and full name."""
        for name in self.engine.Circuit.AllElementNames():
            kind = name.split(".")[0].lower()
            if kind in classes or not classes:
                self.engine.Circuit.SetActiveElement(name)
                if self.engine.CktElement.Enabled():
                    yield kind, name

    def solve(self):
        """Whether there is a power flow. On an ungrounded delta, rounding can keep OpenDSS from the finer tolerances."""
        for tolerance in (1e-8, 1e-6, 1e-4):
            self.engine.Solution.Convergence(tolerance)
            self.engine.Solution.Solve()
            if self.engine.Solution.Converged() and np.isfinite(self.engine.Circuit.AllBusVolts()).all():
                return True
        return False

    def use_shapes(self, mode):
        """From now on, a solution is of the engine's hour in this mode, and takes next to no time off its clock."""
        engine = self.engine
        if self.load_scale != 1 and any(shape.UseActual() for shape in engine.LoadShape):
            raise UnsupportedElement("load_scale cannot multiply a loadshape that has UseActual")
        self._set_mode(f"{mode} number=1 stepsize=0.001s controlmode=off")

    def hold_loads(self):
        """Gives them constant power."""
        self.engine.Text.Commands([f"batchedit load..* {CONSTANT_POWER} vlowpu=0.001", "set loadmodel=powerflow"])

    def hold_devices(self):
        """Likewise."""
        self.engine.Text.Commands([f"edit {quoted(name)} {CONSTANT_POWER}" for _, name in self.each(*DEVICE_CLASSES)])

    def widen_load_models(self, customers):
        """Lets the model of each load hold at every voltage, if it does in the case."""
        self.engine.Text.Commands([f"edit {quoted(one.name)} vlowpu=0.001 vminpu=0.001 vmaxpu=10" for one in customers if one.model and one.model.is_inside])

    def restore_load_models(self):
        """Lets each load depend on its voltage as the file says."""
        self.engine.Text.Commands(self.own_models)

    def voltages(self):
        """The phasor of each bus and phase, per unit: against the bus's reference if it has one, and otherwise the ground."""
        found = self._to_ground()
        return {node: phasor - found.get((node[0], self.references.get(node[0])), 0) for node, phasor in found.items() if node not in self.neutrals}

    def legs(self):
        """The bus of the active load or device, and the one or two nodes of each of its phases. One stands against the bus's reference."""
        ends, is_delta = conductors(self.engine), self.engine.Properties.Value("conn").lower() == "delta"
        bus, reference = ends[0][0], self.references.get(ends[0][0], 0)
        pairs = ({ends[at][1], ends[(at + 1) % len(ends) if is_delta else -1][1]} for at in range(self.engine.CktElement.NumPhases()))
        return bus, sorted(tuple(sorted(pair - {reference})) for pair in pairs)

    def _to_ground(self):
        circuit = self.engine.Circuit
        phasors = np.array(circuit.AllBusMagPu()) * np.exp(1j * np.angle(np.array(circuit.AllBusVolts()).view(complex)))
        nodes = (name.rsplit(".", 1) for name in circuit.AllNodeNames())
        return {(bus, int(node)): phasor for (bus, node), phasor in zip(nodes, phasors)}


def with_circuit(master, load_scale, work):
    """What `work` makes of the file's `Circuit`, in a sandbox."""
    import opendssdirect  # noqa: F401 (no library can be loaded there)

    def run(folder):
        try:
            return work(Circuit(master, load_scale, folder))
        except UnicodeDecodeError as error:
            text = error.object[max(error.start - 60, 0) : error.end + 60].decode(errors="replace")
            raise InputError(str(master), None, f"`{text}` is not UTF-8. Save the circuit's files as UTF-8") from None

    return confined(run)


def solved_circuit(master, load_scale):
    """The engine of a `Circuit`."""
    return Circuit(master, load_scale).engine


def is_switched_off(engine):
    """Whether `open` has disconnected the active load or device."""
    element = engine.CktElement
    are_open = [element.IsOpen(1, phase + 1) for phase in range(element.NumPhases())]
    if element.IsOpen(1, 0) and not all(are_open):
        raise UnsupportedElement(f"{element.Name()} has only some of its conductors open")
    return all(are_open)


def quoted(text):
    """A name as one word of a command, which OpenDSS would otherwise cut at a space, a comma or `=`.

    One that has every closing mark cannot have been quoted in the file either, and so needs none.
    """
    return next((f"{opening}{text}{closing}" for opening, closing in ('""', "''", "()", "[]", "{}") if closing not in text), text)


def rating_kva(engine, kind):
    """That of the active device. OpenDSS makes up a generator's from its kW, which may be negative, or 0 beside some kvar."""
    kva = abs(number(engine, "kVA")) or (np.hypot(number(engine, "kW"), number(engine, "kvar")) if kind == "generator" else 0)
    if kva > MOST_KVA:
        raise UnsupportedElement(f"{engine.CktElement.Name()} has {kva:g} kVA, but a device can have at most {MOST_KVA:g}")
    return float(kva)


def number(engine, key):
    """A property of the active element."""
    return float(engine.Properties.Value(key))


def is_given(engine, key):
    """Whether the file has set this property of the active element."""
    return key in given(engine)


def given(engine):
    """Those properties, in the order in which they were last set."""
    return [key.lower() for key in json.loads(engine.Element.ToJSON())]


def conductors(engine):
    """The bus and node of each conductor of the active element. Node 0 is the ground."""
    element = engine.CktElement
    buses = np.repeat([name.split(".")[0].lower() for name in element.BusNames()], element.NumConductors())
    return list(zip(buses.tolist(), element.NodeOrder()))


def consumption(engine):
    """The kW and kvar that the active load or device draws."""
    return np.array(engine.CktElement.Powers()).view(complex).sum()


def some(names):
    """For a note: `a`, or `a and 7 more`."""
    first, *rest = names
    return f"{first} and {len(rest)} more" if rest else first
