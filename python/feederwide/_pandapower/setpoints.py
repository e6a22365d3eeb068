"""Putting setpoints into a pandapower network."""

import warnings
from typing import Any

import pandas as pd

from .._errors import InputError
from .customers import KW_PER_MW

# pandapower's name for each connection of one phase, or of one pair of phases.
PHASE_OF = {"1": "a", "2": "b", "3": "c", "12": "a", "23": "b", "13": "c"}
DELTA_CONNECTIONS = {"12", "23", "13", "1231"}


def apply(net: Any, devices: pd.DataFrame, setpoints: pd.DataFrame, session: int | None) -> None:
    """Checks everything first, so that an error leaves `net` as it was."""
    chosen = setpoints[setpoints["session"] == (setpoints["session"].max() if session is None else session)]
    if chosen.empty:
        which = "no session has" if session is None else f"session {session} has no"
        raise ValueError(f"{which} setpoints; the table `sessions` says why")
    if "device" not in devices.columns:
        devices = devices.reset_index()
    rows = devices.reindex(columns=["device", "bus", "connection", "element_type", "element"]).merge(chosen, on="device")
    check_elements(net, rows)
    if len(rows) < len(devices):
        example = devices["device"][~devices["device"].isin(rows["device"])].iloc[0]
        warnings.warn(
            f"{len(devices) - len(rows)} devices, such as device {example}, have no setpoint in this session and were not changed",
            stacklevel=3,
        )
    # In a case that 0.3.0 imported, an element with limits on its reactive power is two devices.
    rows["place"] = rows["device"].where(rows["element"].isna())
    parts = rows.groupby(["place", "element_type", "element", "connection"], dropna=False)
    rows[["p_kw", "q_kvar"]] = parts[["p_kw", "q_kvar"]].transform("sum")
    for row in rows.loc[parts.cumcount() == 0].to_dict("records"):
        set_power(net, row, row["p_kw"] / KW_PER_MW, row["q_kvar"] / KW_PER_MW)


def check_elements(net: Any, rows: pd.DataFrame) -> None:
    for row in rows.to_dict("records"):
        table, index = ("bus", row["bus"]) if pd.isna(row["element"]) else (row["element_type"], row["element"])
        if table not in net or index not in net[table].index:
            raise InputError(None, None, f"device {row['device']} belongs to {table} {index}, which this network lacks")


def set_power(net: Any, device: dict[Any, Any], p_mw: float, q_mvar: float) -> None:
    connection = "123" if pd.isna(device["connection"]) else str(device["connection"]).removesuffix(".0")
    connection = "".join(sorted(connection)) if len(connection) == 2 else connection
    table, index = (None, None) if pd.isna(device["element"]) else (device["element_type"], int(device["element"]))
    if table == "gen":
        # A `gen` holds its voltage, so it cannot be given a reactive power.
        net.gen.loc[index, "in_service"] = False
    if table in (None, "gen"):
        table, index = stand_in(net, device, connection)
    if table == "asymmetric_sgen":
        phases = PHASE_OF.get(connection, "abc")
        for phase in phases:
            net[table].loc[index, [f"p_{phase}_mw", f"q_{phase}_mvar", "scaling"]] = p_mw / len(phases), q_mvar / len(phases), 1.0
    else:
        # pandapower counts the power of storage as consumption.
        sign = -1 if table == "storage" else 1
        net[table].loc[index, ["p_mw", "q_mvar", "scaling"]] = sign * p_mw, sign * q_mvar, 1.0


def stand_in(net: Any, device: dict[Any, Any], connection: str) -> tuple[str, Any]:
    """The table and index of the generator that stands for a device without a row of its own. It is made when first needed."""
    import pandapower

    table, name = "asymmetric_sgen" if connection in PHASE_OF else "sgen", f"feederwide device {device['device']}"
    found = net[table].index[(net[table]["name"] == name) & (net[table]["bus"] == device["bus"])]
    if len(found):
        return table, found[0]
    properties = {"bus": int(device["bus"]), "name": name, "type": "delta" if connection in DELTA_CONNECTIONS else "wye"}
    if table == "sgen":
        return table, pandapower.create_sgen(net, p_mw=0.0, **properties)
    return table, pandapower.create_asymmetric_sgen(net, **properties)
