"""Turns dispatched devices into connections."""

from typing import Any

import pandas as pd

from . import _tables

FLOW_COLUMNS = ["import_max_kw", "export_max_kw", "target_kw", "tolerance_kw"]
FORECASTS = ["forecast", "provisional", "planning"]


def column(table: pd.DataFrame, name: str, default: float) -> "pd.Series[float]":
    return table[name].astype(float).fillna(default) if name in table else pd.Series(default, table.index)


def places(table: pd.DataFrame) -> "pd.Series[str]":
    """The bus and the phases of each row."""
    phases = table["connection"].map(lambda cell: str(cell).removesuffix(".0")) if "connection" in table else ""
    return table["bus"].astype("int64").astype(str) + " " + phases


class Sites:
    """The `members` at one bus and on the same phases are one site, with the number of the first."""

    def __init__(self, members: pd.DataFrame, has_loads: bool) -> None:
        self.members, self.has_loads = members.set_index("device", drop=False), has_loads
        self.of_device = self.members.groupby(places(self.members))["device"].transform("first")
        self.of_place = dict(zip(places(self.members), self.of_device, strict=True))

    def of_loads(self, table: pd.DataFrame) -> "pd.Series[Any]":
        """The site that each row of a forecast is a load of."""
        is_load = table["device"].isna() & table["p_kw"].notna() & self.has_loads
        return places(table).map(self.of_place).where(is_load).astype("Int64")

    def powers(self, table: pd.DataFrame) -> pd.DataFrame:
        """By session and site: its net injection, its devices' reactive power, and its load."""
        rows = table[table["device"].isin(self.members.index)]
        p_kw = rows["p_kw"] * column(rows, "own_share", 1)
        q_kvar = column(rows, "q_kvar", 0) + p_kw * rows["device"].map(column(self.members, "q_per_p", 0))
        own = pd.DataFrame({"session": rows["session"], "device": rows["device"].map(self.of_device), "p_kw": p_kw, "q_kvar": q_kvar, "load_kw": 0.0})
        loads = pd.DataFrame({"session": table["session"], "device": self.of_loads(table), "p_kw": -table["p_kw"], "q_kvar": 0.0, "load_kw": table["p_kw"]})
        return pd.concat([own, loads.dropna(subset="device")]).astype({"device": "int64"}).groupby(["session", "device"], as_index=False).sum()

    def devices(self, forecasts: list[pd.DataFrame], floor_kw: float, margin_kw: float) -> pd.DataFrame:
        powers = pd.concat(map(self.powers, forecasts)).groupby("device")
        kva = self.members["s_max_kva"]
        export_kva, import_kva = (kva.where(self.members["kind"] != but, 0).groupby(self.of_device).sum() for but in ("flex", "solar"))
        import_kva += (powers["load_kw"].max() + margin_kw * self.has_loads).clip(upper=_tables.MOST_KVA / 2)
        s_max_kva = pd.concat([export_kva, import_kva, powers["p_kw"].max()], axis=1).max(axis=1)
        costs = _tables.typical_costs("solar", s_max_kva)
        return self.members.loc[s_max_kva.index].filter(["device", "bus", "connection", "name"]).assign(
            kind="connection",
            s_max_kva=s_max_kva,
            q_per_p=0.0,
            q_min_kvar=powers["q_kvar"].min().clip(upper=0),
            q_max_kvar=powers["q_kvar"].max().clip(lower=0),
            fallback_kw=s_max_kva.clip(upper=floor_kw),
            **costs | {"cost_p": -costs["cost_p"]},
        )

    def forecast(self, table: pd.DataFrame, s_max_kva: "pd.Series[float]", margin_kw: float) -> pd.DataFrame:
        own = self.powers(table).drop(columns=["q_kvar", "load_kw"])
        most_kw = own["device"].map(s_max_kva)
        own = own.assign(
            bus=own["device"].map(self.members["bus"]),
            p_min_kw=(own["p_kw"] - margin_kw).clip(lower=-most_kw),
            p_max_kw=(own["p_kw"] + margin_kw).clip(upper=most_kw),
        )
        is_member = table["device"].isin(self.members.index)
        bounds = table[is_member].filter(["session", "bus", *FLOW_COLUMNS]).dropna(thresh=3).dropna(axis=1, how="all")
        # A load's reactive power stays where it is.
        rest = table.assign(p_kw=table["p_kw"].mask(self.of_loads(table).notna(), 0.0))[~is_member]
        return pd.concat([rest, bounds, own], ignore_index=True).astype({"device": "Int64"}).sort_values("session", kind="stable", ignore_index=True)


def with_connections(tables: dict[str, pd.DataFrame], members: pd.DataFrame, floor_kw: float, margin_kw: float, has_loads: bool) -> dict[str, pd.DataFrame]:
    """The tables that change if these `members` become connections."""
    sites = Sites(members, has_loads)
    forecasts = {name: tables[name] for name in FORECASTS if name in tables}
    connections = sites.devices(list(forecasts.values()), floor_kw, margin_kw)
    changed = {name: tables[name][~tables[name]["device"].isin(members["device"])] for name in ["devices", "storage"] if name in tables}
    changed["devices"] = pd.concat([changed["devices"], connections], ignore_index=True).sort_values("device", ignore_index=True)
    return changed | {name: sites.forecast(table, connections["s_max_kva"], margin_kw) for name, table in forecasts.items()}
