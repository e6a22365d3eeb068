"""A case, and its central optimum."""

import json
import warnings
from collections.abc import Sequence
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pandas as pd

from . import _native, _tables
from ._connections import with_connections
from ._errors import require
from ._pandapower.setpoints import apply as apply_to_pandapower
from ._progress import long_work
from ._record import Links, Record, RecordFolder

REQUIRED_TABLES = ["buses", "devices", "sessions", "forecast"]
OPTIONAL_TABLES = ["provisional", "coordinates", "switches", "limits", "steppers", "outlook", "storage", "planning"]
CURVES_NOTE = "inverters follow volt-var curves"


@dataclass(frozen=True, eq=False)
class Optimum:
    """What a central solver finds, which is what the controllers' cost is measured against."""

    sessions: pd.DataFrame
    """One row for each tree and session: whether it is `feasible` and `exact`, the `binding` limits, and the `cost` an hour."""
    setpoints: pd.DataFrame = field(repr=False)
    """`session`, `device`, `p_kw` and `q_kvar`, positive into the network. An infeasible session has no rows."""
    _devices: pd.DataFrame = field(repr=False)

    def to_pandapower(self, net: Any, session: int | None = None) -> None:
        """Puts one session's optimal setpoints into `net`, as `Record.to_pandapower` does."""
        apply_to_pandapower(net, self._devices, self.setpoints, session)


