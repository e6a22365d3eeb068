"""How OpenDSS's loads depend on their voltages, as rows of `forecast.csv`.

A load follows its `Model` only between `Vminpu` and `Vmaxpu`, and other laws outside, with a kink or a jump between them. A
case has smooth laws, so each leg gets the one piece that holds where a commit is expected to leave its voltage. `room.py`
narrows the voltage limits by what the other pieces could do.
"""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from .circuit import conductors, number

LEGS = {"120": ["1", "2"], "130": ["1", "3"], "230": ["2", "3"], "123": ["1", "2", "3"], "1231": ["12", "23", "13"]}
IMPEDANCE, ZIP, FIXED_KVAR, FIXED_REACTANCE = 2, 8, 6, 7
# These models jump at `Vminpu` and `Vmaxpu`. The others only have kinks there.
JUMPING = 3, 4, FIXED_KVAR, FIXED_REACTANCE
# A jump holds itself up: loads that take it move their voltages further that way. So one counts even this far outside the band.
JUMP_REACH_PU = 0.03
# Bases that differ by rounding must not put a kink inside the band.
KINK_REACH_PU = -0.001


@dataclass
class LoadModel:
    """The laws of a load. A law maps each exponent of the voltage to a factor on the nominal power."""

    laws: dict[str, tuple[dict, dict]]
    """For each connection, the laws of its real and its reactive power. The connections share the load equally."""
    fixed_kvar: float | None
    """In models 6 and 7, no multiplier or shape applies to the reactive power."""
    is_inside: bool
    """Whether every leg has the law that holds between `Vminpu` and `Vmaxpu`."""
    errors: dict[tuple[int, str], list[float]]
    """Where OpenDSS may follow another piece: for an end of the band, 0 or 1, and a leg, its further shares of the real and reactive power."""
    edges: dict[tuple[int, str], float]
    """For the same, the voltage beyond which it does."""

    def nominal_power(self, power):
        """The kW and kvar that the laws multiply, if OpenDSS's nominal power is this number or array."""
        return np.real(power), np.imag(power) if self.fixed_kvar is None else self.fixed_kvar

    def rows(self, power):
        """The kW and kvar of each connection, `p_exponent` and `q_exponent`."""
        (p, q), rows = self.nominal_power(power), {}
        for connection, (real, reactive) in self.laws.items():
            is_one_row = len(real) == len(reactive) == 1
            for exponents in zip(real, reactive) if is_one_row else ((n, n) for n in sorted(real | reactive)):
                rows[connection, *exponents] = (p * real.get(exponents[0], 0) + 1j * q * reactive.get(exponents[1], 0)) / len(self.laws)
        return rows


