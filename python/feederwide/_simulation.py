"""A run that is stepped from Python, around a plant of your own."""

import json
from os import PathLike
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from . import _tables
from ._case import Case, in_range
from ._errors import require
from ._record import Record, RecordFolder

# The longest that Ctrl-C has to wait, in virtual time.
LONGEST_STEP_S = 1.0


class Simulation:
    """The controllers of a case in virtual time, which passes only when you call `advance`.

    The case's sessions are issued at 0 s and then every `period_s`. The arguments are those of `Case.simulate`, less `weather`, `wrong_records` and `bad_sensor`.
    """

    def __init__(self, case: Case, out: str | PathLike[str] | None = None, *, threads: int | None = None, **settings: Any) -> None:
        require("threads", threads, 1)
        self._case, self._devices, self._folder = case._checked(), case.devices.copy(), RecordFolder(out)
        self._run = self._case.boot(self._folder.path, in_range(**settings), threads)
        self._read_orders()

    @property
    def time_s(self) -> float:
        """The time since the first forecast."""
        return self._run.position()[0]

    @property
    def next_session(self) -> int | None:
        """The first session that has not been issued, or None if all have."""
        return self._run.position()[1]

    @property
    def findings(self) -> pd.DataFrame:
        """What the controllers now say of the sensors and the records. docs/operate/measurements.md has the columns."""
        rows = []
        for bus, fields, texts in self._run.findings():
            suspects, discrepancies = json.loads(fields)
            rows += [{"bus": bus, "kind": "sensor", "text": text} | one for one, text in zip(suspects + discrepancies, texts, strict=True)]
        return pd.DataFrame(rows, columns=["bus", "kind", "device", "fault", "recorded", "found", "factor", "kw", "minutes", "text"])

    def forecast(self, rows: pd.DataFrame) -> None:
        """Replaces the whole forecast of the next session. `rows` has the columns of `Case.forecast`, and needs no `session`."""
        with _tables.as_files({"forecast": rows.assign(session=self.next_session)}) as folder:
            self._run.read_forecast(folder / "forecast.csv")

    def measure(self, lines: pd.DataFrame, p_kw: ArrayLike | None = None, q_kvar: ArrayLike | None = None, v_pu: ArrayLike | None = None) -> None:
        """Gives the buses their meters' readings. Call it about once a second, since each lasts only for five.

        `lines` is indexed by bus, and has `v_pu`, and the `i_pu` and `p_kw` of the line into it. Export is negative.
        With a column `phase`, from 1 to 3, a bus has one row for each phase.
        `p_kw` is what each device injects, in the order of `orders`. Without it, shedding is slower to take effect.
        `q_kvar` is the same for reactive power, and `v_pu` for its voltage. Voltages correct the model. A value that is NaN or not given is not measured.
        """
        phases = lines["phase"].tolist() if "phase" in lines else [0] * len(lines)
        if "phase" in lines and not set(phases) <= {1, 2, 3}:
            raise ValueError(f"a meter's phase must be 1, 2 or 3, and not {next(it for it in phases if it not in (1, 2, 3))!r}")
        buses = zip(lines.index.tolist(), map(int, phases), lines[["v_pu", "i_pu", "p_kw"]].to_numpy(float).tolist(), strict=True)
        columns = (np.asarray([np.nan] * len(self.orders) if given is None else given, float).tolist() for given in (p_kw, q_kvar, v_pu))
        is_unread = p_kw is None and q_kvar is None and v_pu is None
        devices = () if is_unread else zip(self.orders.index.tolist(), zip(*columns, strict=True), strict=True)
        self._run.measure(list(buses), list(devices))

    def advance(self, seconds: float) -> bool:
        """Lets time pass, and returns whether `orders`, `limits` or `positions` has changed."""
        require("seconds", seconds, 0.0, 1e9)
        steps, rest = divmod(seconds, LONGEST_STEP_S)
        has_news = any([self._run.advance(step) for step in [LONGEST_STEP_S] * int(steps) + [rest]])
        if has_news:
            self._read_orders()
        return has_news

    def q_kvar(self, v_pu: ArrayLike) -> NDArray[np.float64]:
        """The reactive power that each device heads for at its terminal voltage, in the order of `orders`."""
        spans, beyond = np.diff(self._corner_v_pu), np.asarray(v_pu, float).reshape(-1, 1) - self._corner_v_pu[:, :-1]
        shares = np.clip(beyond / np.maximum(spans, 1e-12), 0, 1)
        q_kvar: NDArray[np.float64] = self._corner_q_kvar[:, 0] + (shares * np.diff(self._corner_q_kvar)).sum(axis=1)
        return q_kvar

    def finish(self) -> Record:
        """Lets the sessions that have been issued come to their end. The record holds the forecasts that they had."""
        self._run.finish()
        return Record(self._case, self._devices, self._folder)

    def _read_orders(self) -> None:
        columns = ["device", "state", "session", "p_kw", "response_s", "corner_v_pu", "corner_q_kvar"]
        orders = pd.DataFrame(self._run.orders(), columns=columns).set_index("device").sort_index()
        self._corner_v_pu, self._corner_q_kvar = (np.array(list(orders[name]), float).reshape(-1, 4) for name in columns[-2:])
        self.orders = orders.astype({"session": "Int64"})
        """What each device is steering by, in the order of their numbers. docs/study/python.md has the columns."""
        limits = pd.DataFrame(self._run.limits(), columns=["device", "session", "export_kw", "import_kw"])
        self.limits = limits.astype({"session": "Int64"}).set_index("device")
        """What each connection keeps to. Those of its default control have no `session`."""
        self.positions = pd.Series(self._run.positions(), dtype=int, name="position").rename_axis("device")
        """Where each regulator and capacitor of `Case.steppers` stands."""
