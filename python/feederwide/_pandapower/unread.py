"""What a network holds that pandapower's plain power flow passes over, so that a comparison with it shows no difference."""

from collections.abc import Iterator
from typing import Any

from .model import in_service, value

# Where `read_matpower` lists the fields that it has passed over.
UNREAD_FIELDS = "unread_matpower_fields"


def notes_on_unread(net: Any) -> Iterator[str]:
    for tap in ("tap", "tap2"):
        moved = (row for row in in_service(net, "trafo") if value(row, f"{tap}_pos") not in (None, value(row, f"{tap}_neutral", 0)))
        if idle := [row.Index for row in moved if not has_effect(row, tap)]:
            yield (
                f"taps off their neutral positions have no effect, as in pandapower, for want of a {tap}_changer_type, a side, a step or a neutral position "
                f"({len(idle)} in all, such as trafo {idle[0]}). Give those if the taps are real"
            )
    if controllers := in_service(net, "controller"):
        yield (
            f"controllers were left out, and must be off while setpoints are in force: taps and powers stay as the tables have them "
            f"({len(controllers)} in all, such as controller {controllers[0].Index}, a {type(controllers[0].object).__name__})"
        )
    if costs := [f"`{table}`" for table in ("poly_cost", "pwl_cost") if len(net.get(table, ()))]:
        yield f"the costs in {' and '.join(costs)} were left out. Devices have typical ones, and the sources cost `energy_price`"
    if fields := net.get(UNREAD_FIELDS):
        yield f"these fields of the MATPOWER case were left out: {fields}"


def has_effect(trafo: Any, tap: str) -> bool:
    if tap == "tap" and value(trafo, "tap_dependency_table"):
        return True
    has_step = value(trafo, f"{tap}_step_percent") or value(trafo, f"{tap}_step_degree")
    is_complete = value(trafo, f"{tap}_side") in ("hv", "lv") and value(trafo, f"{tap}_neutral") is not None
    return bool(has_step) and is_complete and value(trafo, f"{tap}_changer_type") in ("Ratio", "Symmetrical", "Ideal")
