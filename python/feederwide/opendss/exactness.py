"""Whether a case is the same network as its circuit in every state, and not only in the one that was compared.

Both networks are linear, so they agree in every state if their voltages respond alike to a current at each customer. The
probes draw such currents, one connection at a time, since the error of a neutral cancels between phases. Each customer draws a
share of its own peak, whenever that is, so no session and no setpoint needs to be tried.
"""

import copy
from collections import defaultdict
from collections.abc import Mapping
from os import PathLike
from typing import Any

import pandas as pd

from .._case import Case
from .._fidelity import Mismatches
from .._native import VOLTAGE_TOLERANCE_PU
from .case import Imported
from .circuit import CONSTANT_POWER, CUSTOMER_CLASSES, Circuit, quoted, with_circuit
from .comparison import differences, own_voltages

# All of one phase's peaks together, with the other phases idle, could collapse the voltage.
PROBED_SHARE = 0.25
# Errors of opposite signs can cancel in a probe. They would have to cancel to this share to hide a whole tolerance.
NEGLIGIBLE_PU = VOLTAGE_TOLERANCE_PU / 20

Leg = tuple[int, ...]
Peaks = Mapping[tuple[int, str, Leg], float]
"""The kVA at each number and name of a bus, and nodes there."""


def compare_responses(
    case: Case, imported: Imported, drawn: Mapping[str, Any], master: str | PathLike[str], load_scale: float, mismatches: Mismatches
) -> list[str]:
    """Returns a note on a circuit that may only be approximated, and adds it to `mismatches` if it is."""
    peaks = peaks_of(imported, drawn)
    if not imported.may_differ or not peaks:
        return []
    probes: list[Peaks] = [{}, *({place: kva for place, kva in peaks.items() if place[2] == leg} for leg in sorted({leg for *_, leg in peaks}))]
    theirs = with_circuit(master, load_scale, lambda circuit: their_voltages(circuit, imported.opened, peaks, probes))
    errors = [differences(imported.tree, our_voltages(case, probe), voltages) for probe, voltages in zip(probes, theirs, strict=True)]
    if any(error is None for error in errors):
        return [mismatches.add("voltages", "the case may only approximate the circuit, and one of them has no power flow with a single phase loaded")]
    idle, *loaded = errors
    worst = pd.concat([(error - idle).abs() for error in loaded], axis=1).sum(axis=1, skipna=False) / PROBED_SHARE
    note = f"with any phase at its peak, voltages differ from those of OpenDSS by up to about {worst.max():.2g} pu, at {worst.idxmax()}"
    if worst.max() <= NEGLIGIBLE_PU:
        return [note]
    cause = "the case only approximates the circuit, as it must if a neutral is earthed at several places or a bus is split"
    return [mismatches.add("voltages", f"{cause}: {note}. So setpoints that are proved for the case may break a limit there")]


def peaks_of(imported: Imported, drawn: Mapping[str, Any]) -> Peaks:
    peaks: dict[tuple[int, str, Leg], float] = defaultdict(float)
    for customer in imported.customers:
        kva = customer.device["s_max_kva"] if customer.device else abs(drawn[customer.name.lower()]).max()
        for leg in customer.legs:
            peaks[customer.number, customer.bus, leg] += kva / len(customer.legs)
    return peaks


def our_voltages(case: Case, probe: Peaks) -> Any:
    rows = [(1, bus, "".join(map(str, leg)), PROBED_SHARE * kva, 0.0) for (bus, _, leg), kva in probe.items()]
    loads = pd.DataFrame(rows, columns=["session", "bus", "connection", "p_kw", "q_kvar"])
    probed = copy.copy(case)
    probed.forecast = pd.concat([part for part in (loads, case.forecast[case.forecast["device"].notna()]) if len(part)] or [loads], ignore_index=True)
    probed.forecast = probed.forecast.reindex(columns=case.forecast.columns)
    return own_voltages(probed, {})


def their_voltages(circuit: Circuit, opened: list[str], peaks: Peaks, probes: list[Peaks]) -> list[Any]:
    """With a load of constant power in place of the customers on each leg, and the loops open as the case has them."""
    engine, names = circuit.engine, {place: f"load.feederwide_probe_{at}" for at, place in enumerate(peaks)}
    engine.Text.Commands([f"disable {quoted(name)}" for name in [*opened, *(name for _, name in circuit.each(*CUSTOMER_CLASSES))]] + ["set year=0"])
    for (_, bus, leg), name in names.items():
        engine.Circuit.SetActiveBus(bus)
        nodes = ".".join(map(str, [*leg, circuit.references.get(bus, 0)][:2]))
        engine.Text.Command(f"new {name} phases=1 bus1={quoted(f'{bus}.{nodes}')} kv={engine.Bus.kVBase()} status=fixed {CONSTANT_POWER} vlowpu=0.001")
    solved = []
    for probe in probes:
        engine.Text.Commands([f"edit {name} kW={PROBED_SHARE * probe.get(place, 0) or 1e-12} kvar=0" for place, name in names.items()])
        solved.append(circuit.solve() and circuit.voltages())
    return solved
