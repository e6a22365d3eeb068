"""Gives a session's setpoints to a circuit's own devices, as a check that does not rest on how the circuit was imported."""

from collections import defaultdict
from pathlib import Path

import numpy as np

from .._tables import read_rows as read
from .circuit import CONSTANT_POWER, CUSTOMER_CLASSES, DEVICE_CLASSES, DEVICE_CONTROLS, consumption, number, quoted, with_circuit
from .loads import LEGS, across, nominal
from .steppers import move

RELEASED = "__released"
FLAT_SHAPE = "new loadshape.feederwide npts=1 interval=1 mult=[1]"
UNSHAPED = "daily=feederwide yearly=feederwide duty=feederwide"


class OpenDssPlant:
    """The circuit of the file `master` at this `load_scale`, and the folder of a `case` that was made from it.

    The circuit keeps its own loads, with their models, and its own devices, with their limits. It stands for session 1.
    In another session, its loads and its sun change by as much as the forecast does. If session 1 has been edited since
    the import, give the folder of the case as it was `imported`, and changes count from that. For a case made with
    `shapes`, the circuit follows its own loadshapes to each session's hour, and so stands for every session as it was imported.
    """

    def __init__(self, master: str | Path, case: str | Path, *, load_scale: float = 1.0, imported: str | Path | None = None) -> None:
        self.master, self.case, self.imported = (Path(path).absolute() for path in (master, case, imported or case))
        self.load_scale = load_scale
        self.buses = {row["bus"]: row for row in read(self.case / "buses.csv") if row["parent"]}
        self.devices = {row["device"]: row for row in read(self.case / "devices.csv")}

    # `controls`, here and below, gains a view of regulators that are left to themselves: on the IEEE 8500 at noon they put 1,639
    # to 2,496 nodes outside their limits, against 0. Off since the proof is for positions that are held. Turn it on to see what
    # leaving their controls on would do. See journal/regulators.md.
    def excesses(self, session: int, record: str | Path | None = None, *, controls: bool = False) -> dict[str, float]:
        """How far each voltage is outside its limits, per unit. It is negative where there is room.

        The keys are nodes, such as `a.1`, unless their bus is ungrounded, and pairs such as `a.1.2` that have a load or device
        between them. The devices are told the setpoints in the folder `record`, or else do as without control. Regulators
        and capacitors stay as the record or else the case has them, unless `controls` lets OpenDSS's own controls act.
        """
        return self._read(self._excesses, session, record, controls)

    def _excesses(self, circuit):
        rows = {(row["name"], int(node)): row for row in self.buses.values() for node in row["phases"]}
        places = [node for node, row in rows.items() if not row.get("ungrounded_by")]
        places += [(bus, *leg) for bus, legs in (circuit.legs() for _ in circuit.each(*CUSTOMER_CLASSES)) for leg in legs]
        voltages, found = circuit.voltages(), {}
        for bus, *nodes in (place for place in places if place[:2] in rows):
            row = rows[bus, nodes[0]]
            v = abs(across(voltages, bus, nodes)) / nominal(voltages, bus, nodes, not row.get("ungrounded_by"))
            found[".".join(map(str, [bus, *nodes]))] = float(max(float(row["v_min_pu"]) - v, v - float(row["v_max_pu"])))
        return found

    def loadings(self, session: int, record: str | Path | None = None, *, controls: bool = False) -> dict[str, float]:
        """The greatest current at the first terminal of each line and transformer, as a share of its normal rating."""
        return self._read(read_loadings, session, record, controls)

    def injections(self, session: int, record: str | Path | None = None, *, controls: bool = False) -> dict[str, complex]:
        """The kW and kvar that each device really injects. They differ from a setpoint that it cannot follow."""
        return self._read(read_injections, session, record, controls)

    def _read(self, reader, session, record, controls):
        return with_circuit(self.master, self.load_scale, lambda circuit: reader(self._solved(circuit, session, record, controls)))

    def _solved(self, circuit, session, record, controls):
        voltages = circuit.voltages()
        circuit.restore_load_models()
        if not of_session(self.case / "sessions.csv", session):
            raise ValueError(f"the case has no session {session}")
        if of_session(self.imported / "sessions.csv", 1)[0].get("profiles"):
            raise ValueError("the circuit does not know the case's profiles; give the folder of the same import without them as `imported`")
        release_devices(circuit)
        timed = [row for row in of_session(self.imported / "sessions.csv", session) if row.get("shapes")]
        if timed:
            circuit.use_shapes(timed[0]["shapes"])
            circuit.engine.Solution.DblHour(float(timed[0]["hour"]))
        elif of_session(self.imported / "sessions.csv", 1)[0].get("shapes"):
            raise ValueError(f"session {session} was not imported from the circuit's loadshapes")
        now, first = of_session(self.case / "forecast.csv", session), of_session(self.imported / "forecast.csv", session if timed else 1)
        commands = self._tell_devices(circuit, session, record, now, first) + self._change_loads(circuit, voltages, now, first)
        if record and Path(record, "positions.csv").exists():
            steppers = {row["device"]: row for row in read(self.case / "steppers.csv")}
            for row in (row for row in of_session(Path(record, "positions.csv"), session) if not row["time_s"]):
                move(circuit.engine, steppers[row["device"]], int(row["position"]))
        circuit.engine.Text.Commands(commands + [f"set controlmode={'static' if controls else 'off'}"])
        if not (circuit.has_settled and circuit.solve()):
            raise ArithmeticError("OpenDSS found no power flow")
        return circuit

    def _tell_devices(self, circuit, session, record, now, first):
        """Devices that the case does not know keep doing what the file says."""
        told = record and {row["device"]: power(row) for row in of_session(Path(record) / "setpoints.csv", session)}
        first_kw = {row["device"]: float(row["p_max_kw"]) for row in first if row["device"]}
        own, commands = {name.lower().removesuffix(RELEASED): name.lower() for _, name in circuit.each(*DEVICE_CLASSES)}, [FLAT_SHAPE]
        for row in (row for row in now if row["device"]):
            device = self.devices[row["device"]]
            name = device.get("name", "").lower()
            if name not in own and name not in map(str.lower, circuit.switched_off):
                raise ValueError(f"device {row['device']} is not an element of the circuit; add it there, and import again")
            if record and row["device"] not in told:
                raise ValueError(f"the record has no setpoint for device {row['device']} in session {session}")
            setpoint = told[row["device"]] if record else without_control(row, device)
            if name in own:
                commands.append(tell(circuit.engine, own[name], setpoint, has_more_sun=float(row["p_max_kw"]) > first_kw.get(row["device"], np.inf)))
        return commands

    def _change_loads(self, circuit, voltages, now, first):
        """Each change is a further load, with its row's exponents. It is `fixed`, so the file's multipliers do not apply to it."""
        engine, changes, commands = circuit.engine, defaultdict(complex), []
        for sign, row in [(1, row) for row in now] + [(-1, row) for row in first]:
            if row.get("tap_pu") or row.get("capacitor_kvar"):
                raise ValueError(f"bus {row['bus']} has a tap_pu or capacitor_kvar, which cannot be put back into OpenDSS")
            for leg in (shared := [] if row["device"] else LEGS.get(row["connection"], [row["connection"]])):
                changes[row["bus"], leg, float(row.get("p_exponent") or 0), float(row.get("q_exponent") or 0)] += sign * power(row) / len(shared)
        for index, ((at, leg, p_exponent, q_exponent), change) in enumerate(item for item in changes.items() if abs(item[1]) > 1e-9):
            engine.Circuit.SetActiveBus(bus := self.buses[at]["name"])
            kv = engine.Bus.kVBase() * nominal(voltages, bus, list(map(int, leg)), not self.buses[at].get("ungrounded_by"))
            nodes = ".".join([*leg, str(circuit.references.get(bus, 0))][:2])
            commands.append(
                f"new load.feederwide_{index} phases=1 bus1={quoted(f'{bus}.{nodes}')} kV={kv} kW={change.real or 1e-12} kvar={change.imag} "
                f"status=fixed growth=feederwide vlowpu=0.001 {CONSTANT_POWER} model=4 cvrwatts={p_exponent} cvrvars={q_exponent}"
            )
        return ["new growthshape.feederwide npts=1 year=[1] mult=[1]"] + commands


