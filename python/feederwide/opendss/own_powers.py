"""What a circuit's devices do by themselves, without the controls that a case leaves out."""

import json
import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from .circuit import Circuit, is_given, number
from .customers import Customer

ALL_PROPERTIES = 1


def add_own_powers(circuit: Circuit, customers: list[Customer], injections: Mapping[str, complex]) -> None:
    """Adds to the cells of each device. A battery prefers what it injects."""
    engine, ordered = circuit.engine, ordered_parts(circuit)
    for customer in customers:
        if (cells := customer.device) is None:
            continue
        engine.Circuit.SetActiveElement(customer.name)
        factor, has_kvar = number(engine, "pf"), is_given(engine, "kvar")
        cells["ordered"] = ordered.get(customer.name.lower(), "")
        cells["own_kvar"] = number(engine, "kvar") if has_kvar else 0.0
        cells["own_q_per_p"] = math.sqrt(max(1 - factor**2, 0)) / factor if factor and not has_kvar else 0.0
        cells["injected"] = injections.get(customer.name, -customer.drawn)
        if cells["kind"] == "battery" and "p" not in cells["ordered"]:
            cells["p_kw"] = float(f"{cells['injected'].real:.6g}") + 0.0


def ordered_parts(circuit: Circuit) -> dict[str, str]:
    """By a device's name in lower case, whether controls order its `p`, its `q` or both."""
    parts: dict[str, str] = {}
    for kind, _ in circuit.each("invcontrol", "storagecontroller"):
        own = json.loads(circuit.engine.Element.ToJSON(ALL_PROPERTIES))
        if kind == "invcontrol":
            names, part = own["DERList"], "pq" if own["CombiMode"] else "p" if own["Mode"].lower() == "voltwatt" else "q"
        else:
            names, part = [f"storage.{name}" for name in own["ElementList"] or []], "p"
        for name in map(str.lower, names or []):
            parts[name] = parts.get(name, "") + part
    return parts


def own_kva(cells: Mapping[str, Any], injected: Any, preferred_kw: Any) -> Any:
    """A device's power for `keep_own_powers`. `injected` is that in OpenDSS, or None if a profile takes its place."""
    if injected is None or "p" in cells["ordered"]:
        most = cells["s_max_kva"]
        kvar = cells["own_kvar"] + cells["own_q_per_p"] * np.clip(preferred_kw, -most, cells.get("export_limit_kw", most))
        injected = np.nan + 1j * np.clip(kvar, cells.get("q_min_kvar", -most), cells.get("q_max_kvar", most))
    return np.real(injected) if "q" in cells["ordered"] else injected
