"""Compares Feederwide with distopf on an unbalanced OpenDSS circuit. Run it with the Python that ./peers installs.

Both minimise the losses at the peak by the reactive power of single-phase inverters, once with voltage limits too wide to matter
and once with a tight lower limit. Each imports the same OpenDSS file with its own importer. In that file the loads have
constant power, and the regulators stay where they settle without inverters. OpenDSS judges every answer.
"""

import argparse
import subprocess
import tempfile
import time
import warnings
from pathlib import Path

import distopf
import numpy as np
import pandas as pd
from distopf.spatial_decomposition.enapp import solve_enapp

from importer import opendss

LOSS_PRICE = 1000.0  # high enough that the 1% promise is 1% of the losses themselves
BOUNDARY_TOLERANCE = 1e-4
V_MAX = 1.1


def write_circuit(master):
    """Adds an inverter of half the load's kW at each bus of one phase that has a load. Returns their ratings and phases by bus."""
    engine, inverters = opendss.solved_circuit(ARGS.master, 1), {}
    lines = [f'redirect "{ARGS.master.resolve()}"', "set controlmode=off", "batchedit load..* model=1 vlowpu=0 vminpu=0 vmaxpu=10"]
    for control in engine.RegControls:
        engine.Transformers.Name(control.Transformer())
        engine.Transformers.Wdg(control.TapWinding())
        lines.append(f"edit transformer.{control.Transformer()} wdg={control.TapWinding()} tap={engine.Transformers.Tap()}")
    for load in engine.Loads:
        bus, node = opendss.conductors(engine)[0]
        engine.Circuit.SetActiveBus(bus)
        if engine.Bus.NumNodes() == 1 and bus not in inverters:
            inverters[bus] = load.kW() / 2, "abc"[node - 1]
            lines.append(f"new generator.at_{bus} phases=1 bus1={bus}.{node} kV={engine.Bus.kVBase()} kW=0 kvar=0 kVA={load.kW() / 2} vminpu=0 vmaxpu=10")
    master.write_text("\n".join([*lines, "solve", ""]))
    return inverters


def judge(master, kvar_by_bus):
    engine = opendss.solved_circuit(master, 1)
    engine.Text.Commands([f"edit generator.at_{bus} kW=0 kvar={kvar}" for bus, kvar in kvar_by_bus.items()])
    engine.Solution.Solve()
    return dict(loss_kw=engine.Circuit.Losses()[0] / 1000, lowest_v_pu=min(engine.Circuit.AllBusMagPu()))


def feederwide(*arguments):
    return subprocess.run([ARGS.feederwide, *map(str, arguments)], capture_output=True, text=True, check=True).stdout


def ours(master, case, v_min):
    opendss.import_circuit(master, case, load_scale=1, v_min_pu=v_min, v_max_pu=V_MAX, ratings=False)
    devices = pd.read_csv(case / "devices.csv").assign(cost_p=0, cost_pp=0, cost_qq=0)
    devices.to_csv(case / "devices.csv", index=False)
    pd.DataFrame({"session": [1], "energy_price": 0, "loss_price": LOSS_PRICE}).to_csv(case / "sessions.csv", index=False)

    def judge_file(path):
        setpoints = pd.read_csv(path).drop_duplicates("device")
        return judge(master, dict(zip(devices.name[setpoints.device].str.split(".at_").str[1], setpoints.q_kvar)))

    for links in ("lan", "field"):
        table = feederwide("sim", case, "--out", case / links, "--links", links, "--threads", 1)
        row = dict(zip(*(line.split(maxsplit=14) for line in table.splitlines()[:2])))
        if row["outcome"] == "applied":
            yield dict(method=f"feederwide sim, {links}", seconds=float(row["applied_s"]), **judge_file(case / links / "setpoints.csv"))
        else:
            yield dict(method=f"feederwide sim, {links}", note=row["reason"])


def theirs(master, inverters, v_min, cuts):
    """With `cuts`, ENApp solves a chain of areas that start at those buses."""
    case = distopf.create_case(master)
    buses = case.bus_data.assign(v_min=v_min, v_max=V_MAX, cvr_p=0.0, cvr_q=0.0, load_shape="flat")
    generators = case.gen_data.assign(control_variable="Q", gen_shape="flat", name=case.gen_data.id.map(buses.set_index("id").name))
    case = distopf.Case(case.branch_data, buses, generators, case.cap_data, case.reg_data, schedules=pd.DataFrame({"time": [0], "flat": 1.0}))
    heads = [buses.name[buses.bus_type == "SWING"].item(), *cuts]
    names = [f"area{index}" for index in range(len(heads))]
    areas = {name: {"up_areas": names[:index][-1:], "down_areas": names[index + 1:][:1], "up_buses": [heads[index]]}
             for index, name in enumerate(names)}
    row, started = dict(method=f"distopf ENApp, {len(areas)} areas" if cuts else "distopf central"), time.perf_counter()
    try:
        if cuts:
            result = solve_enapp(case, areas, "loss", BOUNDARY_TOLERANCE, wrapper="matrix_bess")
            parts, row["rounds"] = result.area_results.values(), result.nit + 1
        else:
            parts = [case.run_opf("loss", wrapper="matrix_bess")]
    except Exception as error:  # an area that is infeasible on its own surfaces as one of several errors
        return row | dict(seconds=time.perf_counter() - started, note=f"{type(error).__name__}: {error}"[:90])
    row["seconds"] = time.perf_counter() - started
    q = pd.concat(part.reactive_power_generation for part in parts).astype({"name": str}).set_index("name")
    return row | judge(master, {bus: 1000 * q.at[bus, phase] for bus, (_, phase) in inverters.items()})


def compare(master, inverters, v_min):
    rows = [*ours(master, master.parent / f"case-{v_min}", v_min), *(theirs(master, inverters, v_min, cuts) for cuts in ([], ARGS.cuts))]
    table = pd.DataFrame(rows, columns=["method", "rounds", "seconds", "loss_kw", "lowest_v_pu", "note"])
    print(f"\nLower voltage limit {v_min:.4f} pu:\n{table.round(4).fillna('-').to_string(index=False)}", flush=True)
    return table.lowest_v_pu[0]


def main():
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as scratch:
        master = Path(scratch) / "master.dss"
        inverters = write_circuit(master)
        print(f"{len(inverters)} inverters. With them idle: {judge(master, {})}")
        unlimited_v = compare(master, inverters, 0.8)
        highest_v = judge(master, {bus: kva for bus, (kva, _) in inverters.items()})["lowest_v_pu"]
        compare(master, inverters, np.mean([unlimited_v, highest_v]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("feederwide")
    parser.add_argument("master", type=Path)
    parser.add_argument("--cuts", nargs="+", default=["52", "67"], help="buses along one path from the source; the default suits the IEEE 123")
    ARGS = parser.parse_args()
    main()