def read_loadings(circuit):
    element = circuit.engine.CktElement
    amps = lambda: abs(np.array(element.Currents()).view(complex)[: element.NumPhases()]).max()
    return {name: float(amps() / (element.NormalAmps() or np.inf)) for _, name in circuit.each("line", "transformer")}


def read_injections(circuit):
    return {name.removesuffix(RELEASED): complex(-consumption(circuit.engine)) for _, name in circuit.each(*DEVICE_CLASSES)}


def release_devices(circuit):
    """Switches off the devices' own controls. A device remembers their last orders, so it is made anew from its properties."""
    engine = circuit.engine
    commands = [f"disable {quoted(name)}" for _, name in circuit.each(*DEVICE_CONTROLS)]
    for _, name in circuit.each("pvsystem", "storage") if commands else []:
        values = {key: engine.Properties.Value(key) for key in engine.CktElement.AllPropertyNames() if key != "Like"}
        commands += [f"disable {quoted(name)}", f"new {quoted(name + RELEASED)} " + " ".join(f"{key}={quoted(value)}" for key, value in values.items() if value)]
    engine.Text.Commands(commands)


def tell(engine, name, setpoint, has_more_sun):
    """The command that gives a device its setpoint. OpenDSS then applies the device's own limits."""
    engine.Circuit.SetActiveElement(name)
    if name.startswith("pvsystem."):
        share = setpoint.real / (number(engine, "Pmpp") or np.inf)
        sun = f"irradiance={2 * share} {UNSHAPED} %CutIn=0 %CutOut=0" * has_more_sun  # ample, whatever the inverter's efficiency
        real = f"{sun} %Pmpp={min(100 * share, number(engine, '%Pmpp'))}"
    elif name.startswith("generator."):
        real = f"status=fixed kVA={number(engine, 'kVA')} kW={setpoint.real or 1e-12}"
    else:
        real = f"dispmode=external kW={setpoint.real}"
    return f"edit {quoted(name)} {CONSTANT_POWER} {real} kvar={setpoint.imag}"


def without_control(row, device):
    p_kw = float(row["p_kw"]) * float(row.get("own_share") or 1)
    return complex(p_kw, power(row).imag or p_kw * float(device["q_per_p"] or 0))


def power(row):
    return complex(float(row["p_kw"]), float(row["q_kvar"] or 0))


def of_session(path, session):
    return [row for row in read(path) if row["session"] == str(session)]