def read_load_model(engine, connections, voltages, no_load, band, is_steered):
    """The active load's. If devices can steer the `voltages`, a commit leaves them within the `band`."""
    bus, element = conductors(engine)[0][0], engine.CktElement
    model = IMPEDANCE if engine.Solution.LoadModel() == 2 else int(number(engine, "model"))
    is_wye = element.NumPhases() > 1 and engine.Properties.Value("conn").lower() != "delta"
    rated_kv = number(engine, "kV") / (np.sqrt(3) if is_wye else 1)
    edges = np.array([number(engine, key) for key in ("vlowpu", "vminpu", "vmaxpu")])
    engine.Circuit.SetActiveBus(bus)
    legs = [leg for connection in connections for leg in LEGS.get(connection, [connection])]
    reach = np.array([-1, 1]) * (JUMP_REACH_PU if model in JUMPING else KINK_REACH_PU)
    laws, pieces, errors, beyond = {}, set(), {}, {}
    for leg in legs:
        nodes = list(map(int, leg))
        scale = nominal(no_load, bus, nodes) * engine.Bus.kVBase() / rated_kv
        now = abs(across(voltages, bus, nodes)) / nominal(no_load, bus, nodes)
        piece_at = lambda v: 2 if model == IMPEDANCE else int(np.searchsorted(edges, scale * v))
        laws_on = lambda piece: [{n: factor * scale**n for n, factor in law.items() if factor} for law in laws_of(engine, model, piece, *edges)]
        piece = piece_at(np.clip(now, band[0] - KINK_REACH_PU, band[1] + KINK_REACH_PU) if is_steered else now)
        laws[leg] = laws_on(piece)
        pieces.add(piece)
        for end, limit in enumerate(band):
            if (other := piece_at(limit + reach[end])) != piece:
                beyond[end, leg] = edges[piece if other > piece else piece - 1] / scale if (other > piece) == end else (np.inf, -np.inf)[end]
                v_pu = (min, max)[end](limit, beyond[end, leg])
                errors[end, leg] = [(value(theirs, v_pu) - value(ours, v_pu)) / len(legs) for theirs, ours in zip(laws_on(other), laws[leg])]
    if len(pieces) == 1:
        laws = dict.fromkeys(connections, laws[leg])
    fixed_kvar = number(engine, "kvar") if model in (FIXED_KVAR, FIXED_REACTANCE) and 0 not in pieces else None
    return LoadModel(laws, fixed_kvar, pieces == {2}, errors, beyond)


def value(law, v_pu):
    return sum(factor * v_pu**exponent for exponent, factor in law.items())


def laws_of(engine, model, piece, low, least, most):
    """The laws of real and reactive power on a `piece`: 0 up to `Vlowpu`, 1 up to `Vminpu`, 2 up to `Vmaxpu`, and 3 above."""

    def continued(n):
        """A term of exponent `n`. Above, it is an impedance. Below, its current falls in a line to that of the nominal impedance."""
        if piece == 1 and n != 2:
            slope = (least ** (n - 1) - low) / (least - low)
            return {2: slope, 1: low * (1 - slope)}
        return {n: 1} if piece == 2 else {2: most ** (n - 2) if piece == 3 else 1}

    def mixed(shares):
        law = defaultdict(float)
        for n, share in zip((2, 1, 0), shares):
            for exponent, factor in continued(n).items():
                law[exponent] += share * factor
        return law

    if piece == 0:
        return {2: 1}, {2: 1}
    if model == ZIP:
        shares = [float(share) for share in engine.Properties.Value("zipv").strip("[]() ").replace(",", " ").split()]
        return mixed(shares[:3]), mixed(shares[3:6])
    if model in (FIXED_KVAR, FIXED_REACTANCE):
        return {2: least**-2} if piece == 1 else continued(0), {0 if (model, piece) == (FIXED_KVAR, 2) else 2: 1}
    if model == 3 and piece == 2:
        return {0: 1}, {2: 1}
    if model == 4 and piece == 2:
        return {number(engine, "cvrwatts"): 1}, {number(engine, "cvrvars"): 1}
    return (continued({IMPEDANCE: 2, 5: 1}.get(model, 0)),) * 2


def across(voltages, bus, nodes):
    first, *second = (voltages.get((bus, node), 0) for node in nodes)
    return first - sum(second)


def nominal(voltages, bus, nodes, is_grounded=True):
    """The nominal voltage of a leg: 1 to ground, 2 across a 120/240 V service, and otherwise √3.

    The high leg of a four-wire delta, at right angles to such a service, has √3 to ground and 2 to the other phases.
    Without a ground, angles can be anything.
    """
    own, everyone = ([voltages.get((bus, node), 0) for node in which] for which in (nodes, (1, 2, 3)))
    is_high = is_grounded and any(abs(v**2 + 3 * other**2) < 0.3 * abs(v) ** 2 for v in own for other in everyone)
    if len(own) == 1:
        return np.sqrt(3) if is_high else 1
    return 2 if is_high or abs(sum(own)) < (0.15 if is_grounded else 0.005) * abs(own[0] - own[1]) else np.sqrt(3)
