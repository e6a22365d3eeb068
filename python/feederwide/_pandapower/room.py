"""Room inside the limits of a balanced case, for what its shunts do and the fixed loads that stand for them do not.

A shunt `y` is frozen at its voltage `v₀`, so at `v` it draws `ȳ (v² - v₀²)` more than the case has. With every voltage in its
band, that bounds the further power in each line, and so the further current and the further drop along each path.
"""

import numpy as np
import pandas as pd

from .model import Model
from .network import Bus

# The bounds are linear. This allows for the further losses, and for the other loads' currents, which follow the voltage.
NONLINEAR_MARGIN = 1.25
# Where shunts need more than these shares of a band or of a rating, the case gets three phases, and so has them exactly.
MOST_OF_BAND, MOST_OF_RATING = 0.05, 0.05
DIGITS = 4


def narrowed(table: pd.DataFrame, model: Model, buses: dict[int, Bus]) -> pd.DataFrame | None:
    """The `table` of buses with that room. None if it is too much, or would shut out the network's own state."""
    limits, referrals = table.set_index("bus"), pd.Series({number: bus.referral for number, bus in buses.items()})
    band, own = limits[["v_min_pu", "v_max_pu"]].to_numpy(float), (model.own_voltages()[limits.index] * referrals).to_numpy()
    shunts = np.array([model.shunts[number][0] for number in buses]) / referrals.to_numpy() ** 2
    more = shunts.conj()[:, None] * (band**2 - own[:, None] ** 2)
    p, q = np.sort(more.real), np.sort(more.imag)  # the least and the greatest
    parents = limits.index.get_indexer(pd.Index(limits["parent"].fillna(-1)))
    fed = np.flatnonzero(parents >= 0)
    for at in fed[::-1]:
        p[parents[at]] += p[at]
        q[parents[at]] += q[at]
    per_power = NONLINEAR_MARGIN / band[:, :1].clip(min=0.5)
    drops = np.nan_to_num(limits[["r_pu"]].to_numpy(float) * p + limits[["x_pu"]].to_numpy(float) * q) * per_power
    for at in fed:
        drops[at] += drops[parents[at]]
    inwards = (drops[:, ::-1] * [1, -1]).clip(min=0).round(DIGITS)
    inner = band + inwards * [1, -1]
    shares = np.nan_to_num(np.hypot(abs(p).max(axis=1), abs(q).max(axis=1)) * per_power[:, 0] / limits["i_max_pu"].to_numpy(float))
    held, holds = (((ends[:, 0] <= own) & (own <= ends[:, 1]))[fed].all() for ends in (band, inner))
    if (inwards > MOST_OF_BAND * abs(np.diff(band))).any() or shares.max() > MOST_OF_RATING or (held and not holds):
        return None
    return table.assign(v_min_pu=inner[:, 0], v_max_pu=inner[:, 1], i_max_pu=table["i_max_pu"] * (1 - shares.round(DIGITS)))


def note_on(table: pd.DataFrame, inner: pd.DataFrame) -> str:
    band = ["v_min_pu", "v_max_pu"]
    most_pu, share = (table[band] - inner[band]).abs().to_numpy().max(), (1 - inner["i_max_pu"] / table["i_max_pu"]).fillna(0).max()
    return f"shunts and line charging became fixed loads. To allow for that, limits are narrowed by up to {most_pu:.4f} pu and {share:.1%}"
