"""A device behind py20305 that does as it is told. It appends each change to a file."""

import json
import time

from py20305.connectors.base import BaseConnector


class Inverter(BaseConnector):
    def __init__(self, log, rating_w, sun_w, modes):
        self.log, self.rating_w, self.sun_w, self.modes = log, rating_w, sun_w, modes
        self.told = {"w": None, "var": None}

    def take(self, quantity, value):
        if value != self.told[quantity]:
            self.told[quantity] = value
            with open(self.log, "a") as log:
                print(json.dumps({"at_s": time.time(), **self.told}), file=log)

    async def update_p_lim(self, params):
        self.take("w", params["p_lim_w"] * self.rating_w / 100 if params.get("p_lim_mode_enable") else None)

    async def update_target_w(self, params):
        self.take("w", params.get("watts"))

    async def update_target_var(self, params):
        self.take("var", params.get("var"))

    async def update_const_q(self, params):
        self.take("var", params["const_q_pct"] * self.rating_w / 100 if params.get("const_q_mode_enable") else None)

    async def update_qv(self, params):
        if params.get("qv_mode_enable"):
            self.told["curve"] = list(zip(params["qv_curve_v_pts"], params["qv_curve_q_pts"], strict=True))
        self.take("var", params["qv_curve_q_pts"][1] * self.rating_w / 100 if params.get("qv_mode_enable") else None)

    async def fetch_monitoring(self):
        told_w = self.sun_w if self.told["w"] is None else self.told["w"]
        return {"W": min(told_w, self.sun_w or self.rating_w), "Var": self.told["var"] or 0, "V": 230, "Hz": 50}

    async def fetch_nameplate(self):
        return {"WMaxRtg": self.rating_w, "VarMaxInjRtg": self.rating_w, "VNomRtg": 230, "CtrlModes": self.modes}

    async def fetch_configuration(self):
        return {"WMax": self.rating_w, "VarMaxInj": self.rating_w, "CtrlModes": self.modes, "DoeModesEnabled": 15}

    async def fetch_status(self):
        return {"connectStatus": {"value": 7}, "stateOfChargeStatus": {"value": 4000}}
