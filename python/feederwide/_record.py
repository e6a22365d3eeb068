"""What happened when the controllers ran a case."""

import html
import json
import shutil
import tempfile
import weakref
from dataclasses import dataclass, field
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import Any, Literal

import pandas as pd

from . import _native, _tables
from ._pandapower.setpoints import apply as apply_to_pandapower
from ._progress import long_work

Links = Literal["lan", "field", "uniform", "bursty", "radio", "cellular", "narrowband"]


@dataclass(frozen=True, eq=False)
class Verdict:
    """The result of checking a record against the promises."""

    sessions: pd.DataFrame
    """One row for each tree and session. `gap_percent` is how much more it cost than the central optimum."""
    breaches: pd.DataFrame
    """One row for each broken promise: `promise`, `source`, `session` and `detail`."""
    served: pd.DataFrame = field(default_factory=pd.DataFrame)
    """As `Record.served`, from the record's own rows."""

    @property
    def ok(self) -> bool:
        """Whether every promise was judged, and kept. A session that fails safely breaks none."""
        return self.breaches.empty and not any(self.sessions.get("unjudged", []))

    def __bool__(self) -> bool:
        return self.ok


@dataclass(frozen=True)
class Report:
    """A self-contained web page. A notebook shows it when it is the last value of a cell."""

    html: str = field(repr=False)

    def _repr_html_(self) -> str:
        return f'<iframe srcdoc="{html.escape(self.html)}" style="width: 100%; height: 900px; border: 0"></iframe>'


class RecordFolder:
    """The folder that the caller named, or else a temporary one that is deleted with this object."""

    def __init__(self, path: str | PathLike[str] | None) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="feederwide-") if path is None else path).absolute()
        if path is None:
            weakref.finalize(self, shutil.rmtree, self.path, ignore_errors=True)

    def identity(self) -> list[tuple[int, int, int]]:
        """Changes when another run begins to write here."""
        files = (self.path / name for name in ["events.csv", "summary.json"])
        return [(found.st_ino, found.st_size, found.st_mtime_ns) for found in (file.stat() for file in files if file.exists())]


