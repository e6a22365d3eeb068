"""Time series for the elements of a pandapower network."""

import copy
from typing import Any

import numpy as np
import pandas as pd

from .._fidelity import compared_sessions
from .._series import Changes, Profiles, Window
from .case import Import
from .customers import KW_PER_MW, SIGNS, connection, is_controllable
from .model import as_a_case_sees_it, power_flow, value

TABLES = ["load", "asymmetric_load", "storage", "sgen", "gen"]


def of_sessions(net: Any, profiles: Profiles, window: Window) -> Profiles:
    """The same with a row for each session."""
    profiles = {key: frame for key, frame in profiles.items() if not frame.empty}
    for (table, column), frame in profiles.items():
        if table not in TABLES or column not in net[table] or not column.startswith(("p_", "q_")):
            raise ValueError(f"the profile of {table}.{column} is not supported: only the powers of {', '.join(TABLES)} can vary")
        if len(unknown := frame.columns.difference(net[table].index)):
            raise ValueError(f"the profile of {table}.{column} has the column {unknown[0]!r}, which is not in the index of net.{table}")
    return {key: window.of_profile(key, frame) for key, frame in profiles.items()}


def rated_for_peaks(net: Any, profiles: Profiles) -> Any:
    """A copy in which each controllable element has at least its profile's greatest power, so that a rating that is made up covers that."""
    net = copy.deepcopy(net)
    for table in ["sgen", "gen", "storage"]:
        peaks = profiles.get((table, "p_mw"), pd.DataFrame()).abs().max()
        for row in net[table].loc[peaks.index].itertuples():
            if is_controllable(table, row) and peaks[row.Index] > abs(row.p_mw):
                net[table].at[row.Index, "p_mw"] = peaks[row.Index]
    return net


def follow_profiles(imported: Import, net: Any, profiles: Profiles, window: Window) -> None:
    """Replaces the case's only session. `profiles` has a row for each new one."""
    changes, model = Changes(window.hours), imported.model
    devices = {(unit.table, unit.element): device for device, unit in imported.devices.items()}
    for (table, column), frame in profiles.items():
        for row in net[table].loc[frame.columns].itertuples():
            kw_per_mw = KW_PER_MW * SIGNS[table] * value(row, "scaling", 1)
            consumed = kw_per_mw * frame[row.Index].to_numpy()
            change = (consumed - kw_per_mw * getattr(row, column)) * (1 if column.startswith("p_") else 1j)
            if (device := devices.get((table, row.Index))) is None:
                if row.in_service and row.bus in model.fused and table != "gen":
                    place = model.fused[row.bus], connection(row, column.split("_")[1]) if model.unbalanced else ""
                    changes.loads[place] += change
                continue
            imported.injected[device] = imported.injected[device] - change
            if column == "p_mw":
                unit = imported.devices[device]
                consumed = consumed.clip(-unit.s_max, unit.s_max)
                most_kw = np.minimum(-consumed, unit.p_max)
                generating = {"p_kw": -consumed, "p_min_kw": np.minimum(unit.own_range()["p_min_kw"], most_kw), "p_max_kw": most_kw}
                changes.devices[device] = {"p_kw": -consumed} if table == "storage" else generating
    changes.apply_to(imported.case)


def their_voltages(net: Any, profiles: Profiles, sessions: int, unbalanced: bool) -> dict[int, pd.DataFrame | None]:
    """pandapower's, in the sessions that are compared."""
    net, found = copy.deepcopy(net), {}
    for session in compared_sessions(sessions):
        for (table, column), frame in profiles.items():
            net[table][column] = frame.iloc[session - 1].combine_first(net[table][column])
        found[session] = power_flow(as_a_case_sees_it(net, unbalanced), unbalanced)
    return found
