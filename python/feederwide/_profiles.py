"""Time series for the elements of a pandapower network."""

import copy
from collections.abc import Mapping
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ._case import Case
from ._pandapower import DELTA_CONNECTIONS, KW_PER_MW, PHASE_OF
from ._series import Changes

Profiles = Mapping[tuple[str, str], pd.DataFrame]

# 1 where pandapower counts an element's power as consumption.
SIGNS = {"load": 1, "asymmetric_load": 1, "storage": 1, "sgen": -1, "gen": -1}
ROUNDING_H = 1e-9


class Window:
    """The `hours` of the sessions. They count from the first row of the earliest profile."""

    def __init__(self, hours: NDArray[Any], step_min: float | None, profiles: Profiles) -> None:
        self.hours, self.step_min = hours, step_min
        self.origin = min((frame.index[0] for frame in profiles.values() if has_times(frame) and not frame.empty), default=None)

    def of_profiles(self, net: Any, profiles: Profiles) -> Profiles:
        """The same with a row for each session, interpolated linearly."""
        found = {}
        for (table, column), frame in ((key, frame) for key, frame in profiles.items() if not frame.empty):
            name = f"the profile of {table}.{column}"
            if table not in SIGNS or column not in net[table] or not column.startswith(("p_", "q_")):
                raise ValueError(f"{name} is not supported: only the powers of {', '.join(SIGNS)} can vary")
            if len(unknown := frame.columns.difference(net[table].index)):
                raise ValueError(f"{name} has the column {unknown[0]!r}, which is not in the index of net.{table}")
            times = self._hours_of(frame, name)
            values = pd.DataFrame({element: np.interp(self.hours, times, frame[element].astype(float)) for element in frame})
            if not np.isfinite(values.to_numpy()).all():
                raise ValueError(f"{name} has missing or infinite values")
            found[table, column] = values
        return found

    def of_prices(self, prices: "pd.Series[float]") -> NDArray[Any]:
        """A price holds until the next one."""
        rows = np.searchsorted(self._hours_of(prices, "energy_price"), self.hours + ROUNDING_H) - 1
        return np.asarray(prices.iloc[rows], float)

    def _hours_of(self, series: Any, name: str) -> NDArray[Any]:
        """The hour of each row. The last row lasts as long as the one before it."""
        if has_times(series):
            times = np.asarray((series.index - (series.index[0] if self.origin is None else self.origin)) / pd.Timedelta(hours=1))
        elif self.step_min:
            times = np.arange(len(series)) * self.step_min / 60
        else:
            raise ValueError(f"{name} needs an index of times, or else step_min")
        if len(times) < 2 or not (np.diff(times) > 0).all():
            raise ValueError(f"{name} needs at least two rows, in order of time")
        if self.hours[0] + ROUNDING_H <= times[0] or self.hours[-1] + ROUNDING_H > 2 * times[-1] - times[-2]:
            raise ValueError(f"{name} does not cover the hours {self.hours[0]:g} to {self.hours[-1]:g}; see start_hour and sessions")
        return times


def has_times(series: Any) -> bool:
    return isinstance(series.index, (pd.DatetimeIndex, pd.TimedeltaIndex))


def rated_for_peaks(net: Any, profiles: Profiles) -> Any:
    """A copy in which each controllable element has at least its profile's greatest power, so that its rating covers that."""
    net = copy.deepcopy(net)
    for table in ["sgen", "gen", "storage"]:
        for element, peak in profiles.get((table, "p_mw"), pd.DataFrame()).abs().max().items():
            if is_controllable(net, table, element) and peak > abs(net[table].at[element, "p_mw"]):
                net[table].at[element, "p_mw"] = peak
    return net


def is_controllable(net: Any, table: str, element: Any) -> bool:
    flag = net[table].at[element, "controllable"] if "controllable" in net[table] else None
    return not table.endswith("load") and (table == "gen" if pd.isna(flag) else bool(flag))


def changes(case: Case, net: Any, profiles: Profiles, hours: NDArray[Any], unbalanced: bool) -> Changes:
    """How `profiles`, with a row for each session, differ from the `case` that was made of `net`."""
    found, supplied, fused = Changes(hours), set(case.buses["bus"]), fused_buses(net)
    # Of an element's two devices, the first has the real power.
    devices = case.devices.drop_duplicates(["element_type", "element"]).merge(case.forecast.drop(columns="bus"), on="device")
    first_rows: dict[Any, Any] = {(row.element_type, row.element): row for row in devices.itertuples()}
    for (table, element), first in first_rows.items():
        if table == "storage":
            limits = net.storage.loc[element].reindex(["max_p_mw", "min_p_mw"]).astype(float).fillna({"max_p_mw": np.inf, "min_p_mw": -np.inf})
            found.free_battery(first, *(-KW_PER_MW * limits).clip(-first.s_max_kva, first.s_max_kva))
    for (table, column), frame in profiles.items():
        for element, own in net[table].loc[frame.columns].to_dict("index").items():
            kw_per_mw = KW_PER_MW * SIGNS[table] * (1 if pd.isna(own["scaling"]) else own["scaling"])
            consumed, bus = kw_per_mw * frame[element].to_numpy(), fused.get(own["bus"], own["bus"])
            if not is_controllable(net, table, element):
                if own["in_service"] and bus in supplied and table != "gen":
                    place = bus, connection(own, column) if unbalanced else ""
                    found.loads[place] += (consumed - kw_per_mw * own[column]) * (1 if column.startswith("p_") else 1j)
            elif column == "p_mw" and (first := first_rows.get((table, element))):
                found.devices[first.device] |= {"p_kw": -consumed} if table == "storage" else generator_range(-consumed, own, first)
    return found


def generator_range(available_kw: NDArray[Any], own: Any, first: Any) -> dict[str, Any]:
    most_kw = np.fmin(available_kw, KW_PER_MW * np.array(own.get("max_p_mw"), float))
    return {"p_kw": most_kw, "p_min_kw": np.minimum(first.p_min_kw, most_kw), "p_max_kw": most_kw}


def connection(own: Any, column: str) -> str:
    """Where the power in a column such as `p_mw` or `p_a_mw` flows."""
    phase, is_delta = column.split("_")[1], str(own.get("type")) == "delta"
    of_phase = (name for name, letter in PHASE_OF.items() if letter == phase and (name in DELTA_CONNECTIONS) == is_delta)
    return next(of_phase, "1231" if is_delta else "123")


def fused_buses(net: Any) -> dict[int, int]:
    """For each bus that closed switches join to others, the one that the case has for them all."""
    live, groups = net.bus.index[net.bus["in_service"]], dict[int, set[int]]()
    closed = net.switch[(net.switch["et"] == "b") & net.switch["closed"] & ~(net.switch["z_ohm"] > 0)]
    for ends in zip(closed["bus"], closed["element"]):
        if all(end in live for end in ends):
            group = {bus for end in ends for bus in groups.get(end, [end])}
            groups |= dict.fromkeys(group, group)
    return {bus: min(group) for bus, group in groups.items()}
