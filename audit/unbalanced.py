"""The AC power flow of an unbalanced case, a local optimum of it, and doctored records that only this physics can notice.

All phasors of the tree form one vector. A *leg* is a phasor, or two with a load or a device between them. With `u = B V` for the legs:

    (1 - N) V = the source's phasors - Z I          (1 - N)ᵀ I = Y V + Bᵀ conj(s / u)
"""

from itertools import pairwise

import numpy as np
from scipy import sparse
from scipy.sparse import diags_array
from scipy.sparse.linalg import splu

import forgeries
from conic import Model
from network import TOLERANCES, Network, Problem, column

GROUND = None


def matrix(row, name, rows, columns=None):
    shape = rows, columns or rows
    return np.array(row[name].split(), float).reshape(shape) if row.get(name) else np.zeros(shape)


def gather(entries, shape):
    """A sparse matrix of `(row, column, value)`."""
    rows, columns, values = zip(*entries)
    return sparse.csr_array((values, (rows, columns)), shape)


def factorise(ratios):
    return splu(sparse.csc_array(sparse.eye_array(ratios.shape[0]) - ratios, dtype=complex), permc_spec="NATURAL")


class Unbalanced(Network):
    """Its limits are hard ones, and it has no steppers."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        phasors = [(bus, phase) for bus, row in zip(self.buses, self.rows) for phase in row["phases"]]
        self.phasor = {key: index for index, key in enumerate(phasors)}
        self.owner = np.array([self.index[bus] for bus, _ in phasors])
        self.N = gather((entry for row in self.rows[1:] for entry in self._ratios(row)), (len(phasors),) * 2)
        self.Z, self.Y = (self._blocks(real) + 1j * self._blocks(imaginary) for real, imaginary in (("r_pu", "x_pu"), ("g_pu", "b_pu")))
        self.is_tapped_here = np.array([row.get("tap_side") == "secondary" for row in self.rows])[self.owner]
        self.source = np.zeros(len(phasors), complex)
        self.source[self.owner == 0] = self.v_min[0] * np.exp(1j * np.radians(np.array(self.rows[0]["angle_deg"].split(), float)))
        self.no_load = factorise(self.N).solve(self.source)
        self.least_no_load = np.minimum.reduceat(abs(self.no_load), np.flatnonzero(np.diff(self.owner, prepend=-1)))

    def _blocks(self, name):
        blocks = sparse.block_diag([matrix(row, name, len(row["phases"])) for row in self.rows], format="csr")
        return sparse.csr_array(blocks)

    def _ratios(self, row):
        bus, parent = int(row["bus"]), int(row["parent"])
        own, above = row["phases"], self.rows[self.index[parent]]["phases"]
        ratios = matrix(row, "ratio", len(own), len(above)) if row["ratio"] else np.equal.outer(list(own), list(above)) * 1.0
        return ((self.phasor[bus, own[j]], self.phasor[parent, above[i]], ratio) for (j, i), ratio in np.ndenumerate(ratios) if ratio)

    def problem(self, forecast, left_out=(), _tap=1):
        return UnbalancedProblem(self, forecast, left_out)


class UnbalancedProblem(Problem):
    def __init__(self, network, forecast, left_out):
        super().__init__(network, forecast, left_out)
        count = len(network.phasor)
        self.legs = {(phasor, GROUND): phasor for phasor in range(count)}
        loaded, sited = self._shares(self.loads), self._shares(network.device_rows)
        self.loaded, self.sited = gather(loaded, (len(self.legs), len(self.loads))), gather(sited, (len(self.legs), len(network.devices)))
        ends = ((leg, phasor, sign) for pair, leg in self.legs.items() for phasor, sign in zip(pair, (1, -1)) if phasor is not GROUND)
        self.B = gather(ends, (len(self.legs), count))
        self.owner = network.owner[[phasor for phasor, _ in self.legs]]
        no_load = abs(self.B @ network.no_load) / network.least_no_load[self.owner]
        is_to_ground = np.arange(len(self.legs)) < count
        self.nominal = np.where(is_to_ground, np.where(no_load > 1.5, 3**0.5, 1), np.where(no_load > 1.87, 2, 3**0.5))

        self.v_max, self.v_min, self.i_max = network.v_max[self.owner], network.v_min[self.owner], network.i_max[network.owner]

        terms = self.loaded.tocoo()
        self.term_legs, self.term_sums = terms.row, gather(zip(terms.row, range(terms.nnz), terms.data), (len(self.legs), terms.nnz))
        self.terms = [
            (unit * column(self.loads, power)[terms.col] / 1e3, column(self.loads, exponent)[terms.col])
            for unit, power, exponent in ((1, "p_kw", "p_exponent"), (1j, "q_kvar", "q_exponent"))
        ]
        taps = np.ones(count)
        for row in (row for row in self.loads if row.get("tap_pu")):
            taps[network.phasor[row["bus"], row["connection"]]] *= row["tap_pu"]
        turns = diags_array(np.where(network.is_tapped_here, taps, 1))
        capacitors = self.loaded @ column(self.loads, "capacitor_kvar") / 1e3 / self.nominal**2
        self.N, self.Z = diags_array(taps) @ network.N, turns @ network.Z @ turns
        self.Y = network.Y + 1j * self.B.T @ diags_array(capacitors) @ self.B

    def _shares(self, rows):
        """`(leg, row, share)` for the connections of these rows."""
        entries = []
        for number, row in enumerate(rows):
            connection = row["connection"]
            phasors = [self.net.phasor[int(row["bus"]), phase] for phase in connection if phase != "0"]
            pairs = [tuple(sorted(pair)) for pair in pairwise(phasors)] if len(connection) in (2, 4) else [(one, GROUND) for one in phasors]
            entries += [(self.legs.setdefault(pair, len(self.legs)), number, 1 / len(pairs)) for pair in pairs]
        return entries

    def consumption(self, u):
        """By leg, what the loads consume, and `|u|` times its derivative in `|u|`."""
        v = (abs(u) / self.nominal)[self.term_legs]
        terms = [(power * v**exponent, exponent) for power, exponent in self.terms]
        return self.term_sums @ sum(term for term, _ in terms), self.term_sums @ sum(term * exponent for term, exponent in terms)

    def power_flow(self, p, q):
        """Returns `V` and `I` by backward and forward sweeps, or None if they do not settle."""
        walk, V = factorise(self.N), self.net.no_load
        for _ in range(500):
            u = self.B @ V
            I = walk.solve(self.Y @ V + self.B.T @ np.conj((self.consumption(u)[0] - self.sited @ (p + 1j * q)) / u), trans="T")
            V, before = walk.solve(self.net.source - self.Z @ I), V
            if not abs(V - before).max() < 10:
                return None
            if abs(V - before).max() < 1e-11:
                return V, I
        return None

    def magnitudes(self, V, I):
        return abs(self.B @ V) / self.nominal, abs(I)

    def limits(self):
        return self.v_max, self.v_min, self.i_max

    def set_limits(self, *values):
        self.v_max, self.v_min, self.i_max = values

    def judge(self, p, q, declared=None):
        net, flow = self.net, self.power_flow(p, q)
        if flow is None:
            return self.collapse()
        V, I = flow
        v = abs(self.B @ V) / self.nominal
        more = {limit: tolerance * np.array([(declared or {}).get((bus, limit), 0) for bus in net.buses]) for limit, tolerance in TOLERANCES.items()}
        v_max, v_min = self.v_max + more["v_max"][self.owner], self.v_min - more["v_min"][self.owner]
        outside = np.maximum(v - v_max, v_min - v)[self.owner > 0] / TOLERANCES["v_max"]
        overload = (abs(I) / self.i_max - 1 - more["i_max"][net.owner]) / TOLERANCES["i_max"]
        losses = (self.energy_price + self.loss_price) * np.vdot(I, self.Z @ I) + self.energy_price * np.vdot(V, self.Y @ V)
        return self.verdict(self.cost_but_for_losses(p, q) + losses.real, outside, overload, p, q, self.sited.T @ v)

    def optimum(self):
        """By a sequence of convex problems. Its setpoints keep the limits, so the true optimum costs no more than they do."""
        V, p, q = self.net.no_load, 0 * self.p_ref, 0 * self.p_ref
        for _ in range(12):
            before, best = V, self._convex_optimum(self.B @ V, self.sited @ (p + 1j * q))
            if best is None:
                return None
            V, p, q = best
            verdict = self.judge(p, q)
            if abs(V - before).max() < 0.002 and max(verdict.excess.values()) < 0.01:
                return verdict.cost, p, q
        return None

    def _convex_optimum(self, u0, injected):
        """`V`, `p` and `q`, with each leg's current and magnitude replaced by their tangents at these voltages and injections."""
        net, model, (s0, growth) = self.net, Model(), self.consumption(u0)
        drawn = abs(self.B.T) @ (abs(s0) + self.sited @ net.s_max) + abs(self.Y) @ abs(net.no_load)
        size = np.maximum(factorise(abs(self.N)).solve(drawn.astype(complex), trans="T").real, 1e-9)
        ones = np.ones_like(size)
        real_V, imaginary_V, real_I, imaginary_I, p, q = model.variables(ones, ones, size, size, net.s_max, net.s_max)
        V, I = real_V + 1j * imaginary_V, real_I + 1j * imaginary_I
        u = self.B @ V
        magnitude = (diags_array(np.conj(u0) / abs(u0)) @ u).real

        # The conjugate of a leg's current, s / u, is `slope + offset`.
        at_u0 = (s0 - injected) / u0
        slope = diags_array(growth / abs(u0) / u0) @ magnitude - diags_array(1 / u0) @ self.sited @ (p + 1j * q) - diags_array(at_u0 / u0) @ u
        offset = 2 * at_u0 - (growth - injected) / u0
        currents = diags_array(1 / size) @ (I - self.N.T @ I - self.Y @ V - self.B.T @ slope.conj())
        for quantity, values in ((V - self.N @ V + self.Z @ I, net.source), (currents, self.B.T @ offset.conj() / size)):
            model.equal(quantity.real, values.real)
            model.equal(quantity.imag, values.imag)

        fed, rated = np.flatnonzero(self.owner > 0), np.flatnonzero(np.isfinite(self.i_max))
        model.at_most(magnitude[fed], (self.nominal * self.v_max)[fed])
        model.at_most(-magnitude[fed], -(self.nominal * self.v_min)[fed])
        loading = (diags_array(1 / self.i_max) @ I)[rated]
        model.cones(1, 0 * loading.real, loading.real, loading.imag)
        square, linear = self.model_devices(model, p, q)
        losses = ((self.energy_price + self.loss_price) * I.conj().T @ self.Z @ I + self.energy_price * V.conj().T @ self.Y @ V).real
        best = model.minimise(square + losses + losses.T, linear, regularisation=1e-7)
        return None if best is None else (V @ best, p @ best, q @ best)


def raise_one_tap(record):
    """The setpoints stay as they are, while one phase of each line from the source is 3% higher than was forecast."""
    net = record.network
    for bus in net.neighbours[net.buses[0]]:
        row = dict(bus=bus, p_kw=0, q_kvar=0, connection=net.rows[net.index[bus]]["phases"][-1], tap_pu=1.03)
        record.issues[forgeries.last(record)]["forecast"]["rows"].append(row)


FORGERIES = dict(limits_hold=raise_one_tap, cost_is_near_optimal=forgeries.cost_is_near_optimal)
