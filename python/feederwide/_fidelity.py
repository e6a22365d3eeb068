"""How far an imported case is from the network that it was made of. One that is known to differ is refused."""

import warnings
from collections.abc import Iterable, Mapping

import numpy as np
import pandas as pd

from . import _native
from ._errors import UnsupportedElement

MOST_LISTED = 5
MOST_COMPARED = 24


class ImportMismatch(UnsupportedElement, UserWarning):
    """The case would differ from its network, so that proved setpoints may break a limit there.

    It is raised, unless the import's `accept` names each difference. Then it is a warning.
    """


class Mismatches:
    """The known differences of one import. Each has the name by which it is accepted."""

    def __init__(self, accept: Iterable[str]) -> None:
        self.accepted = [accept] if isinstance(accept, str) else list(accept)
        self.found: list[tuple[str, str]] = []

    def add(self, name: str, problem: str) -> str:
        """Returns the `problem`, for a note."""
        self.found.append((name, problem))
        return problem

    def settle(self) -> None:
        """Refuses the import, or warns of what was accepted."""
        accepted = {name.lower() for name in self.accepted}
        if refused := [(name, problem) for name, problem in self.found if name.lower() not in accepted]:
            names = list(dict.fromkeys([*self.accepted, *(name for name, _ in refused)]))
            problems = [problem for _, problem in refused[:MOST_LISTED]]
            raise ImportMismatch("\n".join([*problems, f"To import it all the same, and answer for these differences yourself, give accept={names}"]))
        for _, problem in self.found:
            warnings.warn(ImportMismatch(problem), stacklevel=3)

    def record_in(self, buses: pd.DataFrame) -> None:
        """Names the accepted differences at each source, so that they stay with the case."""
        if self.found:
            buses.loc[buses["parent"].isna(), "differs_in"] = ", ".join(dict.fromkeys(name for name, _ in self.found))

    def compare_voltages(self, differences: "pd.Series[float] | None", tool: str) -> str:
        """Returns a note on the greatest of the `differences`, per unit. They are indexed by place, and None without a power flow."""
        return self._compare(differences, tool, "voltages", "{:.2g} pu", _native.VOLTAGE_TOLERANCE_PU)

    def compare_loadings(self, differences: "pd.Series[float] | None", tool: str) -> str:
        """As `compare_voltages`, for currents as shares of their limits."""
        return self._compare(differences, tool, "currents", "{:.2%} of the limit", _native.CURRENT_TOLERANCE_SHARE)

    def compare_sessions(self, differences: "Mapping[int, pd.Series[float] | None]", tool: str) -> list[str]:
        """As `compare_voltages`, for sessions of the finished case without control. There is a note only if something is amiss."""
        notes = [f"session {session} has no power flow without control, so it was not compared with {tool}" for session, own in differences.items() if own is None][:1]
        sizes = {session: own.abs().fillna(float("inf")) for session, own in differences.items() if own is not None}
        worst = max(sizes, key=lambda session: sizes[session].max(), default=None)
        if worst is not None and sizes[worst].max() > _native.VOLTAGE_TOLERANCE_PU and "voltages" not in dict(self.found):
            problem = f"without control, session {worst} is {sizes[worst].max():.2g} pu from {tool}, at {sizes[worst].idxmax()}, so studies of the case may be wrong"
            notes.append(self.add(self.found[0][0] if self.found else "voltages", problem))  # a known difference may be its cause
        return notes

    def _compare(self, differences: "pd.Series[float] | None", tool: str, what: str, amount: str, tolerance: float) -> str:
        if differences is None:
            return self.add(what, f"{what} could not be compared with {tool}, because that or the case has no power flow")
        sizes = differences.abs().fillna(float("inf"))
        note = f"{what} differ from those of {tool} by up to {amount.format(sizes.max())}, at {sizes.idxmax()}"
        if sizes.max() <= tolerance:
            return note
        return self.add(what, f"{note}; the tolerance is {amount.format(tolerance)}, so setpoints that are proved for the case may break a limit there")


def compared_sessions(count: int) -> list[int]:
    """All of a short run, and those of a long one at even distances."""
    return [round(session) for session in np.linspace(1, count, min(count, MOST_COMPARED)).tolist()]


def beyond_room(differences: "pd.Series[float]", room_pu: float, buses: pd.DataFrame, v_pu: "pd.Series[float]") -> "pd.Series[float]":
    """What the limits do not allow for, if they were narrowed by `room_pu` in all for an error that grows across the band."""
    least, most = buses["v_min_pu"].min(), buses["v_max_pu"].max()
    stretch = (max(most, v_pu.max()) - min(least, v_pu.min())) / (most - least) if most > least else 1.0
    return (differences.abs() - float(stretch * room_pu)).clip(lower=0)
