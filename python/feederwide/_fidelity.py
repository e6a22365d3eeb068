"""Telling the user how far an imported case is from the network that it was made of."""

import warnings

import pandas as pd

from . import _native


class ImportMismatch(UserWarning):
    """The power flow of an imported case differs from that of the source tool by more than the tolerance."""


def compare_voltages(ours: "pd.Series[float] | None", theirs: "pd.Series[float] | None", tool: str) -> str:
    """Returns a note on the greatest difference, and warns with it if that is beyond the tolerance.

    Both are magnitudes per unit, indexed by a name for each place. None means that no power flow was found.
    """
    return _compare(ours, theirs, tool, "voltages", "{:.2g} pu", _native.VOLTAGE_TOLERANCE_PU)


def compare_loadings(ours: "pd.Series[float] | None", theirs: "pd.Series[float] | None", tool: str) -> str:
    """As `compare_voltages`, for currents as shares of their limits."""
    return _compare(ours, theirs, tool, "currents", "{:.2%} of the limit", _native.CURRENT_TOLERANCE_SHARE)


def _compare(
    ours: "pd.Series[float] | None", theirs: "pd.Series[float] | None", tool: str, what: str, amount: str, tolerance: float
) -> str:
    if ours is None or theirs is None:
        note = f"{what} could not be compared with {tool}, because {'the case' if ours is None else 'that'} has no power flow"
    else:
        differences = (ours - theirs.reindex(ours.index)).abs().fillna(float("inf"))
        note = f"{what} differ from those of {tool} by up to {amount.format(differences.max())}, at {differences.idxmax()}"
        if differences.max() <= tolerance:
            return note
        note += f"; the tolerance is {amount.format(tolerance)}, so setpoints that are proved for the case may break a limit there"
    warnings.warn(note, ImportMismatch, stacklevel=4)
    return note
