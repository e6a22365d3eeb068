"""Cases from other tools' networks."""

import warnings
from os import PathLike
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Literal

import pandas as pd

from . import _native, _pandapower, opendss
from ._case import Case
from ._errors import FileError, InputError, require
from .opendss.comparison import compare as compare_with_opendss


def from_pandapower(
    net: Any,
    *,
    unbalanced: bool = False,
    v_min_pu: float | None = None,
    v_max_pu: float | None = None,
    energy_price: float = 70.0,
    loss_price: float = 50.0,
    sessions: int | None = None,
    start_hour: float = 11.0,
    add_devices: float = 0.0,
    seed: int = 1,
) -> Case:
    """Makes a case of a radial pandapower network. docs/import.md says what becomes of each element.

    Buses keep their numbers. Each `sgen`, `gen` and `storage` that is `controllable` becomes a device within its limits,
    and the columns `element_type` and `element` of `Case.devices` say which. As in `runopp`, only a `gen` is controllable by
    default. An unsupported element or a loop raises an `InputError` that names it, and an `ImportMismatch` warns if the
    voltages differ from pandapower's.

    Args:
        unbalanced: Keeps the three phases apart, as `runpp_3ph` does. The network needs that function's zero-sequence data.
        v_min_pu: Replaces every bus's `min_vm_pu`. Where there is neither, the limit is 0.9.
        v_max_pu: Replaces every bus's `max_vm_pu`. Where there is neither, the limit is 1.1.
        energy_price: The price of a MWh. With `sessions`, the synthetic day has prices of its own.
        loss_price: The further price of a MWh lost in lines.
        sessions: Makes this many sessions of a synthetic day. By default there is one, with the network's own loads.
        start_hour: The hour of the first of those sessions.
        add_devices: Adds random devices, rated in all at about this multiple of the load.
        seed: The seed for added devices and for the day's weather.
    """
    import pandapower

    if not isinstance(net, pandapower.pandapowerNet):
        raise TypeError(f"net must be a pandapower network, not {type(net).__name__}")
    require("energy_price", energy_price)
    require("loss_price", loss_price)
    require("sessions", sessions, 1)
    require("start_hour", start_hour, 0, 24)
    require("add_devices", add_devices, 0)
    require("seed", seed, 0)
    settings = {
        "unbalanced": unbalanced,
        "v_min_pu": v_min_pu,
        "v_max_pu": v_max_pu,
        "energy_price": energy_price,
        "loss_price": loss_price,
        "sessions": sessions,
        "start_hour": start_hour,
        "add_devices": add_devices,
        "seed": seed,
    }
    with TemporaryDirectory(prefix="feederwide-") as folder:
        file = Path(folder, "net.json")
        pandapower.to_json(net, str(file))
        try:
            found = _native.import_network(file, Path(folder), settings)
        except FileError as error:
            raise InputError(None, None, error.problem) from None
        case = Case.read(folder)
    origins = pd.DataFrame(found["elements"], columns=["device", "element_type", "element"])
    origins = origins.astype({"device": "Int64", "element": "Int64"})
    case.devices = case.devices.merge(origins, on="device", how="left")
    case.notes = [*found["notes"], _pandapower.compare(net, found["voltages_pu"], unbalanced)]
    if case.devices.empty and any(len(net[table]) for table in ["sgen", "asymmetric_sgen", "storage"]):
        warnings.warn('the case has no devices. To control the generators, set net.sgen["controllable"] = True', stacklevel=2)
    return case


def from_opendss(
    master: str | PathLike[str],
    *,
    load_scale: float = 1.0,
    v_min_pu: float = 0.95,
    v_max_pu: float = 1.05,
    ratings: bool | Literal["transformers"] = "transformers",
) -> Case:
    """Makes an unbalanced case of one session from an OpenDSS circuit. docs/import.md says what becomes of each element.

    The column `name` of `Case.buses` and `Case.devices` has OpenDSS's names. Anything that a case cannot express raises
    an `UnsupportedElement` that names it. `Case.notes` says what was approximated, and how far the case's power flow is
    from OpenDSS's. If that is beyond the tolerance, there is an `ImportMismatch` warning.

    Args:
        master: The circuit's main file.
        load_scale: Multiplies every load, on top of the file's own multipliers. Regulators and capacitors are taken where
            OpenDSS's controls leave them at this load.
        ratings: Whether normal ratings are current limits. By default only those of transformers are, since OpenDSS
            gives 400 A to every line that has none.
    """
    require("load_scale", load_scale, 0)
    if ratings not in (True, False, "transformers"):
        raise ValueError(f"ratings is {ratings!r}, but must be True, False or 'transformers'")
    with TemporaryDirectory(prefix="feederwide-") as folder:
        imported = opendss.import_circuit(master, folder, load_scale=load_scale, v_min_pu=v_min_pu, v_max_pu=v_max_pu, ratings=ratings)
        case = Case.read(folder)
    case.notes = imported.notes + compare_with_opendss(case, imported)
    return case
