"""The AC power flow of a balanced case, and the optimum of its relaxation. `v` is a squared voltage and `l` a squared current."""

from copy import copy
from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from conic import Model
from network import TOLERANCES, Network, Problem, column, read_rows

# The columns of limits.csv with their defaults, and how far best effort lets a voltage go.
SOFTNESS = dict(v_margin_pu=0, i_margin_share=0, v_margin_price=300, i_margin_price=1e3, v_excess_price=1e5, i_excess_price=1e4)
MOST_OVERVOLTAGE_PU, LEAST_VOLTAGE_PU = 0.2, 0.5


class Balanced(Network):
    def __init__(self, case, *arguments):
        super().__init__(case, *arguments)
        self.r, self.x, count = column(self.rows, "r_pu"), column(self.rows, "x_pu"), len(self.buses)
        self.up = sparse.csr_array((np.ones(count - 1), (np.arange(1, count), self.parent[1:])), (count, count))
        self._walk = splu(sparse.csc_array(sparse.eye_array(count) - self.up), permc_spec="NATURAL")
        limits = {row["bus"]: row for row in read_rows(case / "limits.csv")} if (case / "limits.csv").exists() else {}
        own = [limits.get(row["bus"], {}) for row in self.rows]
        self.soft = {name: column(own, name, column([limits.get("", {})], name, default)[0]) for name, default in SOFTNESS.items()}

    def problem(self, forecast, left_out=(), tap=1):
        return BalancedProblem(self, forecast, left_out, tap)

    def kinks(self):
        """Where the limits' costs get steeper, by docs/study/soft-limits.md. A source has none."""
        soft, rated, fed = self.soft, np.isfinite(self.i_max), np.arange(len(self.buses)) > 0
        v_margin = np.minimum(soft["v_margin_pu"], 0.4 * (self.v_max - self.v_min))
        i_edge, per_square = self.i_max * (1 - np.minimum(soft["i_margin_share"], 0.4)), 1 / (2 * self.i_max)
        kinks = [
            ("v_max", v_margin > 0, self.v_max - v_margin, soft["v_margin_price"] / 2),
            ("v_min", v_margin > 0, self.v_min + v_margin, soft["v_margin_price"] / 2),
            ("i_max", rated & (soft["i_margin_share"] > 0), i_edge, soft["i_margin_price"] * per_square),
            ("v_max", self.is_best_effort, self.v_max, soft["v_excess_price"] / 2),
            ("v_min", self.is_best_effort, self.v_min, soft["v_excess_price"] / 2),
            ("i_max", rated & self.is_best_effort, self.i_max, soft["i_excess_price"] * per_square),
        ]
        return [Kinks(limit, np.flatnonzero(at), edge[at], slope[at], nth < 3) for nth, (limit, has, edge, slope) in enumerate(kinks) if (at := has & fed).any()]

    def subtree_sums(self, values):
        return self._walk.solve(values, trans="T")

    def path_sums(self, values):
        return self._walk.solve(values)


@dataclass
class Kinks:
    """At these `buses`, each unit of the squared magnitude beyond `edge` costs `slope`."""

    limit: str
    buses: np.ndarray
    edge: np.ndarray
    slope: np.ndarray
    is_margin: bool

    @property
    def sign(self):
        return -1 if self.limit == "v_min" else 1

    def squares(self, v, l):
        return (l if self.limit == "i_max" else v)[self.buses]

    def cost(self, v, l, tolerances):
        moved = tolerances * TOLERANCES[self.limit] * (self.edge if self.limit == "i_max" else self.sign)
        squares = self.squares(v, l)
        return self.slope @ np.where(self.sign * (squares - (self.edge + moved) ** 2) > 0, self.sign * (squares - self.edge**2), 0)