@dataclass(eq=False, repr=False)
class Case:
    """A radial network, its controllable devices, and a forecast for each session.

    The tables have the columns that docs/study/case-format.md describes. They may be edited in place: each method checks
    them again if they have changed, and raises an `InputError` that names the first faulty row.
    """

    buses: pd.DataFrame
    """Each bus, with its voltage limits and the line that feeds it."""
    devices: pd.DataFrame
    """Each controllable device, with its rating and costs."""
    sessions: pd.DataFrame
    """The prices of each session."""
    forecast: pd.DataFrame
    """For each session, the load of each bus and the range of each device."""
    provisional: pd.DataFrame | None = None
    """The forecast that a bus uses if the real one does not reach it."""
    coordinates: pd.DataFrame | None = None
    """Where the buses are (`bus`, `x`, `y`), for the maps of the report."""
    switches: pd.DataFrame | None = None
    """The switches that the command `feederwide change` can move. Opening one here leaves the buses beyond it out of all sessions."""
    limits: pd.DataFrame | None = None
    """The margins and prices of the limits, such as `pd.DataFrame({"v_margin_pu": [0.01]})` for a margin at every bus."""
    steppers: pd.DataFrame | None = None
    """The regulators and capacitors that their buses command."""
    notes: Sequence[str] = ()
    """What an importer had to approximate or leave out."""
    outlook: pd.DataFrame | None = None
    """The loads, the sun and the price that are expected in each hour. With it, batteries and cars plan ahead (docs/study/lookahead.md)."""
    storage: pd.DataFrame | None = None
    """Each battery's `round_trip`, and each car's `need_kwh` and `due_hour`."""
    planning: pd.DataFrame | None = None
    """Rows like those of `forecast`, which a deep unbalanced tree solves before its first session."""
    _last_checked: tuple[bytes, _native.CheckedCase] | None = field(default=None, init=False)

    def __post_init__(self) -> None:
        self._checked()

    @classmethod
    def read(cls, folder: str | PathLike[str]) -> "Case":
        """Reads a case from its CSV files. An error names the file and the line."""
        return _native.while_still(Path(folder), lambda: cls._read(folder))

    @classmethod
    def _read(cls, folder: str | PathLike[str]) -> "Case":
        checked = _native.CheckedCase(Path(folder))
        paths = {name: Path(folder, f"{name}.csv") for name in REQUIRED_TABLES + OPTIONAL_TABLES}
        # Without __init__, which would write the tables out only to check them a second time.
        case = cls.__new__(cls)
        vars(case).update({name: _tables.read(path) for name, path in paths.items() if path.exists()})
        case._last_checked = _tables.fingerprint(case._tables()), checked
        return case

    def write(self, folder: str | PathLike[str]) -> None:
        """Writes the CSV files that the `feederwide` command reads. They replace any case in the folder, wholly or not at all."""
        self._checked()
        with _tables.as_files(self._tables()) as files:
            _native.replace_case(Path(folder), files)

    def check(self, links: Links | None = None) -> pd.DataFrame:
        """Checks the tables, and returns the size and shape of each tree.

        With `links`, further columns estimate whether the 60 s deadline is within reach over such links. The estimates
        were fitted to balanced networks. An unbalanced one can take up to twice as long, which `simulate` measures.
        """
        trees = self._checked().check(links)
        if unrated := list(self._checked().safe_ratings()):
            warnings.warn(
                f"{len(unrated)} lines have no rating and next to no resistance, such as the one that feeds bus {unrated[0]}. "
                "Sessions in which an upper voltage limit binds may fail until i_max_pu is set for them.",
                stacklevel=2,
            )
        return pd.DataFrame(json.loads(trees))

    def add_curves_and_margins(self, machines: "pd.Series[bool] | bool" = False) -> None:
        """Prepares the case for real weather (docs/study/weather.md), and says so in `notes`. Call it again after adding much solar power.

        Solar inverters and batteries get volt-var curves, flexible loads may be shed, and `limits` is replaced by margins that suit the network.
        `machines` marks the devices that are no inverters, and so keep fixed setpoints. So do those at a bus with a `referral`,
        and those with an `export_limit_kw`.
        """
        if "export_limit_kw" in self.devices:  # an inverter with a curve may go uncapped
            machines = machines | self.devices["export_limit_kw"].notna()
        if "referral" in self.buses:  # a curve would be in the case's voltages, but an inverter measures real ones
            machines = machines | self.devices["bus"].isin(self.buses["bus"][(self.buses["referral"] - 1).abs() > 1e-4])
        control = (((self.devices["kind"] == "flex") & self.devices["q_per_p"].isna()) | (self.devices["kind"] == "connection") | machines).map({True: "fixed", False: "curve"})
        self.devices["control"] = control.mask(self.devices.get("control", control).isin(["untimed"]), "untimed")
        self.limits = pd.DataFrame(self._checked().sized_margins())
        widest_pu, share = self.limits["v_margin_pu"].max(), self.limits["i_margin_share"].max()
        note = f"{CURVES_NOTE}, and sessions aim up to {widest_pu:g} pu and {share:.0%} inside the limits. Their forecasts should assume high sun"
        self.notes = [note, *(other for other in self.notes if not other.startswith(CURVES_NOTE))]

    def make_connections(self, which: "pd.Series[bool] | bool" = True, *, floor_kw: float = 1.5, margin_kw: float = 0.5, loads: bool = True) -> None:
        """Turns devices into connections, which get limits on their export and import (docs/operate/envelopes.md).

        Those at one bus and on the same phases become one site, which has the number of the first and is forecast to do what they prefer.

        Args:
            which: Marks the devices. By default, all.
            floor_kw: The floor of each export limit. Imports are not limited.
            margin_kw: By how much a site may differ from its forecast.
            loads: Whether the load on the same phases of its bus is behind the site's meter. If not, it is other customers'.
        """
        require("floor_kw", floor_kw, 0)
        require("margin_kw", margin_kw, 0)
        self._checked()
        members = self.devices[(self.devices["kind"] != "connection") & which]
        if len(members):
            vars(self).update(with_connections(self._tables(), members, floor_kw, margin_kw, loads))
            self._checked()

    def power_flow(self, session: int = 1, setpoints: pd.DataFrame | None = None, positions: pd.DataFrame | None = None) -> pd.DataFrame | None:
        """The exact AC power flow of a session, or None if the voltage collapses.

        There is a row for each phase of each bus: `bus`, `phase`, `v_pu`, `angle_deg`, and `i_pu` for the line that feeds
        it. A balanced bus has one row, with phase 0 and no angle. Devices do as they would without control, unless `setpoints`
        has a row for them: `device`, `p_kw`, `q_kvar`, and optionally `session`. In a case with steppers, setpoints need the
        `positions` that go with them: `Record.positions`, or `Case.steppers` for where they start.
        """
        require("session", session, 1)
        if setpoints is not None and positions is None and self.steppers is not None and len(self.steppers):
            raise ValueError("the case has steppers, so give their positions too: record.positions, or case.steppers for where they start")

        def rows(name: str, table: pd.DataFrame | None, devices: pd.DataFrame | None) -> list[dict[Any, Any]]:
            found = [] if table is None else [row for row in table.to_dict("records") if row.get("session", session) == session]
            if not found and table is not None and devices is not None and len(devices):
                warnings.warn(f"the {name} have no row for session {session}, so this is its power flow without them", stacklevel=3)
            return found

        told = {int(row["device"]): (row["p_kw"], row["q_kvar"]) for row in rows("setpoints", setpoints, self.devices)}
        checked = self._checked()
        if unknown := told.keys() - set(self.devices["device"] if "device" in self.devices else self.devices.index.get_level_values("device")):
            raise ValueError(f"setpoints: the case has no device {min(unknown)}")
        phasors = checked.power_flow(session, told, {int(row["device"]): int(row["position"]) for row in rows("positions", positions, self.steppers)})
        return None if phasors is None else pd.DataFrame(phasors)

    # For `best_effort`, see `solve --best-effort` in crates/cli, and journal/soft-limits.md.
    def solve(self, session: int | None = None, *, best_effort: bool = False, threads: int | None = None, progress: bool | None = None) -> Optimum:
        """Finds the central optimum of every session, or of one. With `best_effort`, limits may be exceeded at their prices.

        `threads` and `progress` are as for `simulate`.
        """
        require("session", session, 1)
        with long_work("solving", threads, progress) as job:
            rows, columns = self._checked().solve(session, best_effort, job)
        setpoints = pd.DataFrame(dict(zip(["session", "device", "p_kw", "q_kvar"], columns)))
        return Optimum(pd.DataFrame(json.loads(rows)), setpoints, self.devices.copy())

    def hosting_capacity(self, curtailed_percent: float = 3.0, *, threads: int | None = None, progress: bool | None = None) -> pd.DataFrame:
        """Finds how much solar power each tree can host without control, and with it if this share of the sun may be curtailed."""
        with long_work("searching", threads, progress) as job:
            return pd.DataFrame(json.loads(self._checked().hosting_capacity(curtailed_percent, job)))

    def safe_fallbacks(self, *, threads: int | None = None, progress: bool | None = None) -> pd.DataFrame:
        """Finds a `fallback_kw` for each inverter that is proved safe in all sessions. It warns of limits that no cap can keep."""
        with long_work("searching", threads, progress) as job:
            rows, problems = self._checked().safe_fallbacks(job)
        for problem in problems:
            warnings.warn(problem, stacklevel=2)
        return pd.DataFrame(json.loads(rows))

    def simulate(
        self,
        out: str | PathLike[str] | None = None,
        *,
        links: Links = "field",
        # For what "real" gains and when to choose it, see `Options::layout` of the simulator, and journal/measuring-a-region.md.
        layout: str = "slow",
        seed: int = 1,
        period_s: float = 300.0,
        # For its gain and when to give it, see `Options::faults` of the simulator, and journal/faults.md.
        faults: str | PathLike[str] | None = None,
        machines: int | None = None,
        # For its gain and when to turn it on, see `provision --failover` in crates/cli, and journal/failover.md.
        failover: bool = False,
        # For what the others gain and when to choose them, see `Policy` in crates/core/model, and journal/soft-limits.md.
        policy: str = "strict",
        # For its gain and when to give it, see `Options::weather` of the simulator, and journal/weather.md.
        weather: str | None = None,
        # For what these two gain and when to give them, see `Options::wrong_records` of the simulator, and journal/correcting-the-model.md.
        wrong_records: Sequence[str] = (),
        bad_sensor: str | None = None,
        # For its gain and when to give it, see `DeviceOptions::poll` of the simulator, and journal/polling-clients.md.
        poll_s: int | None = None,
        threads: int | None = None,
        progress: bool | None = None,
    ) -> Record:
        """Runs one controller for each bus, in virtual time. The same arguments give the same record.

        Args:
            out: The folder for the record's files. By default it is a temporary one, which is deleted with the `Record`.
            links: How the links between controllers lose and delay datagrams. `field` loses 2% and takes 50 ms to 2 s.
            layout: "slow" for every link to be like that, or "real" for only those between machines.
            seed: The seed of every random choice.
            period_s: The time from one forecast to the next.
            faults: The path of a fault script (docs/study/simulation.md), or "random" to draw faults from the seed.
            machines: The number of machines that the buses are shared among.
            failover: Whether each machine has standbys, which run its controllers while it is down.
            policy: "strict", "safe_but_unproved" or "best_effort": what to commit if not everything can be kept or proved.
            weather: "broken", "fronts", "dull" or "clear": runs the plant under such clouds, and fills `Record.comparison`.
            wrong_records: How the true network differs from the case: any of "tap", "phase", "impedance", "source" and "load".
            bad_sensor: One device's sensor is "lost", "late", "stuck", "scaled", "reversed", "other_phase" or "other_house".
            poll_s: The devices speak IEEE 2030.5, with clients that poll and post their readings this often.
            threads: By default, one for each core.
            progress: Whether to show a progress bar. By default, terminals and notebooks get one.
        """
        settings = in_range(links=links, layout=layout, seed=seed, period_s=period_s, faults=faults, machines=machines, failover=failover, policy=policy, poll_s=poll_s)
        settings |= {"wrong_records": [wrong_records] if isinstance(wrong_records, str) else list(wrong_records), "bad_sensor": bad_sensor}
        checked, folder = self._checked(), RecordFolder(out)
        with long_work("simulating", threads, progress) as job:
            checked.simulate(folder.path, settings, weather, job)
        return Record(checked, self.devices.copy(), folder)

    def __repr__(self) -> str:
        counts = f"<Case: {len(self.buses)} buses, {len(self.devices)} devices, {len(self.sessions)} sessions>"
        return "\n".join([counts, *(f"note: {note}" for note in self.notes)])

    def __getstate__(self) -> dict[str, Any]:
        """For `copy` and `pickle`, which cannot take the compiled module's objects."""
        return vars(self) | {"_last_checked": None}

    def _tables(self) -> dict[str, pd.DataFrame]:
        names = REQUIRED_TABLES + [name for name in OPTIONAL_TABLES if getattr(self, name) is not None]
        for name in names:
            if not isinstance(getattr(self, name), pd.DataFrame):
                raise TypeError(f"{name} must be a DataFrame, not {type(getattr(self, name)).__name__}")
        return {name: getattr(self, name) for name in names}

    def _checked(self) -> _native.CheckedCase:
        """The tables as they are now, read by the same code as the command's files."""
        tables = self._tables()
        fingerprint = _tables.fingerprint(tables)
        if self._last_checked is None or self._last_checked[0] != fingerprint:
            with _tables.as_files(tables) as folder:
                self._last_checked = fingerprint, _native.CheckedCase(folder)
        return self._last_checked[1]


def in_range(**settings: Any) -> dict[str, Any]:
    """Checks the numbers among a simulation's settings. The compiled module checks the rest."""
    require("seed", settings.get("seed"), 0)
    require("period_s", settings.get("period_s"), 0.01, 86_400)
    require("machines", settings.get("machines"), 1)
    require("poll_s", settings.get("poll_s"), 1, 900)
    return settings


# For `unbalanced`, see `generate --unbalanced` in crates/cli, and journal/unbalanced.md.
def generate(
    buses: int, depth: int, *, sessions: int = 12, start_hour: float = 11.0, unbalanced: bool = False, seed: int = 1
) -> Case:
    """Makes a synthetic case, with so much solar power that it would break the limits at noon.

    `depth` is the number of lines between the source and the farthest bus. Sessions are five minutes apart.
    """
    counts = {"buses": buses, "depth": depth, "sessions": sessions, "seed": seed}
    for name, value in counts.items():
        require(name, value, 0)
    with TemporaryDirectory(prefix="feederwide-") as folder:
        _native.generate(Path(folder), counts | {"start_hour": start_hour, "unbalanced": unbalanced})
        return Case.read(folder)
