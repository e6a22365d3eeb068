"""Compares Feederwide with distopf's ENApp. Run it through ./peers.

Both minimise the losses of one generated feeder at the evening peak by the reactive power of its inverters, once
with voltage limits too wide to matter and once with a lower limit that binds. distopf has no current limits on
this path and one generator a bus, so the case has the same. Every answer is judged by one AC power flow.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
import warnings
from pathlib import Path

import distopf
import numpy as np
import pandas as pd
from distopf.spatial_decomposition.enapp import solve_enapp

LOSS_PRICE = 1000.0  # high enough that the 1% promise is 1% of the losses themselves
BOUNDARY_TOLERANCE = 1e-4


class Feeder:
    """A one-session case. Its buses are numbered parents first, and its powers are in MW."""

    def __init__(self, folder):
        buses, devices, forecast = (pd.read_csv(folder / f"{name}.csv") for name in ("buses", "devices", "forecast"))
        position = pd.Series(buses.index, buses.bus)
        self.parent = position.reindex(buses.parent).fillna(0).astype(int).to_numpy()
        self.r, self.x, self.source_v = buses.r_pu.fillna(0).to_numpy(), buses.x_pu.fillna(0).to_numpy(), buses.v_max_pu[0]
        loads = forecast[forecast.device.isna()].set_index("bus").reindex(buses.bus).fillna(0)
        self.load = (loads.p_kw + 1j * loads.q_kvar).to_numpy() / 1000
        # Half of the generated inverters' ratings, so that some run out of reactive power. It is dark: they give no other.
        solar = devices[devices.kind == "solar"].groupby("bus").s_max_kva.sum()
        self.rating = solar.reindex(buses.bus).fillna(0).to_numpy() / 2000
        self.inverters = np.flatnonzero(self.rating)

    def power_flow(self, q):
        """The losses in kW and the lowest voltage, when each bus injects reactive power `q`."""
        impedance, voltage = self.r + 1j * self.x, np.full(len(self.r), complex(self.source_v))
        for _ in range(40):
            current = np.conj((self.load - 1j * q) / voltage)
            for bus in range(len(current) - 1, 0, -1):
                current[self.parent[bus]] += current[bus]
            for bus in range(1, len(current)):
                voltage[bus] = voltage[self.parent[bus]] - impedance[bus] * current[bus]
        return 1000 * self.r @ np.abs(current) ** 2, np.abs(voltage).min()

    def write(self, folder, v_min):
        buses = pd.DataFrame({"bus": range(len(self.r)), "parent": pd.array(self.parent, "Int64"), "r_pu": self.r,
                              "x_pu": self.x, "i_max_pu": None, "v_min_pu": v_min, "v_max_pu": 1.1})
        buses.loc[0, ["parent", "r_pu", "x_pu", "v_min_pu", "v_max_pu"]] = [None] * 3 + [self.source_v] * 2
        devices = pd.DataFrame({"device": self.inverters, "bus": self.inverters, "kind": "solar", "q_per_p": None,
                                "s_max_kva": 1000 * self.rating[self.inverters], "cost_p": 0, "cost_pp": 0, "cost_qq": 0})
        loads = pd.DataFrame({"bus": buses.bus, "p_kw": 1000 * self.load.real, "q_kvar": 1000 * self.load.imag})
        forecast = pd.concat([loads, devices[["device", "bus"]].assign(p_kw=0, p_min_kw=0, p_max_kw=0)]).assign(session=1)
        sessions = pd.DataFrame({"session": [1], "energy_price": 0, "loss_price": LOSS_PRICE})
        for name, table in dict(buses=buses, devices=devices, forecast=forecast, sessions=sessions).items():
            table.to_csv(folder / f"{name}.csv", index=False)

    def for_distopf(self, v_min):
        """The same on one phase. Every bus needs a load shape, or ENApp answers wrongly without an error."""
        def on_phase_a(**columns):
            return {name.replace("X", phase): value if phase == "a" else 0.0
                    for name, value in columns.items() for phase in "abc"}

        ids, common = np.arange(len(self.r)) + 1, dict(phases="a", s_base=1e6, v_ln_base=1000.0)
        buses = pd.DataFrame(dict(
            id=ids, name=ids.astype(str), bus_type=np.where(ids == 1, "SWING", "PQ"), load_shape="flat",
            v_a=self.source_v, v_b=self.source_v, v_c=self.source_v, v_min=v_min, v_max=1.1, cvr_p=0, cvr_q=0,
            **on_phase_a(pl_X=self.load.real, ql_X=self.load.imag), **common))
        mutual = {f"{part}_{pair}": 0.0 for part in "rx" for pair in ("ab", "ac", "bc")}
        branches = pd.DataFrame(dict(
            fb=self.parent + 1, tb=ids, name=ids.astype(str), type="line", status="", z_base=1.0,
            **on_phase_a(r_XX=self.r, x_XX=self.x), **mutual, **common))[1:]
        generators = pd.DataFrame(dict(
            id=ids, name=ids.astype(str), control_variable="Q", gen_shape="flat", phases="a", s_base=1e6,
            **on_phase_a(p_X=0.0, q_X=0.0, s_X_max=self.rating, q_X_max=self.rating, q_X_min=-self.rating)))
        schedules = pd.DataFrame({"time": [0], "flat": 1.0})
        return distopf.Case(branches, buses, generators.iloc[self.inverters], schedules=schedules)

    def areas(self, count):
        """A chain of areas, cut at even steps along the path to the deepest bus."""
        depth = np.zeros(len(self.r), int)
        for bus in range(1, len(depth)):
            depth[bus] = depth[self.parent[bus]] + 1
        path = [int(depth.argmax())]
        while path[0] != 0:
            path.insert(0, self.parent[path[0]])
        names = [f"area{index}" for index in range(count)]
        return {name: {"up_areas": names[:index][-1:], "down_areas": names[index + 1:][:1],
                       "up_buses": [str(path[index * len(path) // count] + 1)]} for index, name in enumerate(names)}

    def judge(self, buses, q_mvar):
        q = np.bincount(np.asarray(buses, int), np.asarray(q_mvar, float), len(self.r))
        return dict(zip(("loss_kw", "lowest_v_pu"), self.power_flow(q)))


def feederwide(*arguments):
    return subprocess.run([ARGS.feederwide, *map(str, arguments)], capture_output=True, text=True, check=True).stdout


def judge_file(feeder, path):
    setpoints = pd.read_csv(path).drop_duplicates("device")
    return feeder.judge(setpoints.device, setpoints.q_kvar / 1000)


def central(feeder, case):
    row, = json.loads(feederwide("solve", case, "--setpoints", case / "optimum.csv", "--format", "json"))
    return dict(method="central relaxation", seconds=row["solve_s"], **judge_file(feeder, case / "optimum.csv"))


def ours(feeder, case, command, links, *options):
    """A cold start. Its time runs from the forecast until the last bus applies, certificate and commit included."""
    out, floor_ms = case / "record", 0 if links == "lan" else 50
    shutil.rmtree(out, ignore_errors=True)
    feederwide(command, case, "--out", out, "--links", links, *options)
    row, = json.loads(feederwide("verify", case, out, "--min-delay-ms", floor_ms, "--format", "json"))["sessions"]
    method = f"feederwide {command}, {links}"
    if row["seconds"] is None:
        return dict(method=method, note=row["reason"])
    hops = round(1000 * row["seconds"] / floor_ms) if floor_ms else None
    return dict(method=method, rounds=hops, seconds=row["seconds"], **judge_file(feeder, out / "setpoints.csv"))


def theirs(feeder, v_min, areas):
    case, started = feeder.for_distopf(v_min), time.perf_counter()
    row = dict(method="distopf central" if areas == 1 else f"distopf ENApp, {areas} areas")
    try:
        if areas == 1:
            result = case.run_opf("loss", wrapper="matrix_bess")
        else:
            solved = solve_enapp(case, feeder.areas(areas), "loss", BOUNDARY_TOLERANCE, wrapper="matrix_bess")
            result, row["rounds"] = solved, solved.nit + 1
    except Exception as error:  # an area that is infeasible on its own surfaces as one of several errors
        return row | dict(seconds=time.perf_counter() - started, note=f"{type(error).__name__}: {error}"[:90])
    row["seconds"] = time.perf_counter() - started
    # Its own merged result drops generators whose ids within their areas collide, so gather them by name.
    q = pd.concat(part.reactive_power_generation for part in ([result] if areas == 1 else result.area_results.values()))
    return row | feeder.judge(q.name.astype(int) - 1, q.a)


def compare(feeder, case, v_min):
    feeder.write(case, v_min)
    rows = [central(feeder, case), ours(feeder, case, "run", "lan", "--processes", 4), ours(feeder, case, "sim", "field")]
    rows += [theirs(feeder, v_min, areas) for areas in (1, *ARGS.areas)]
    table = pd.DataFrame(rows, columns=["method", "rounds", "seconds", "loss_kw", "lowest_v_pu", "note"])
    table.insert(4, "over_optimum_percent", 100 * (table.loss_kw / table.loss_kw[0] - 1))
    print(f"\nLower voltage limit {v_min:.4f} pu:\n{table.round(4).fillna('-').to_string(index=False)}", flush=True)
    return table.lowest_v_pu[0]


def main():
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as scratch:
        case = Path(scratch)
        feederwide("generate", case, "--shape", "feeder", "--buses", ARGS.buses, "--depth", ARGS.depth, "--start", 18.5, "--sessions", 1)
        feeder = Feeder(case)
        unlimited_v = compare(feeder, case, 0.8)
        _, highest_v = feeder.power_flow(feeder.rating)
        compare(feeder, case, (unlimited_v + highest_v) / 2)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("feederwide")
    parser.add_argument("--buses", type=int, default=1200)
    parser.add_argument("--depth", type=int, default=300)
    parser.add_argument("--areas", type=int, nargs="+", default=[3, 10])
    ARGS = parser.parse_args()
    main()
