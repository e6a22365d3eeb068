"""A Modbus register does not say which session its value is from. So each bus gets one more device, its *marker*.

The forecast pins a marker at a few milliwatts that spell the session, and whether the forecast is the provisional one.
For example, 14 mW is the real forecast of session 7, and 15 mW its provisional one.
"""

from network import append_rows, read_rows

FIRST = 10**12


def is_marker(device):
    return device >= FIRST


def add_to_case(folder):
    added = [dict(device=FIRST + int(row["bus"]), bus=row["bus"]) for row in read_rows(folder / "buses.csv")]
    pinned = dict(kind="flex", s_max_kva=0.1, q_per_p=0, cost_p=0, cost_pp=0, cost_qq=0)
    append_rows(folder / "devices.csv", [device | pinned for device in added])
    for session in read_rows(folder / "sessions.csv"):
        nothing = dict(session=session["session"], p_kw=0, p_min_kw=0, p_max_kw=0)
        append_rows(folder / "forecast.csv", [device | nothing for device in added])


def mark(rows, session, is_provisional):
    pinned = dict.fromkeys(("p_kw", "p_min_kw", "p_max_kw"), (2 * session + is_provisional) * 1e-6)
    return [row | pinned if is_marker(row.get("device", 0)) else dict(row) for row in rows]


def session_of(p_mw):
    return None if p_mw is None else round(p_mw * 1e9) // 2


def is_provisional(p_mw):
    return round(p_mw * 1e9) % 2 == 1
