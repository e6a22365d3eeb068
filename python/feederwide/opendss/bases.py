"""The voltage of which a bus's limits are shares.

OpenDSS gives each bus the nearest base of a list, however far that is, and has a list of its own if the file has none. So a base
is believed only if something at that level of voltage is rated for it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

OPENDSS_BASES_KV = [0.208, 0.48, 12.47, 24.9, 34.5, 115.0, 230.0]
# Two voltages are the same if they differ by less than this share, as 400 V and 230 V times the root of 3 do.
ROUNDING = 0.01
# Equipment belongs to a level of voltage if it is rated within this share of it.
SAME_LEVEL = 0.1
# Below this, windings are often made for more than the nominal voltage, such as 433 V for 400.
LOW_VOLTAGE_KV = 0.6
# A rating is from phase to ground, between two of three phases, or across a split phase.
RATING_FACTORS = (1.0, 3**0.5, 2.0)


def read_bases(circuit: Any) -> dict[str, tuple[float, float]]:
    """Each bus's base in the file, and one that its equipment bears out, in kV to ground. The engine is left with neither."""
    engine = circuit.engine
    engine.Text.Command("makebuslist")
    stated = {name: engine.Bus.kVBase() for name in each_bus(engine)}
    is_listed = not np.array_equal(engine.Settings.VoltageBases(), OPENDSS_BASES_KV)
    nameplates = nameplate_kv(engine)
    for zone in zones(circuit):
        # A spur of a delta can float anywhere, so the bus with the most phases speaks for all.
        fullest = max((nameplates[name] for name in zone), key=len)
        nameplates.update({name: fullest for name in zone if nameplates[name]})
    levels = {name: float(f"{kvs[0]:.3g}") for name, kvs in nameplates.items() if kvs}
    windings, customers = (by_level(ratings, levels) for ratings in (winding_ratings(circuit), customer_ratings(circuit)))

    def borne_out(name: str, base: float) -> float:
        if not (level := levels.get(name)):
            return base
        is_rated = any(abs(base / kv - 1) < ROUNDING for kv in [*nameplates[name], *windings[level], *customers[level]])
        is_boosted = is_listed and level < LOW_VOLTAGE_KV and 1 - SAME_LEVEL < base / level < 1
        commonest = (customers[level] or windings[level]).most_common(1)
        return base if is_rated or is_boosted else commonest[0][0] if commonest else round(nameplates[name][0], 6)

    return {name: (base, borne_out(name, base)) for name, base in stated.items()}


def each_bus(engine: Any) -> Iterator[str]:
    """Makes each bus the active one in turn."""
    return (name for name in engine.Circuit.AllBusNames() if engine.Circuit.SetActiveBus(name) >= 0)


def zones(circuit: Any) -> Iterator[list[str]]:
    """The sets of buses that lines join."""
    neighbours = defaultdict(list)
    for _ in circuit.each("line"):
        one, other = map(bus_of, circuit.engine.CktElement.BusNames())
        neighbours[one].append(other)
        neighbours[other].append(one)
    while neighbours:
        zone = [next(iter(neighbours))]
        for name in zone:
            zone += [other for other in neighbours.pop(name, []) if other in neighbours]
        yield zone


def bus_of(terminal: str) -> str:
    return terminal.split(".")[0].lower()


def nameplate_kv(engine: Any) -> dict[str, list[float]]:
    """The kV to ground that the source and the windings give each bus's phases, with no load and no taps. This resets the bases."""
    transformers, taps = engine.Transformers, {}
    for _ in transformers:
        for winding in range(1, transformers.NumWindings() + 1):
            transformers.Wdg(winding)
            if transformers.Tap() != 1:
                taps[transformers.Name(), winding] = transformers.Tap()

    def set_taps(are_on: bool) -> None:
        for (name, winding), tap in taps.items():
            transformers.Name(name)
            transformers.Wdg(winding)
            transformers.Tap(tap if are_on else 1.0)

    set_taps(False)
    engine.Text.Command("calcvoltagebases")
    engine.Vsources.Name("source")
    volts_per_kv = 1000 * (engine.Vsources.PU() or 1.0)
    found = {name: to_ground(np.array(engine.Bus.Voltages()).view(complex) / volts_per_kv) for name in each_bus(engine)}
    set_taps(True)
    return found


def to_ground(phasors: NDArray[np.complex128]) -> list[float]:
    """What a bus with these voltages may be said to have against the ground, the likeliest first. A delta's nodes float."""
    # A neutral has next to no voltage, and a bus without supply has none.
    own = [float(kv) for kv in abs(phasors) if kv > max(0.4 * abs(phasors).max(), 1e-3)]
    between = [float(abs(phasors[:, None] - phasors).max()) / 3**0.5] if len(own) > 1 else []
    return between + own if len(own) > 2 else own + between


def winding_ratings(circuit: Any) -> Iterator[tuple[str, float]]:
    """The bus and the kV of each winding."""
    engine = circuit.engine
    for _, name in circuit.each("transformer"):
        engine.Transformers.Name(name.split(".", 1)[1])
        for winding, bus in enumerate(engine.CktElement.BusNames(), 1):
            engine.Transformers.Wdg(winding)
            yield bus, engine.Transformers.kV()


def customer_ratings(circuit: Any) -> Iterator[tuple[str, float]]:
    """The same for each load and device."""
    engine = circuit.engine
    return ((engine.CktElement.BusNames()[0], float(engine.Properties.Value("kV"))) for _ in circuit.each("load", "pvsystem", "generator", "storage"))


def by_level(ratings: Iterator[tuple[str, float]], levels: dict[str, float]) -> dict[float, Counter[float]]:
    """How often each kV to ground is rated for, at each level of voltage."""
    counts: dict[float, Counter[float]] = defaultdict(Counter)
    for bus, rated_kv in ratings:
        if level := levels.get(bus_of(bus)):
            readings = rated_kv / np.array(RATING_FACTORS)
            nearest = float(readings[abs(readings - level).argmin()])
            if abs(nearest / level - 1) < SAME_LEVEL:
                counts[level][nearest] += 1
    return counts