class Record:
    """The result of `Case.simulate`. Later edits of the case do not affect it."""

    def __init__(self, case: _native.CheckedCase, devices: pd.DataFrame, folder: RecordFolder) -> None:
        self._case, self._devices, self._folder = case, devices, folder
        self._identity = folder.identity()
        summary = json.loads((self.folder / "summary.json").read_text(encoding="utf-8"))
        self.sessions = pd.DataFrame(summary["sessions"])
        """One row for each tree and session: its `outcome`, when the last bus applied it (`applied_s`), and the `reason` for a failure."""
        self.served = pd.DataFrame(summary["served"])
        """One row for each tree and session: the devices that were `reachable`, those `served`, and why the others were not."""

    @property
    def served_share(self) -> float:
        """The share of the reachable devices that had each session's setpoint within 60 s of its forecast."""
        reachable = self.served["reachable"].sum()
        return float(self.served["served"].sum() / reachable) if reachable else 1.0

    @property
    def folder(self) -> Path:
        """Where the record's files are. docs/study/records.md describes them."""
        if self._folder.identity() != self._identity:
            raise RuntimeError(f"the record in {self._folder.path} has since been replaced or removed; give each run a folder of its own")
        return self._folder.path

    @cached_property
    def setpoints(self) -> pd.DataFrame:
        """`session`, `device`, `p_kw` and `q_kvar`, positive into the network. A failed session has no rows.

        `time_s` is when the device first got the setpoint. It is missing if a fault kept it from the device.
        """
        rows = _tables.read_result(self.folder / "setpoints.csv").dropna(subset="session").astype({"session": "int64", "device": "int64"})
        first = rows.sort_values(["session", "device", "time_s"]).drop_duplicates(["session", "device"], ignore_index=True)
        return first[["session", "device", "p_kw", "q_kvar", "time_s"]]

    @cached_property
    def positions(self) -> pd.DataFrame:
        """`session`, `device` and the committed `position` of each regulator and capacitor. A failed session has no rows."""
        path, columns = self.folder / "positions.csv", ["session", "device", "position"]
        rows = _tables.read_result(path).query("time_s.isna()") if path.exists() else pd.DataFrame(columns=columns)
        return rows[columns].astype("int64").drop_duplicates().sort_values(columns, ignore_index=True)

    @cached_property
    def envelopes(self) -> pd.DataFrame:
        """`session`, `device`, `export_kw`, `import_kw` and `reason` for each connection. A failed session has no rows."""
        path, columns = self.folder / "envelopes.csv", ["session", "device", "export_kw", "import_kw", "reason"]
        rows = _tables.read_result(path) if path.exists() else pd.DataFrame(columns=columns)
        return rows[columns].sort_values(columns[:2], ignore_index=True)

    @cached_property
    def events(self) -> pd.DataFrame:
        """What each bus did and when, such as `forecast`, `converged` and `apply`."""
        return _tables.read_result(self.folder / "events.csv").sort_values("time_s", kind="stable", ignore_index=True)

    @cached_property
    def excursions(self) -> pd.DataFrame:
        """How far and for how long the simulated network was beyond its limits, in each stage of each session."""
        return _tables.read_result(self.folder / "excursions.csv")

    @cached_property
    def comparison(self) -> pd.DataFrame:
        """Under weather: time outside the limits, curtailment and cost, for the sessions and for three kinds of local control."""
        return _tables.read_result(self.folder / "comparison.csv").set_index("control")

    @cached_property
    def exceeded(self) -> pd.DataFrame:
        """With best effort, each `limit` that a `bus` declared to be exceeded in a `session`, and the greatest possible `excess`."""
        return self._declared("exceeded.csv")

    @cached_property
    def exposed(self) -> pd.DataFrame:
        """The same for each limit that left-out devices may break, if they do not do what is expected of them."""
        return self._declared("exposed.csv")

    def _declared(self, name: str) -> pd.DataFrame:
        path = self.folder / name
        return _tables.read_result(path) if path.exists() else pd.DataFrame(columns=["session", "bus", "limit", "excess"])

    def verify(self, *, threads: int | None = None, progress: bool | None = None) -> Verdict:
        """Checks every promise, with an AC power flow and a central solver that the controllers never saw."""
        with long_work("verifying", threads, progress) as job:
            verdict = json.loads(self._case.verify(self.folder, job))
        breaches = pd.DataFrame(verdict["breaches"], columns=["promise", "source", "session", "detail"])
        return Verdict(pd.DataFrame(verdict["sessions"]), breaches, pd.DataFrame(verdict["served"]))

    def report(
        self,
        path: str | PathLike[str] | None = None,
        *,
        title: str = "Feederwide",
        threads: int | None = None,
        progress: bool | None = None,
    ) -> Report:
        """Draws the record as a web page, and saves it as `path` if that is given."""
        with long_work("drawing", threads, progress) as job:
            page = Path(self._case.report(self.folder, title, job)).read_text(encoding="utf-8")
        if path is not None:
            Path(path).write_text(page, encoding="utf-8")
        return Report(page)

    def to_pandapower(self, net: Any, session: int | None = None) -> None:
        """Puts the setpoints of one session into the pandapower network that the case was made from.

        `session` is by default the last one that has setpoints. Each device's own `sgen` or `storage` row gets its powers.
        A device without such a row, for example a `gen` or one that was added to the case, becomes a new `sgen`.
        The network's loads are not changed.
        """
        apply_to_pandapower(net, self._devices, self.setpoints, session)

    def __repr__(self) -> str:
        applied = (self.sessions["outcome"] == "applied").sum()
        return f"<Record: {applied} of {len(self.sessions)} sessions applied everywhere in 60 s>"
