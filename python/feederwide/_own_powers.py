"""What an imported network's devices inject by themselves, which is the case's state without control."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from ._case import Case

# A difference below this share of a device's rating is the noise of the other tool's power flow.
NOISE = 1e-4


def keep_own_powers(case: Case, injected: Mapping[int, Any]) -> None:
    """Fills in `q_kvar` and `own_share`. `injected` has the complex kVA of devices, in all sessions or in each.

    A real part that is not a number stands for what the device prefers.
    """
    if not injected:
        return
    rows = case.forecast[case.forecast["device"].isin(list(injected))]
    by_session = np.array([np.broadcast_to(kva, len(case.sessions)) for kva in injected.values()], complex)
    places = rows["device"].map({device: place for place, device in enumerate(injected)})
    own = by_session[places.to_numpy(int), rows["session"].to_numpy(int) - 1]
    noise = NOISE * rows["device"].map(case.devices.set_index("device")["s_max_kva"]).to_numpy(float)
    preferred, least, most = rows[["p_kw", "p_min_kw", "p_max_kw"]].to_numpy(float).T
    if (has_q := abs(own.imag) > noise).any():
        case.forecast = case.forecast.astype({"q_kvar": float})
        case.forecast.loc[rows.index[has_q], "q_kvar"] = own.imag[has_q].round(6)
    if (differs := (abs(own.real - preferred.clip(least, most)) > noise) & (abs(preferred) > noise)).any():
        case.forecast.loc[rows.index[differs], "own_share"] = (own.real[differs] / preferred[differs]).round(7) + 0.0
