"""Cases from other tools' networks."""

import warnings
from collections.abc import Iterable
from os import PathLike
from tempfile import TemporaryDirectory
from typing import Any, Literal

import pandas as pd

from . import opendss
from ._case import Case
from ._errors import require
from ._fidelity import Mismatches
from ._own_powers import keep_own_powers
from ._pandapower.case import Import
from ._pandapower.profiles import follow_profiles, of_sessions, rated_for_peaks, their_voltages
from ._series import Profiles, Window, session_hours
from .opendss.comparison import compare as compare_with_opendss
from .opendss.comparison import compare_sessions
from .opendss.exactness import compare_responses
from .opendss.room import leave_room, record_sizes
from .opendss.shapes import follow_series, powers_in_sessions


def from_pandapower(
    net: Any,
    *,
    # Gains each phase: the European low-voltage feeder is then within 5.7e-6 pu of `runpp_3ph`. Off since it needs zero-sequence
    # data and takes the slower solver. Turn it on if the phases are unevenly loaded. See journal/importers.md, "Asymmetric
    # networks".
    unbalanced: bool = False,
    v_min_pu: float | None = None,
    v_max_pu: float | None = None,
    energy_price: "float | pd.Series[float]" = 70.0,
    loss_price: float = 50.0,
    profiles: Profiles | None = None,
    step_min: float | None = None,
    sessions: int | None = None,
    start_hour: float | None = None,
    # Gains something to control in a network that has nothing. Its gain was not measured. Off since the case is then not the
    # user's network. Set it only for a study. See journal/test-networks.md, "Real networks".
    add_devices: float = 0.0,
    seed: int = 1,
    curves_and_margins: bool = True,
    # Gains an import that is otherwise refused, such as `case33bw`. Off since setpoints may then break the original's limits: an
    # opened loop gave 1.0523 pu. Name a difference only if you will answer for it. See
    # journal/bugs/imports-known-to-be-wrong-only-warned.md.
    accept: Iterable[str] = (),
) -> Case:
    """Makes a case of a radial pandapower network. docs/study/import.md says what becomes of each element.

    Buses keep their numbers. Each `sgen`, `gen` and `storage` that is `controllable` becomes a device within its limits,
    and the columns `element_type` and `element` of `Case.devices` say which. As in `runopp`, only a `gen` is controllable by
    default. An unsupported element or a loop raises an `UnsupportedElement` that names it, and a case that would differ
    from the network raises an `ImportMismatch`.

    Args:
        unbalanced: Keeps the three phases apart, as `runpp_3ph` does. The network needs that function's zero-sequence data.
        v_min_pu: Replaces every bus's `min_vm_pu`. Where there is neither, the limit is 0.9.
        v_max_pu: Replaces every bus's `max_vm_pu`. Where there is neither, the limit is 1.1.
        energy_price: The price of a MWh. With `profiles` it may be a time series. A synthetic day has prices of its own.
        loss_price: The further price of a MWh lost in lines.
        profiles: Time series, such as `{("load", "p_mw"): frame}`, in which `frame` has a row for each time and a column for
            each load that varies. `simbench.get_absolute_values` returns this form.
        step_min: The minutes between the rows of a time series whose index is not of times. SimBench's are 15.
        sessions: The number of sessions, five minutes apart: of `profiles`, by default 288, or else of a synthetic day.
            Without either there is one session, with the network's own loads.
        start_hour: The first session's hour after the profiles' first row, by default 0, or of the synthetic day, by default 11.
        add_devices: Adds random devices, rated in all at about this multiple of the load.
        seed: The seed for added devices and for the day's weather.
        curves_and_margins: Whether to call `Case.add_curves_and_margins`. Without, setpoints are fixed and may lie on the limits.
        accept: The differences that are only to be warned of, by the names that the `ImportMismatch` gives them.
    """
    import pandapower

    if not isinstance(net, pandapower.pandapowerNet):
        raise TypeError(f"net must be a pandapower network, not {type(net).__name__}")
    require_series(energy_price, loss_price, sessions, step_min)
    require("start_hour", start_hour, 0, 24 if profiles is None else float("inf"))
    require("add_devices", add_devices, 0)
    require("seed", seed, 0)
    if profiles is None and isinstance(energy_price, pd.Series):
        raise ValueError("a series of energy prices needs profiles")
    if profiles is not None:
        if add_devices:
            raise ValueError("added devices would have no profiles; add them to the network instead")
        window = Window(session_hours(start_hour or 0.0, sessions), step_min, profiles)
        profiles = of_sessions(net, profiles, window)
        net = rated_for_peaks(net, profiles)
    mismatches = Mismatches(accept)
    imported = Import(net, unbalanced, (v_min_pu, v_max_pu), loss_price, add_devices, seed, mismatches)
    if profiles is not None:
        follow_profiles(imported, net, profiles, window)
        imported.case.sessions["energy_price"] = window.of_prices(energy_price)
    elif sessions:
        imported.follow_synthetic_day(11.0 if start_hour is None else start_hour, sessions)
    else:
        imported.case.sessions["energy_price"] = energy_price
    case = imported.finish()
    if profiles is not None or not sessions:
        theirs = {1: imported.model.voltages} if profiles is None else their_voltages(net, profiles, len(case.sessions), unbalanced)
        case.notes = [*case.notes, *imported.compare_sessions(case, theirs, mismatches)]
    mismatches.settle()
    mismatches.record_in(case.buses)
    if case.devices.empty and any(len(net[table]) for table in ["sgen", "asymmetric_sgen", "storage"]):
        warnings.warn('the case has no devices. To control the generators, set net.sgen["controllable"] = True', stacklevel=2)
    if curves_and_margins and not case.devices.empty:
        case.add_curves_and_margins(machines=case.devices["element_type"] == "gen")
    return case


