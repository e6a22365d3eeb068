"""The types of a case's columns. A user's own column keeps its text, unless numbers would be written back just the same."""

import re
from typing import Any

import numpy as np
import pandas as pd

# These look like numbers in some rows, but `12` is a pair of phases, `1 -1` is a matrix, and `0417` is a name.
TEXT_COLUMNS = ["phases", "connection", "ratio", "angle_deg", "name"]
ID_COLUMNS = ["bus", "parent", "device", "session", "from_bus", "to_bus"]
# Integers that may be missing. As floats they would lose digits above 2**53.
OPTIONAL_ID_COLUMNS = ["parent", "device", "element", "candidate", "vote"]
UNITS = ("_pu", "_kw", "_kvar", "_kva", "_kwh", "_price", "_share", "_exponent", "_hour")
WITHOUT_UNITS = {
    "buses": ["referral", "jump_headroom", "jump_allowed"],
    "devices": ["q_per_p", "soc"],
    "sessions": ["hour", "profiles"],
    "coordinates": ["x", "y"],
    "switches": ["switch", "closed", "was_closed"],
    "steppers": ["step", "lowest", "highest", "position", "wear"],
    "outlook": ["hour"],
    "storage": ["round_trip"],
}
TRUTHS = {"True": True, "False": False}


def is_quantity(table: str, column: str) -> bool:
    """Whether only the values of a column matter, and not how they are spelt."""
    return column.endswith(UNITS) or column in ("cost_p", "cost_pp", "cost_qq", *WITHOUT_UNITS.get(table, []))


def typed(column: str, cells: "pd.Series[Any]") -> "pd.Series[Any]":
    """Any other column, from its text."""
    texts = set(cells.dropna().tolist())
    has_gaps = cells.hasnans or column in OPTIONAL_ID_COLUMNS

    def replaced(values: dict[str, Any], kind: Any) -> "pd.Series[Any]":
        places = pd.Index(list(values), dtype=object).get_indexer(pd.Index(cells, dtype=object))  # an empty cell gets the last
        return pd.Series([*values.values(), *[None] * has_gaps], dtype=object).astype(kind).take(places).set_axis(cells.index)

    if column in TEXT_COLUMNS:
        return as_text(cells, texts)
    integer = r"\+?[0-9]{1,20}(\.0)?" if column in ID_COLUMNS else r"0|-?[1-9][0-9]{0,17}"
    if (texts or column in ID_COLUMNS + OPTIONAL_ID_COLUMNS) and all(re.fullmatch(integer, text) for text in texts):
        values = {text: int(text.removesuffix(".0")) for text in texts}
        if (greatest := max(values.values(), default=0)) < 2**64:
            kind = "Int64" if greatest < 2**63 else "UInt64"
            return replaced(values, kind if has_gaps else kind.lower())
    if all(re.fullmatch(r"-?[0-9]+(\.[0-9]+)?(e[-+][0-9]+)?", text) and repr(float(text)) == text for text in texts):
        return cells.astype(np.float64)
    return replaced(TRUTHS, "boolean" if has_gaps else "bool") if texts <= TRUTHS.keys() else as_text(cells, texts)


def as_text(cells: "pd.Series[Any]", texts: set[str]) -> "pd.Series[Any]":
    """pandas's own type for text cannot hold the bytes that are not UTF-8."""
    return cells if re.search("[\udc80-\udcff]", "".join(texts)) else cells.astype("str").where(cells.notna())
