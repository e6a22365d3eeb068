"""Puts a session's loads and setpoints back into OpenDSS, as a check that does not rest on the case's network."""

import csv
from collections import defaultdict
from pathlib import Path

import numpy as np

from .opendss import DEVICES, enabled_elements, solved_circuit

LEGS = {"123": ["1", "2", "3"], "1231": ["12", "23", "13"]}


class OpenDssPlant:
    """The circuit of the file `master`, with the customers of a `case` that was made from it at this `load_scale`."""

    def __init__(self, master: str | Path, case: str | Path, *, load_scale: float = 1.0) -> None:
        self.master, self.case, self.load_scale = master, Path(case), load_scale
        self.buses = {row["bus"]: row for row in read(self.case / "buses.csv") if row["parent"]}
        self.devices = {row["device"]: row for row in read(self.case / "devices.csv")}

    def excesses(self, session: int, record: str | Path | None = None, *, controls: bool = False) -> dict[str, float]:
        """How far each node's voltage is outside its limits, per unit. It is negative where there is room.

        The devices follow the setpoints in the folder `record`, or without one inject what they prefer. Regulators and
        capacitors stay as the case has them, unless `controls` lets OpenDSS's own controls act.
        """
        engine = solved_circuit(self.master, self.load_scale)
        customers = [name for kind, name in enabled_elements(engine) if kind == "load" or kind in DEVICES]
        commands = [f"disable {name}" for name in customers]
        for (bus, leg), power in self.consumption(session, record).items():
            name = self.buses[bus]["name"]
            engine.Circuit.SetActiveBus(name)
            commands.append(
                f"new load.feederwide_{bus}_{leg} phases=1 bus1={name}.{'.'.join(leg)} kV={engine.Bus.kVBase() * len(leg)} "
                f"kW={power.real} kvar={power.imag} model=1 vlowpu=0 vminpu=0 vmaxpu=10"
            )
        engine.Text.Commands(commands + [f"set loadmult=1 tolerance=1e-9 controlmode={'static' if controls else 'off'}"])
        engine.Solution.Solve()
        if not engine.Solution.Converged():
            raise ArithmeticError("OpenDSS found no power flow")
        bands = {row["name"]: (float(row["v_min_pu"]), float(row["v_max_pu"])) for row in self.buses.values()}
        nodes = zip(engine.Circuit.AllNodeNames(), engine.Circuit.AllBusMagPu())
        return {node: float(np.max(np.subtract(bands[bus], v) * [1, -1])) for node, v in nodes if (bus := node.split(".")[0]) in bands}

    def consumption(self, session, record):
        """The net kW and kvar on each leg of each bus."""
        of_session = lambda path: [row for row in read(path) if row["session"] == str(session)]
        power = lambda row: complex(float(row["p_kw"]), float(row["q_kvar"] or 0))
        told = record and {row["device"]: power(row) for row in of_session(Path(record) / "setpoints.csv")}
        net = defaultdict(complex)
        for row in of_session(self.case / "forecast.csv"):
            if row.get("tap_pu") or row.get("capacitor_kvar"):
                raise ValueError(f"bus {row['bus']} has a tap_pu or capacitor_kvar, which cannot be put back into OpenDSS")
            if device := self.devices.get(row["device"]):
                if record and row["device"] not in told:
                    raise ValueError(f"the record has no setpoint for device {row['device']} in session {session}")
                preferred = float(row["p_kw"]) * complex(1, float(device["q_per_p"] or 0))
                connection, consumed = device["connection"], -(told[row["device"]] if record else preferred)
            else:
                connection, consumed = row["connection"], power(row)
            for leg in (legs := LEGS.get(connection, [connection])):
                net[row["bus"], leg] += consumed / len(legs)
        return net


def read(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))
