"""Room inside the limits of a balanced case, for what its shunts do and the fixed loads that stand for them do not.

`crates/tools/grid/src/shunts.rs` sizes it. The case keeps what `feederwide change` needs to do that again.
"""

import numpy as np
import pandas as pd

from .. import _native
from .._tables import matrix_cell
from .model import Model
from .network import Bus

LIMITS = ["v_min_pu", "v_max_pu", "i_max_pu"]
# Where shunts need more than these shares of a band or of a rating, the case gets three phases, and so has them exactly.
MOST_OF_BAND, MOST_OF_RATING = 0.05, 0.05


def narrowed(table: pd.DataFrame, model: Model, buses: dict[int, Bus]) -> pd.DataFrame | None:
    """The `table` of buses with that room. None if it is too much, or would shut out the network's own state."""
    limits, referrals = table.set_index("bus"), pd.Series({number: bus.referral for number, bus in buses.items()})
    band, own = limits[["v_min_pu", "v_max_pu"]].to_numpy(float), (model.own_voltages()[limits.index] * referrals).to_numpy()
    shunts = np.array([model.shunts[number][0] for number in buses]) / referrals.to_numpy() ** 2
    more = shunts.conj()[:, None] * (band**2 - own[:, None] ** 2)
    swings = np.hstack([np.sort(more.real), np.sort(more.imag)])
    parents = limits.index.get_indexer(pd.Index(limits["parent"].fillna(-1)))
    lines, outer = limits[["r_pu", "x_pu"]].to_numpy(float), np.nan_to_num(limits[LIMITS].to_numpy(float), nan=np.inf)
    inner = np.array(_native.room_for_shunts(list(zip([None if at < 0 else at for at in parents.tolist()], lines.tolist(), swings.tolist(), outer.tolist()))))
    held, holds = (((ends[:, 0] <= own) & (own <= ends[:, 1]))[parents >= 0].all() for ends in (band, inner))
    if (abs(inner[:, :2] - band) > MOST_OF_BAND * abs(np.diff(band))).any() or (inner[:, 2] < (1 - MOST_OF_RATING) * outer[:, 2]).any() or (held and not holds):
        return None
    table = table.assign(shunt_swing_pu=pd.Series(map(matrix_cell, swings), table.index), **{f"own_{limit}": table[limit] for limit in LIMITS})
    return table.assign(**dict(zip(LIMITS, np.where(np.isinf(inner), np.nan, inner).T)))


def note_on(table: pd.DataFrame, inner: pd.DataFrame) -> str:
    band = ["v_min_pu", "v_max_pu"]
    most_pu, share = (table[band] - inner[band]).abs().to_numpy().max(), (1 - inner["i_max_pu"] / table["i_max_pu"]).fillna(0).max()
    return f"shunts and line charging became fixed loads. To allow for that, limits are narrowed by up to {most_pu:.4f} pu and {share:.1%}"