class BalancedProblem(Problem):
    def __init__(self, network, forecast, left_out, tap):
        super().__init__(network, forecast, left_out)
        self.source_v = (tap * network.v_min[0]) ** 2
        self.load_p, self.load_q = np.zeros((2, len(network.buses)))
        for row in self.loads:
            at = network.index[row["bus"]]
            self.load_p[at], self.load_q[at] = row["p_kw"] / 1e3, row["q_kvar"] / 1e3

    def power_flow(self, p, q):
        """Returns `v` and `l` by backward and forward sweeps, or None if they do not settle."""
        net, l = self.net, np.zeros(len(self.load_p))
        for _ in range(500):
            flow_p = net.subtree_sums(self.load_p - net.sited @ p + net.r * l)
            flow_q = net.subtree_sums(self.load_q - net.sited @ q + net.x * l)
            drop = 2 * (net.r * flow_p + net.x * flow_q) - (net.r**2 + net.x**2) * l
            v = self.source_v - net.path_sums(drop)
            if not v.min() > 0:
                return None
            l, before = (flow_p**2 + flow_q**2) / v[net.parent], l
            if np.allclose(l, before, rtol=1e-11, atol=1e-20):
                return v, l
        return None

    def cost(self, p, q, v, l, tolerances):
        """A limit counts as kept to so many tolerances. A margin has none."""
        limits = sum(kinks.cost(v, l, 0 if kinks.is_margin else tolerances) for kinks in self.net.kinks())
        return self.cost_but_for_losses(p, q) + (self.energy_price + self.loss_price) * (self.net.r @ l) + limits

    def magnitudes(self, v, l):
        return np.sqrt(v), np.sqrt(l)

    def limits(self):
        return self.net.v_max, self.net.v_min, self.net.i_max

    def set_limits(self, *values):
        """The margins stay where they are."""
        margins, self.net = [kinks for kinks in self.net.kinks() if kinks.is_margin], copy(self.net)
        self.net.v_max, self.net.v_min, self.net.i_max = values
        excesses = [kinks for kinks in self.net.kinks() if not kinks.is_margin]
        self.net.kinks = lambda: margins + excesses

    def judge(self, p, q, declared=None):
        """`declared` has, by bus and limit, the further tolerances that are allowed."""
        net, flow = self.net, self.power_flow(p, q)
        if flow is None:
            return self.collapse()
        voltage, current = np.sqrt(flow)
        beyond = dict(v_max=voltage - net.v_max, v_min=net.v_min - voltage, i_max=current / net.i_max - 1)
        beyond = {limit: excess / TOLERANCES[limit] for limit, excess in beyond.items()}
        for (bus, limit), tolerances in (declared or {}).items():
            farthest = {"i_max": np.inf, "v_max": MOST_OVERVOLTAGE_PU, "v_min": max(net.v_min[net.index[bus]] - LEAST_VOLTAGE_PU, 0)}
            beyond[limit][net.index[bus]] -= min(tolerances, farthest[limit] / TOLERANCES[limit])
        outside = np.maximum(beyond["v_max"], beyond["v_min"])[1:]
        return self.verdict(self.cost(p, q, *flow, 1), outside, beyond["i_max"], p, q, net.sited.T @ voltage)

    def optimum(self):
        """Returns the least cost of the relaxation and its `p` and `q`, or None if the solver finds no optimum."""
        net, model = self.net, Model()
        size = np.maximum(net.subtree_sums(np.hypot(self.load_p, self.load_q) + net.sited @ net.s_max), 1e-9)
        scales = [size, size, size**2, np.ones_like(size), net.s_max, net.s_max]
        units = [0.01 * kinks.edge**2 for kinks in net.kinks()]
        flow_p, flow_q, l, v, p, q, *overshoots = model.variables(*scales, *units)
        r, x, per_size = sparse.diags_array(net.r), sparse.diags_array(net.x), sparse.diags_array(1 / size)
        source = np.eye(1, len(size))[0] * self.source_v
        sending = sparse.csr_array(net.up + sparse.coo_array(([1.0], ([0], [0])), net.up.shape)) @ v
        rated = np.flatnonzero(np.isfinite(net.i_max) & (not net.is_best_effort))

        model.equal(per_size @ (flow_p - r @ l - net.up.T @ flow_p + net.sited @ p), self.load_p / size)
        model.equal(per_size @ (flow_q - x @ l - net.up.T @ flow_q + net.sited @ q), self.load_q / size)
        model.equal(v - net.up @ v + 2 * (r @ flow_p + x @ flow_q) - (r @ r + x @ x) @ l, source)
        model.at_most(v[1:], (net.v_max[1:] + MOST_OVERVOLTAGE_PU * net.is_best_effort) ** 2)
        model.at_most(-v[1:], -(np.minimum(net.v_min[1:], LEAST_VOLTAGE_PU if net.is_best_effort else np.inf) ** 2))
        model.at_most(sparse.diags_array(net.i_max[rated] ** -2) @ l[rated], np.ones(len(rated)))
        unit_l = per_size @ per_size @ l
        model.cones(0, unit_l + sending, unit_l - sending, 2 * per_size @ flow_p, 2 * per_size @ flow_q)

        square, linear = self.model_devices(model, p, q)
        for kinks, overshoot in zip(net.kinks(), overshoots):
            per_square = sparse.diags_array(kinks.edge**-2)
            model.at_most(per_square @ (kinks.sign * kinks.squares(v, l) - overshoot), np.full(len(kinks.buses), kinks.sign))
            model.at_most(-per_square @ overshoot, np.zeros(len(kinks.buses)))
            linear += overshoot.T @ kinks.slope
        best = model.minimise(square, linear + l.T @ net.r * (self.energy_price + self.loss_price))
        return None if best is None else (self.cost(p @ best, q @ best, v @ best, l @ best, 0), p @ best, q @ best)
