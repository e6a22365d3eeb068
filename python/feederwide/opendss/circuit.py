"""Bringing a circuit into the state that a case describes, and asking the engine about it."""

import json
import os
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from .._errors import InputError, UnsupportedElement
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
        except DSSException as error:
            raise InputError(str(master), None, f"OpenDSS cannot run it: {explained(error)}") from None
        self.switched_off = [name for _, name in self.each(*CUSTOMER_CLASSES) if is_switched_off(engine)]
        engine.Text.Commands([f"disable {name}" for name in self.switched_off])
        self._set_mode("snapshot maxiterations=500 maxcontroliter=200")
        self.own_models = [f"set loadmodel={'admittance' if engine.Solution.LoadModel() == 2 else 'powerflow'}"]
        for _, name in self.each("load"):
            self.own_models.append(f"edit {name} " + " ".join(f"{key}={engine.Properties.Value(key)}" for key in LOAD_MODEL))
            if load_scale != 1:  # not by `loadmult`, which is the file's, and which a load may be exempt from
                engine.Text.Command(f"edit {name} kW={load_scale * number(engine, 'kW') or 1e-12} kvar={load_scale * number(engine, 'kvar')}")
        engine.Text.Command("init")
        if self.solve():
            engine.Text.Command("set controlmode=off")
        engine.Text.Commands([f"batchedit load..* {CONSTANT_POWER} vlowpu=0.001", "set loadmodel=powerflow", "init"])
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
        command = lambda name, at: f"{'open' if element.IsOpen(1, at) else 'close'} {name} 1 {at}"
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

    return confined(lambda folder: work(Circuit(master, load_scale, folder)))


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


def number(engine, key):
    """A property of the active element."""
    return float(engine.Properties.Value(key))


def is_given(engine, key):
    """Whether the file has set this property of the active element."""
    return key in map(str.lower, json.loads(engine.Element.ToJSON()))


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
