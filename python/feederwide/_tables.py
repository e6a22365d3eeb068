"""DataFrames to and from the CSV files of a case or a record."""

import csv
import hashlib
import io
import re
from collections.abc import Hashable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Final

import numpy as np
import pandas as pd

from . import _native
from ._columns import OPTIONAL_ID_COLUMNS, TEXT_COLUMNS, is_quantity, typed
from ._errors import FileError, InputError

KEEP_BYTES: Final = "surrogateescape"
# Older versions of pandas get the last digit of some numbers wrong unless asked not to. Newer ones warn if they are asked.
PANDAS_VERSION = tuple(int(part) for part in pd.__version__.split(".")[:2])
EXACT_NUMBERS: dict[str, Any] = {"float_precision": "round_trip"} if PANDAS_VERSION < (3, 1) else {}

# A case takes no smaller device, and no larger one. Limits such as 9999 MW stand for none too.
LEAST_KVA, MOST_KVA = 1e-3, 1e6
# The costs of an imported device of each kind: `cost_p`, and then `cost_pp` and `cost_qq` for a rating of 1 MVA.
TYPICAL_COSTS = {"solar": (-15, 10, 2), "battery": (95, 60, 2)}


def typical_costs(kind: str, s_max_kva: Any) -> dict[str, Any]:
    cost_p, cost_pp, cost_qq = TYPICAL_COSTS[kind]
    return {"cost_p": cost_p, "cost_pp": 1000 * cost_pp / s_max_kva, "cost_qq": 1000 * cost_qq / s_max_kva}


def matrix_cell(matrix: Any) -> str | None:
    """Row by row with spaces between the numbers, and empty for zero."""
    return " ".join(f"{number + 0.0:.12g}" for number in np.ravel(matrix)) if np.any(matrix) else None


def read(path: Path) -> pd.DataFrame:
    """A table of a case, with the cells that the command sees. `write` gives them back, even those that are not UTF-8."""
    plain = _native.plain_csv(path)
    options: dict[str, Any] = {"keep_default_na": False, "na_values": [""], "encoding_errors": KEEP_BYTES, "low_memory": False} | EXACT_NUMBERS
    titles = next(csv.reader(as_text(plain)))
    as_written = {at: object for at, title in enumerate(titles) if not is_quantity(path.stem, title)}
    table: pd.DataFrame = pd.read_csv(io.BytesIO(plain), header=0, names=range(len(titles)), dtype=as_written, **options)
    for at in as_written:
        table[at] = typed(titles[at], table[at])
    used = [at for at, title in enumerate(titles) if title or table[at].notna().any()]
    return table[used].set_axis([titles[at] for at in used], axis=1)


def read_rows(path: Path) -> list[dict[str, str]]:
    """The same cells as text."""
    return list(csv.DictReader(as_text(_native.plain_csv(path))))


def as_text(plain: bytes) -> io.TextIOWrapper:
    return io.TextIOWrapper(io.BytesIO(plain), "utf-8", KEEP_BYTES, newline="")


def read_result(path: Path) -> pd.DataFrame:
    """A table of a record."""
    types = dict.fromkeys(TEXT_COLUMNS, "str") | dict.fromkeys(OPTIONAL_ID_COLUMNS, "Int64")
    table: pd.DataFrame = pd.read_csv(path, dtype=types, low_memory=False, **EXACT_NUMBERS)
    return table


def write(tables: Mapping[str, pd.DataFrame], folder: Path) -> None:
    """An index that has a name, such as `bus`, counts as a column."""
    for name, table in tables.items():
        index_is_data = all(level is not None and level not in table.columns for level in table.index.names)
        table.to_csv(folder / f"{name}.csv", index=index_is_data, errors=KEEP_BYTES)


def fingerprint(tables: Mapping[str, pd.DataFrame]) -> bytes:
    """Changes whenever the tables do."""
    digest = hashlib.blake2b()
    for name, table in tables.items():
        digest.update(repr((name, table.index.names, list(table.dtypes.items()))).encode())
        has_objects = np.array([kind == np.object_ for kind in table.dtypes], bool)  # pandas can hash only text that is UTF-8
        digest.update(pd.util.hash_pandas_object(table.loc[:, ~has_objects]).to_numpy().tobytes())
        digest.update(ascii(table.loc[:, has_objects].to_numpy().T.tolist()).encode())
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
        with file.open(newline="", encoding="utf-8", errors=KEEP_BYTES) as text:
            reader = csv.reader(text)
            position = next(position for position, _ in enumerate(reader) if reader.line_num >= line)
        return tables[file.stem].index[position - 1 : position].tolist()[0] if position else None

    problem = re.sub(r"\brow (\d+)", lambda other: f"row {label(int(other[1]))!r}", error.problem)
    problem = re.sub(r"(\w)\.csv\b", r"\1", problem)
    return InputError(file.stem, label(error.row) if error.row else None, problem)
