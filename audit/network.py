"""A case of one tree, and the problem of one of its sessions, as far as balanced and unbalanced ones are alike.

Everything here, in balanced.py and in unbalanced.py follows docs/study/case-format.md. Powers are in MW.
"""

import csv
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from scipy import sparse

TOLERANCES = dict(v_max=0.001, v_min=0.001, i_max=0.005)
LINE = ("r_pu", "x_pu", "i_max_pu")


def read_rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path, rows):
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list({name: None for row in rows for name in row}), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def column(rows, name, empty=0.0):
    return np.array([float(row[name]) if row.get(name) else empty for row in rows], float)


def add_pinned_devices(case, device_at):
    """Adds a device that is pinned at zero to each of these buses. The problem stays the same."""
    phases = {int(row["bus"]): row.get("phases", "") for row in read_rows(case / "buses.csv")}
    pinned = dict(kind="flex", s_max_kva=0.1, q_per_p=0, cost_p=0, cost_pp=0, cost_qq=0)
    devices, forecast = read_rows(case / "devices.csv"), read_rows(case / "forecast.csv")
    devices += [dict(device=id, bus=bus, connection=phases[bus][:1], **pinned) for bus, id in device_at.items()]
    for session in read_rows(case / "sessions.csv"):
        nothing = dict(session=session["session"], p_kw=0, p_min_kw=0, p_max_kw=0)
        forecast += [dict(device=id, bus=bus, **nothing) for bus, id in device_at.items()]
    write_rows(case / "devices.csv", devices)
    write_rows(case / "forecast.csv", forecast)


def supplied_buses(case, closed):
    """The rows of buses.csv from the source outwards, as they would be with just these switches closed."""
    rows = {row["bus"]: row for row in read_rows(case / "buses.csv")}
    lines = {frozenset((bus, row["parent"])): row for bus, row in rows.items() if row["parent"]}
    for switch in read_rows(case / "switches.csv") if closed is not None else []:
        ends = frozenset((switch["from_bus"], switch["to_bus"]))
        if int(switch["switch"]) in closed:
            lines.setdefault(ends, switch)
        else:
            lines.pop(ends, None)
    near = defaultdict(dict)
    for (one, other), line in lines.items():
        near[one][other] = near[other][one] = {name: line[name] for name in LINE}
    buses = [row for row in rows.values() if not row["parent"]]
    for row in buses:
        buses += [rows[bus] | line | dict(parent=row["bus"]) for bus, line in near[row["bus"]].items() if bus != row["parent"]]
    return buses


class Network:
    """Buses are indexed from the source outwards. Line j feeds bus j, and the source's has no impedance."""

    def __init__(self, case, closed=None, is_best_effort=False):
        self.is_best_effort, self.rows = is_best_effort, supplied_buses(case, closed)
        self.buses = [int(row["bus"]) for row in self.rows]
        self.index = {bus: index for index, bus in enumerate(self.buses)}
        self.parent = np.array([self.index[int(row["parent"] or row["bus"])] for row in self.rows])
        self.i_max, self.v_min, self.v_max = (column(self.rows, f"{name}_pu", np.inf) for name in ("i_max", "v_min", "v_max"))
        self.neighbours = defaultdict(list)
        for row in self.rows[1:]:
            self.neighbours[int(row["bus"])].append(int(row["parent"]))
            self.neighbours[int(row["parent"])].append(int(row["bus"]))
        self._read_devices([row for row in read_rows(case / "devices.csv") if int(row["bus"]) in self.index])

    def _read_devices(self, devices):
        self.device_rows, self.devices = devices, [int(row["device"]) for row in devices]
        at = [self.index[int(row["bus"])] for row in devices]
        self.sited = sparse.csr_array((np.ones(len(at)), (at, range(len(at)))), (len(self.buses), len(at)))
        self.is_solar = np.array([row["kind"] == "solar" for row in devices])
        self.has_curve = np.array([row.get("control") == "curve" for row in devices])
        self.s_max, self.q_per_p = column(devices, "s_max_kva") / 1e3, column(devices, "q_per_p", np.nan)
        self.cap = np.array([float(row.get("fallback_kw") or np.inf) for row in devices]) / 1e3
        self.cost_p, self.cost_pp, self.cost_qq = (column(devices, f"cost_{name}") for name in ("p", "pp", "qq"))

    def wiring(self, bus):
        """What a change of the network can alter at a bus. None without supply."""
        return (self.rows[self.index[bus]]["parent"], set(self.neighbours[bus])) if bus in self.index else None


