"""DataFrames to and from the CSV files of a case or a record."""

import csv
import hashlib
import re
from collections.abc import Hashable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import pandas as pd

from ._errors import FileError, InputError

# These look like numbers in some rows, but `12` is a pair of phases and `1 -1` is a matrix.
TEXT_COLUMNS = ["phases", "connection", "ratio", "angle_deg"]
ID_COLUMNS = ["bus", "session", "switch", "from_bus", "to_bus", "stepper"]
# Integers that may be missing. As floats they would lose digits above 2**53.
OPTIONAL_ID_COLUMNS = ["parent", "device", "element", "candidate", "vote"]
# Older versions of pandas get the last digit of some numbers wrong unless asked not to. Newer ones warn if they are asked.
PANDAS_VERSION = tuple(int(part) for part in pd.__version__.split(".")[:2])
EXACT_NUMBERS: dict[str, Any] = {"float_precision": "round_trip"} if PANDAS_VERSION < (3, 1) else {}

# The costs of an imported device of each kind: `cost_p`, and then `cost_pp` and `cost_qq` for a rating of 1 MVA.
TYPICAL_COSTS = {"solar": (-15, 10, 2), "battery": (95, 60, 2)}


def typical_costs(kind: str, s_max_kva: Any) -> dict[str, Any]:
    cost_p, cost_pp, cost_qq = TYPICAL_COSTS[kind]
    return {"cost_p": cost_p, "cost_pp": 1000 * cost_pp / s_max_kva, "cost_qq": 1000 * cost_qq / s_max_kva}


def matrix_cell(matrix: Any) -> str | None:
    """Row by row with spaces between the numbers, and empty for zero."""
    return " ".join(f"{number + 0.0:.12g}" for number in np.ravel(matrix)) if np.any(matrix) else None


def read(path: Path) -> pd.DataFrame:
    types = dict.fromkeys(TEXT_COLUMNS, "str") | dict.fromkeys(OPTIONAL_ID_COLUMNS, "Int64")
    table: pd.DataFrame = pd.read_csv(path, dtype=types, skipinitialspace=True, low_memory=False, **EXACT_NUMBERS)
    table = table.rename(columns=str.strip)
    if (is_empty := table.isna().all(axis=1)).any():  # as a spreadsheet leaves them. They have turned integers into floats
        table = table[~is_empty].reset_index(drop=True).astype({name: "int64" for name in ID_COLUMNS if name in table and table[name][~is_empty].notna().all()})
    return table


def write(tables: Mapping[str, pd.DataFrame], folder: Path) -> None:
    """An index that has a name, such as `bus`, counts as a column."""
    for name, table in tables.items():
        index_is_data = all(level is not None and level not in table.columns for level in table.index.names)
        table.to_csv(folder / f"{name}.csv", index=index_is_data)


def fingerprint(tables: Mapping[str, pd.DataFrame]) -> bytes:
    """Changes whenever the tables do."""
    digest = hashlib.blake2b()
    for name, table in tables.items():
        digest.update(repr((name, table.index.names, list(table.dtypes.items()))).encode())
        digest.update(pd.util.hash_pandas_object(table).to_numpy().tobytes())
    return digest.digest()


@contextmanager
def as_files(tables: Mapping[str, pd.DataFrame]) -> Iterator[Path]:
    """A temporary folder with the tables, for the compiled module to read. Its complaints then name a DataFrame's row."""
    with TemporaryDirectory(prefix="feederwide-") as folder:
        write(tables, Path(folder))
        try:
            yield Path(folder)
        except FileError as error:
            raise blame_row(error, tables) from None


def blame_row(error: FileError, tables: Mapping[str, pd.DataFrame]) -> InputError:
    """Turns an error in a file that `write` made into one that names the DataFrame, and the row by its index label."""
    file = Path(error.table)
    if file.stem not in tables:
        return InputError(None, None, error.problem)

    def label(line: int) -> Hashable | None:
        """None for the header. A row takes several lines if one of its cells has a line break."""
        with file.open(newline="", encoding="utf-8") as text:
            reader = csv.reader(text)
            position = next(position for position, _ in enumerate(reader) if reader.line_num >= line)
        return tables[file.stem].index[position - 1 : position].tolist()[0] if position else None

    problem = re.sub(r"\brow (\d+)", lambda other: f"row {label(int(other[1]))!r}", error.problem)
    problem = re.sub(r"(\w)\.csv\b", r"\1", problem)
    return InputError(file.stem, label(error.row) if error.row else None, problem)