def from_opendss(
    master: str | PathLike[str],
    *,
    load_scale: float = 1.0,
    v_min_pu: float = 0.95,
    v_max_pu: float = 1.05,
    # `True` gains limits on the lines that the file does not rate. That has no measured figure. Off since OpenDSS makes up their
    # 400 A. Turn it on if that is right for them. See journal/importers.md, "Ratings".
    ratings: bool | Literal["stated", "transformers"] = "stated",
    energy_price: "float | pd.Series[float]" = 70.0,
    loss_price: float = 50.0,
    shapes: Literal["daily", "yearly", "duty"] | None = None,
    profiles: Profiles | None = None,
    step_min: float | None = None,
    sessions: int | None = None,
    start_hour: float = 0.0,
    curves_and_margins: bool = True,
    # As for `from_pandapower`. See journal/bugs/imports-known-to-be-wrong-only-warned.md.
    accept: Iterable[str] = (),
) -> Case:
    """Makes an unbalanced case from an OpenDSS circuit. docs/study/import.md says what becomes of each element.

    The column `name` of `Case.buses` and `Case.devices` has OpenDSS's names. Anything that a case cannot express raises
    an `UnsupportedElement` that names it. `Case.notes` says what was approximated, and how far the case's power flow is
    from OpenDSS's. A case that would differ from the circuit by more than the tolerance raises an `ImportMismatch`.

    Args:
        master: The circuit's main file.
        load_scale: Multiplies every load, on top of the file's own multipliers. Regulators and capacitors are taken where
            OpenDSS's controls leave them at this load.
        ratings: Whether normal ratings are current limits. By default those of transformers are, and all that the file
            states. `True` adds the 400 A that OpenDSS gives to any other line, and "transformers" keeps only theirs.
        energy_price: The price of a MWh. With `shapes` or `profiles` it may be a time series.
        loss_price: The further price of a MWh lost in lines.
        shapes: Loads, sun and generators follow their loadshapes, as in OpenDSS's mode of this name. Regulators and
            capacitors start where the snapshot leaves them. By default there is one session, the snapshot.
        profiles: Time series, such as `{("load", "kw"): frame}`, in which `frame` has a row for each time and a column for
            the name of each load that varies. They take the place of those elements' loadshapes.
        step_min: The minutes between the rows of a time series whose index is not of times.
        sessions: The number of sessions of `shapes` or `profiles`, five minutes apart. By default 288, which is a day.
        start_hour: The hour of the first of them: OpenDSS's, and that after the profiles' first row.
        curves_and_margins: Whether to call `Case.add_curves_and_margins`, and to command the regulators and capacitors that have
            controls. Without, setpoints are fixed and may lie on the limits, and all positions are held.
        accept: The differences that are only to be warned of, by the names that the `ImportMismatch` gives them.
    """
    require("load_scale", load_scale, 0)
    require_series(energy_price, loss_price, sessions, step_min)
    require("start_hour", start_hour, 0)
    if shapes not in (None, "daily", "yearly", "duty"):
        raise ValueError(f"shapes is {shapes!r}, but must be 'daily', 'yearly' or 'duty'")
    if not (shapes or profiles) and (sessions or start_hour or isinstance(energy_price, pd.Series)):
        raise ValueError("a run of sessions needs shapes or profiles")
    if ratings not in (True, False, "stated", "transformers"):
        raise ValueError(f"ratings is {ratings!r}, but must be True, False, 'stated' or 'transformers'")
    with TemporaryDirectory(prefix="feederwide-") as folder:
        imported = opendss.import_circuit(master, folder, load_scale=load_scale, v_min_pu=v_min_pu, v_max_pu=v_max_pu, ratings=ratings, steppers=curves_and_margins)
        case = Case.read(folder)
    window = Window(session_hours(start_hour, sessions), step_min, profiles or {})
    mismatches = Mismatches(accept)
    drawn, own, solved = powers_in_sessions(imported, master, load_scale, shapes, profiles, window, mismatches)
    case.notes = imported.notes + leave_room(case, imported.tree, imported.customers, drawn, mismatches) + compare_with_opendss(case, imported, mismatches)
    case.notes = [*case.notes, *compare_responses(case, imported, drawn, master, load_scale, mismatches)]
    if shapes or profiles:
        case.notes += follow_series(case, imported.customers, drawn, window.hours)
        case.sessions = case.sessions.assign(**{name: value for name, value in [("shapes", shapes), ("profiles", bool(profiles))] if value})
    keep_own_powers(case, {device: own[name][: len(case.sessions)] for device, name in zip(case.devices["device"], case.devices["name"])})
    case.notes += compare_sessions(case, imported, solved, mismatches)
    mismatches.settle()
    mismatches.record_in(case.buses)
    record_sizes(case, imported.customers, drawn)
    case.sessions = case.sessions.assign(energy_price=window.of_prices(energy_price), loss_price=loss_price)
    if curves_and_margins and not case.devices.empty:
        case.add_curves_and_margins(machines=case.devices["name"].str.lower().str.startswith("generator."))
    return case


def require_series(energy_price: "float | pd.Series[float]", loss_price: float, sessions: int | None, step_min: float | None) -> None:
    require("energy_price", None if isinstance(energy_price, pd.Series) else energy_price)
    require("loss_price", loss_price)
    require("sessions", sessions, 1)
    require("step_min", step_min, 1e-6)
