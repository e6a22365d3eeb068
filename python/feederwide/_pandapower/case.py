"""Putting together the case of a pandapower network."""

import copy
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any, cast

import numpy as np
import pandas as pd

from .. import _native
from .._case import Case
from .._fidelity import Mismatches, beyond_room
from .._own_powers import keep_own_powers
from .._series import Changes, session_hours
from .customers import KW_PER_MW, LOADS, Customer, Tally, read_customers
from .model import Model, value
from .network import bus_table, coordinate_table, grow_trees, switch_table
from .room import narrowed, note_on
from .unread import notes_on_unread

DEVICE_COLUMNS = "device bus connection kind s_max_kva q_per_p cost_p cost_pp cost_qq capacity_kwh soc element_type element".split()
FORECAST_COLUMNS = "session bus device connection p_kw q_kvar p_min_kw p_max_kw".split()
# The preferred, least and greatest power of an added device outside a synthetic day, as shares of its rating.
USUAL_RANGES = {"solar": (0.9, 0, 0.9), "battery": (0, -1, 1), "flex": (-0.6, -0.9, -0.18)}


class Import:
    """A pandapower network, and the `case` of its own state. `feederwide.from_pandapower` explains the options."""

    def __init__(
        self, net: Any, unbalanced: bool, band_pu: tuple[float | None, float | None], loss_price: float, add_devices: float, seed: int, mismatches: Mismatches
    ) -> None:
        self.seed, self.model, tally = seed, Model(net, unbalanced), Tally()
        self.buses = grow_trees(self.model)
        table = bus_table(net, self.model, self.buses, *band_pu)
        inner = table if unbalanced else None if self.model.laws else narrowed(table, self.model, self.buses)
        self.phased_buses: pd.DataFrame | None = None
        """What replaces the balanced buses in the end, if powers depend on the voltage by more than those can allow for."""
        if inner is None:
            phased = self.model.in_phases()
            self.phased_buses = bus_table(net, phased, grow_trees(phased), *band_pu)
        customers = list(read_customers(net, self.model, tally, mismatches))
        for row in net.switch[net.switch["closed"] & (net.switch["et"] == "b")].itertuples():
            if value(row, "in_ka") and self.model.fused.get(row.bus, -1) == self.model.fused.get(row.element):
                mismatches.add("switches", f"switch {row.Index} merges its buses, so a case cannot keep its in_ka. Give it a z_ohm, or no in_ka")
        self.fixed = [customer for customer in customers if not customer.is_device]
        self.devices: dict[int, Customer] = {}
        """The element of each device that was not added."""
        devices = self._number_devices([customer for customer in customers if customer.is_device], add_devices)
        self.injected: dict[int, Any] = {device: unit.output for device, unit in self.devices.items()}
        """What each of those injects by itself, in all sessions or in each."""
        forecast = pd.DataFrame([*self._load_rows(), *devices], columns=FORECAST_COLUMNS).assign(session=1)
        switches, coordinates = switch_table(self.model, self.buses), coordinate_table(net, self.buses)
        unused = [] if unbalanced else ["connection"]
        limited = [column for column in ("q_min_kvar", "q_max_kvar", "export_limit_kw") if any(column in row for row in devices)]
        self.case = Case(
            table,
            pd.DataFrame(devices, columns=DEVICE_COLUMNS + limited).astype({"device": "Int64", "element": "Int64"}).drop(columns=unused),
            pd.DataFrame({"session": [1], "energy_price": 0.0, "loss_price": loss_price}),
            forecast.astype({"device": "Int64"}).drop(columns=unused),
            switches=switches if len(switches) else None,
            coordinates=coordinates if len(coordinates) else None,
        )
        notes, compared = [*tally.notes(), *notes_on_unread(net), *self._notes_on_network(net, len(switches))], list(self._compare(mismatches))
        if inner is not None and not unbalanced and (np.any(list(self.model.shunts.values())) or "at_bus" in switches):
            self.case.buses = inner
            notes.append(note_on(table, inner))
        self.case.notes = notes + compared

    def _number_devices(self, units: list[Customer], add_devices: float) -> list[dict[str, Any]]:
        """The rows of the network's devices and of the added ones, in the order of their buses."""
        at_bus, load_mw = defaultdict(list), dict.fromkeys(self.buses, 0.0)
        for unit in units:
            at_bus[unit.bus].append(unit)
        for load in (customer for customer in self.fixed if customer.table in LOADS):
            load_mw[load.bus] -= load.output.real / KW_PER_MW
        rows: list[dict[str, Any]] = []
        for bus, added in zip(self.buses, _native.draw_devices([add_devices * mw for mw in load_mw.values()], self.seed)):
            for unit in at_bus[bus]:
                self.devices[len(rows)] = unit
                rows.append(unit.device_row() | {"device": len(rows)})
            if added:
                usual = dict(zip(["p_kw", "p_min_kw", "p_max_kw"], added["s_max_kva"] * np.array(USUAL_RANGES[added["kind"]])))
                rows.append(added | usual | {"device": len(rows), "bus": bus, "connection": "123"})
        return rows

    def _load_rows(self) -> Iterator[dict[str, Any]]:
        """A balanced case has no shunts, so there they are loads."""
        loads: dict[tuple[int, str], complex] = defaultdict(complex)
        for customer in self.fixed:
            loads[customer.bus, customer.connection] -= customer.output
        if not self.model.unbalanced and self.phased_buses is None:
            v_pu = self.model.own_voltages().to_dict()
            for bus, shunt in self.model.shunts.items():
                loads[bus, ""] += KW_PER_MW * shunt[0].conjugate() * v_pu[bus] ** 2
        return ({"bus": bus, "connection": connection, "p_kw": s.real, "q_kvar": s.imag} for (bus, connection), s in loads.items() if s)

    def _notes_on_network(self, net: Any, switches: int) -> Iterator[str]:
        model = self.model
        if unfed := [bus for bus in net.bus.index[net.bus["in_service"]] if bus not in model.fused]:
            yield f"{len(unfed)} buses that no source supplies were left out, such as bus {unfed[0]}"
        if merged := len(model.fused.keys() - self.buses.keys()):
            yield f"{merged} buses behind closed switches were merged into their neighbours"
        if self.phased_buses is not None:
            yield "shunts or loads depend on the voltage by more than a balanced case allows for, so it has three equal phases, and no switches"
            return
        if referred := sum(abs(bus.referral - 1) > 1e-9 for bus in self.buses.values() if bus.feed):
            yield f"{referred} buses have their voltages and limits referred through off-nominal ratios, and no volt-var curves"
        if model.unbalanced:
            yield from (f"bus {bus} was added, as the ideal source behind an external grid" for bus in model.sources if bus not in model.fused)
            if added := [number for number, bus in self.buses.items() if bus.beside is not None]:
                yield f"{len(added)} buses were added to limit the currents into the deltas of transformers, such as bus {added[0]}"
            return
        if left_out := len(model.switches) - switches:
            yield f"{left_out} switches were left out, because their lines have a parallel, lack a supply or would need a ratio"

    def _compare(self, mismatches: Mismatches) -> Iterator[str]:
        """The case's power flow against pandapower's, with the devices injecting the same in both."""
        case, model = self._with_phases_if_needed(), self.model
        outputs = np.array([self.devices[device].output if device in self.devices else 0j for device in case.devices["device"]], complex)
        flow = case.power_flow(1, case.devices[["device"]].assign(p_kw=outputs.real, q_kvar=outputs.imag))
        if flow is None or model.voltages is None:
            yield mismatches.compare_voltages(None, "pandapower")
            return
        buses = case.buses.set_index("bus")
        ours = (flow.groupby("bus")["i_pu"].max() / buses["i_max_pu"]).dropna()
        feeds = ((feed, share) for bus, share in ours.items() if (feed := self.buses[cast(int, bus)].feed))
        # A case may be on the safe side. Far beyond a limit, only the share of the error matters.
        beyond = {name: (model.loadings[name] - feed.spare - share) / max(share, 1) for feed, share in feeds for name in (feed.name, *feed.beside) if name in model.loadings}
        if beyond:
            yield mismatches.compare_loadings(pd.Series(beyond).clip(lower=0), "pandapower")
        yield mismatches.compare_voltages(self._differences(case, flow, model.voltages), "pandapower")

    def compare_sessions(self, case: Case, theirs: Mapping[int, pd.DataFrame | None], mismatches: Mismatches) -> list[str]:
        """The finished `case` without control against pandapower's voltages in these sessions. Added devices are idle."""
        added = case.devices.loc[case.devices["element"].isna(), ["device"]].assign(p_kw=0.0, q_kvar=0.0)
        room_pu = sum((case.buses[limit] - case.buses.get(f"own_{limit}", case.buses[limit])).abs().max() for limit in ("v_min_pu", "v_max_pu"))
        found: dict[int, "pd.Series[float] | None"] = dict.fromkeys(theirs)
        for session, voltages in theirs.items():
            if voltages is not None and (flow := case.power_flow(session, added if len(added) else None)) is not None:
                found[session] = beyond_room(self._differences(case, flow, voltages), room_pu, case.buses, flow["v_pu"])
        return mismatches.compare_sessions(found, "pandapower")

    def _differences(self, case: Case, flow: pd.DataFrame, voltages: pd.DataFrame) -> "pd.Series[float]":
        buses, model = case.buses.set_index("bus"), self.model
        flow = flow[flow["bus"].isin(list(model.fused))]
        theirs = voltages.reindex(flow["bus"]).to_numpy()[np.arange(len(flow)), flow["phase"] - 1 if model.unbalanced else 0]
        real = flow["v_pu"] / (flow["bus"].map(buses["referral"]) if "referral" in buses else 1)
        places = [f"bus {bus}, phase {' abc'[phase]}" if model.unbalanced else f"bus {bus}" for bus, phase in zip(flow["bus"], flow["phase"])]
        return pd.Series(real.to_numpy() - theirs, places)

    def _with_phases_if_needed(self) -> Case:
        """Only a case with phases has shunts, and loads with exponents. pandapower applies a bus's law to all of its power."""
        if self.phased_buses is None:
            return self.case
        case, forecast = copy.copy(self.case), self.case.forecast.assign(connection="123")
        has_law = forecast["device"].isna() & forecast["bus"].isin(list(self.model.laws))
        rows, parts = forecast[has_law], [forecast[~has_law]]
        for exponent, shares in enumerate(np.array([self.model.laws[bus] for bus in rows["bus"]]).T):
            part = rows.assign(p_kw=rows["p_kw"] * shares.real, q_kvar=rows["q_kvar"] * shares.imag, p_exponent=exponent, q_exponent=exponent)
            parts.append(part[shares != 0])
        case.buses, case.devices, case.switches = self.phased_buses, case.devices.assign(connection="123"), None
        case.forecast = pd.concat(parts).sort_values("session", kind="stable", ignore_index=True)
        return case

    def follow_synthetic_day(self, start_hour: float, sessions: int) -> None:
        """The network's loads are the day's evening peak. Fixed generators follow the sun, at their own power factors."""
        day = {name: np.array(values) for name, values in self.case._checked().day(start_hour, sessions, self.seed).items()}
        changes, order = Changes(session_hours(start_hour, sessions)), {bus: at for at, bus in enumerate(self.buses)}
        for customer in self.fixed:
            place, output = (customer.bus, customer.connection), customer.output
            if customer.table in LOADS:
                changes.loads[place] += output * (1 - day["demand"][:, order[customer.bus]])
            elif customer.kind == "solar" and output.real >= 0:
                p_kw = day["sun"][:, order[customer.bus]] * customer.s_max
                changes.loads[place] -= output * (p_kw / output.real - 1) if output.real else p_kw
        for device in range(len(self.case.devices)):
            ranges = day["ranges_kw"][:, device].T
            unit = self.devices.get(device)
            changes.devices[device] = unit.row_of(unit.sunny_share * ranges) if unit else dict(zip(["p_kw", "p_min_kw", "p_max_kw"], ranges))
            if unit:
                share = changes.devices[device]["p_max_kw"] / unit.output.real if unit.kind == "solar" and unit.output.real > 0 else 1
                self.injected[device] = np.nan + 1j * np.clip(share * unit.output.imag, -unit.s_max, unit.s_max)
        changes.apply_to(self.case)
        if kva := sum(one.s_max for one in self.fixed if one.table not in LOADS and one.kind == "solar" and one.output.real >= 0):
            self.case.notes = [f"in the synthetic day, fixed generators follow the sun up to their ratings, of {kva / KW_PER_MW:.3f} MVA", *self.case.notes]
        self.case.sessions["energy_price"] = day["energy_price"]

    def finish(self) -> Case:
        """Narrows the first session to the batteries' charges, which a central solver does not read, and rates lines that need it."""
        case = self._with_phases_if_needed()
        for device, unit in ((device, unit) for device, unit in self.devices.items() if unit.capacity_kwh > 0):
            cells = case.forecast["device"].eq(device).fillna(False) & (case.forecast["session"] == 1), ["p_min_kw", "p_max_kw"]
            case.forecast.loc[cells] = case.forecast.loc[cells].clip(*_native.bearable_kw(unit.capacity_kwh, unit.soc))
        keep_own_powers(case, self.injected)
        if ratings := case._checked().safe_ratings():
            case.buses["made_up_i_max_pu"] = case.buses["bus"].map(ratings)
            case.buses["i_max_pu"] = case.buses["i_max_pu"].fillna(case.buses["made_up_i_max_pu"])
            note = "unrated lines with next to no resistance got a rating that their current cannot reach"
            case.notes = [f"{note} ({len(ratings)} in all, such as the one that feeds bus {min(ratings)})", *case.notes]
        return case
