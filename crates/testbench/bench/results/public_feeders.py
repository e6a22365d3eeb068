"""Public OpenDSS feeders, imported as they are, and given solar until a voltage limit binds.

Each load has noise of its own. Half of them get an inverter on the same nodes, rated in all at 1.5 times their peak.
At noon the loads are at 40% of the file's, under passing clouds. The band is 0.95 to 1.05, widened to hold the feeder without sun, and
lowered if the sun would not break it. In the evening the loads are the file's, and the lower limit is 0.005 pu above their lowest voltage.
A transformer that the loads alone overload gets a rating that holds them.
"""

import warnings
from pathlib import Path

import feederwide
import numpy as np
import pandas as pd
from feederwide.opendss.circuit import Circuit, number

from .measure import simulated

NOON_LOAD, SOLAR_MULTIPLE = 0.4, 1.5
# ckt24 has one loop, and is imported only once that is open.
OPENED = {"master_ckt24.dss": "open Line.05410_115682ug"}


def read_loads(master):
    circuit, rows = Circuit(master, 1), {}
    engine = circuit.engine
    for _, name in circuit.each("load"):
        element = engine.CktElement
        place = f"phases={element.NumPhases()} bus1={element.BusNames()[0]} conn={engine.Properties.Value('conn')} kV={number(engine, 'kV')}"
        rows[name.split(".", 1)[1]] = {"place": place, "kw": number(engine, "kW"), "kvar": number(engine, "kvar"), "volts": element.VoltagesMagAng()[0]}
    return pd.DataFrame.from_dict(rows, "index").query("kw > 0 and volts > 50")


def with_solar(master, loads, out, random, multiple=SOLAR_MULTIPLE):
    """The path of the new circuit, and each inverter's rating. A load of a tenth of the whole stands for other feeders, and gets none."""
    small = loads[loads["kw"] < 0.1 * loads["kw"].sum()]
    kva = small["kw"].sample(frac=0.5, random_state=random)
    kva *= random.lognormal(0, 0.4, len(kva))
    kva = (kva * multiple * small["kw"].sum() / kva.sum()).round(3)
    lines = [f"new pvsystem.{name} {loads.at[name, 'place']} kVA={size} Pmpp={size} irradiance=1e-6" for name, size in kva.items()]
    (out / "Master.dss").write_text("\n".join([f'redirect "{master.resolve()}"', OPENED.get(master.name, ""), *lines, ""]))
    return out / "Master.dss", kva


def profiles(loads, kva, sessions, random):
    noise = random.lognormal(0, 0.1, (sessions, len(loads)))
    place = loads.index.get_indexer(kva.index) / len(loads)
    cloud = sum(np.sin(waves * place - speed * np.arange(sessions)[:, None] + phase) for waves, speed, phase in random.uniform([2, 0.1, 0], [9, 0.6, 6], (4, 3)))
    profiles = {("load", column): pd.DataFrame(noise, columns=loads.index) * loads[column] for column in ["kw", "kvar"]}
    return profiles | {("pvsystem", "kw"): pd.DataFrame(0.95 - 0.65 / (1 + np.exp(3 - 3 * cloud)), columns=kva.index) * kva}


def flows(case, is_sunny):
    told = None if is_sunny else case.devices[["device"]].assign(p_kw=0.0, q_kvar=0.0)
    return [case.power_flow(session, told, case.steppers).query("bus > 0") for session in case.sessions["session"]]


def band(case, is_noon):
    dark, sunny = ([flow["v_pu"] for flow in flows(case, is_sunny)] for is_sunny in (False, True))
    if is_noon:
        lowest, highest = min(0.95, np.min(dark) - 0.005), min(1.05, np.median([v.max() for v in sunny]) - 0.01)
    else:
        lowest, highest = np.min(dark) + 0.005, 1.05
    return {"v_min_pu": round(float(lowest), 4), "v_max_pu": round(float(max(highest, np.max(dark) + 0.002)), 4)}


def with_binding_limits(master, sessions, seed, is_noon):
    """Simulates it, and has OpenDSS judge each commit under the file's own models of its loads."""
    warnings.simplefilter("ignore")
    out, random, loads = Path.cwd(), np.random.default_rng(seed), read_loads(master)
    master, kva = with_solar(master, loads, out, random)
    load_scale = NOON_LOAD if is_noon else 1
    series = {"profiles": profiles(loads, kva * is_noon, sessions, random), "step_min": 5, "sessions": sessions, "energy_price": 50}
    options = {"load_scale": load_scale, "ratings": "transformers", "curves_and_margins": False}
    options |= band(feederwide.from_opendss(master, load_scale=load_scale, ratings="transformers", **series), is_noon)
    feederwide.from_opendss(master, **options).write(out / "snapshot")
    case = feederwide.from_opendss(master, **options, **series)
    needed = 1.05 * case.buses["bus"].map(pd.concat(flows(case, is_sunny=False)).groupby("bus")["i_pu"].max())
    case.buses["i_max_pu"] = np.maximum(case.buses["i_max_pu"], needed)
    case.write(out / "case")

    result = simulated(out / "case", f"--seed {seed}")
    plant = feederwide.OpenDssPlant(master, out / "case", load_scale=load_scale, imported=out / "snapshot")
    applied = [row["session"] for row in result["sessions"] if row["seconds"] is not None]
    return result | {"excesses_pu": [float(max(plant.excesses(session, out / "record").values())) for session in applied]}


def as_shipped(master, sessions, seed):
    """With best effort, no solar, a band of 0.95 to 1.05, and loads that vary by 2%."""
    warnings.simplefilter("ignore")
    random, loads = np.random.default_rng(seed), read_loads(master)
    noise = pd.DataFrame(random.normal(1, 0.014, (sessions, 1)) * random.normal(1, 0.014, (sessions, len(loads))), columns=loads.index)
    varied = {("load", column): noise * loads[column] for column in ["kw", "kvar"]}
    feederwide.from_opendss(master, ratings="transformers", profiles=varied, step_min=5, sessions=sessions, curves_and_margins=False).write("case")
    return simulated(Path("case"), f"--best-effort --seed {seed}")
