"""The planning forecast, from recent readings."""

import pandas as pd

from . import _native, _tables

RANGE = ["p_kw", "p_min_kw", "p_max_kw"]


def for_high_sun(rows: pd.DataFrame, readings: pd.DataFrame, unix_s: float) -> pd.DataFrame:
    """One session's `rows` for a clear sky, with each solar plant at its highest share of that in the 30 minutes up to `unix_s`.

    `readings` has the columns of a host's history, of which it needs `unix_s`, `device` and `p_kw`. See docs/operate/publishing.md.
    A plant that is planned for less keeps its clear sky as `unattended_kw`.
    """
    is_device = rows.device.notna()
    clear = dict(zip(map(int, rows.device[is_device]), rows.loc[is_device, RANGE].to_numpy(float).tolist(), strict=True))
    if len(clear) < is_device.sum():
        raise ValueError("rows: a device is repeated; give the rows of one session")
    with _tables.as_files({"readings": readings.astype({"device": "Int64"})}) as folder:
        planned = clear | _native.high_sun(clear, folder / "readings.csv", unix_s)
    rows = rows.astype(dict.fromkeys(RANGE, float))
    clear_kw = rows.p_kw.copy()
    rows.loc[is_device, RANGE] = list(planned.values())
    return rows.assign(unattended_kw=clear_kw.where(rows.p_kw < clear_kw))