@dataclass
class Verdict:
    """A cost, the worst excess over each kind of limit as a share of its published tolerance, and each device's voltage."""

    cost: float
    excess: dict
    voltage: np.ndarray


class Problem:
    """One session: a network and the forecast that the client sent. Devices that are `left_out` are fixed at their fallbacks.

    Each kind has `judge(p, q, declared)`, which gives a `Verdict`, and `optimum()`, which gives a cost, `p` and `q`, or None.
    """

    def __init__(self, network, forecast, left_out):
        self.net, self.energy_price, self.loss_price = network, forecast["energy_price"], forecast["loss_price"]
        self.loss_price = max(self.loss_price, min(10, abs(self.energy_price)) - self.energy_price)  # docs/study/case-format.md
        self.loads = [row for row in forecast["rows"] if "device" not in row and row["bus"] in network.index]
        self.total_load = sum(row["p_kw"] for row in self.loads) / 1e3
        ranges = {row["device"]: (row["p_kw"], row["p_min_kw"], row["p_max_kw"]) for row in forecast["rows"] if "device" in row}
        self.p_ref, self.p_min, self.p_max = np.array([ranges[device] for device in network.devices]).T / 1e3
        is_fixed = np.isin(network.devices, left_out)
        rating = network.s_max / np.hypot(np.nan_to_num(network.q_per_p), 1)
        fallback = np.clip(np.minimum(self.p_ref, network.cap), -rating, rating)
        fallback = np.where(network.is_solar, fallback, np.clip(fallback, np.minimum(self.p_min, 0), np.maximum(self.p_max, 0)))
        self.p_min, self.p_max = (np.where(is_fixed, fallback, bound) for bound in (self.p_min, self.p_max))
        self.q_per_p = np.where(is_fixed, np.nan_to_num(network.q_per_p), network.q_per_p)

    def cost_but_for_losses(self, p, q):
        net, moved = self.net, p - self.p_ref
        energy = self.total_load - p.sum() + self.p_ref[net.is_solar].sum()
        return self.energy_price * energy + net.cost_p @ moved + net.cost_pp @ moved**2 + net.cost_qq @ q**2

    def verdict(self, cost, voltage_excess, current_excess, p, q, voltage):
        off_ratio = np.nan_to_num(np.abs(q - self.q_per_p * p))
        device_excess = np.max([p - self.p_max, self.p_min - p, np.hypot(p, q) - self.net.s_max, off_ratio]) / 1e-6
        return Verdict(cost, dict(voltage=voltage_excess.max(initial=0), current=current_excess.max(), device=device_excess), voltage)

    def collapse(self):
        return Verdict(np.inf, {"power flow": np.inf}, np.full(len(self.net.devices), np.nan))

    def gap(self, cost, optimum, is_unproved=False):
        """Only an unproved commit has the floor. The other number allows for the error of the optimum."""
        return (cost - optimum) / max(abs(optimum), (10 if is_unproved else 0.01) * self.total_load)

    def model_devices(self, model, p, q):
        """Keeps these quantities within the devices' ranges. Returns the square and the linear part of `cost_but_for_losses`."""
        net, tied = self.net, np.flatnonzero(~np.isnan(self.q_per_p))
        per_rating = sparse.diags_array(1 / net.s_max)
        model.equal((per_rating @ (q - sparse.diags_array(np.nan_to_num(self.q_per_p)) @ p))[tied], np.zeros(len(tied)))
        model.at_most(per_rating @ p, self.p_max / net.s_max)
        model.at_most(-per_rating @ p, -self.p_min / net.s_max)
        model.cones(1, 0 * p, per_rating @ p, per_rating @ q)
        square = 2 * (p.T @ sparse.diags_array(net.cost_pp) @ p + q.T @ sparse.diags_array(net.cost_qq) @ q)
        return square, p.T @ (net.cost_p - 2 * net.cost_pp * self.p_ref - self.energy_price)
