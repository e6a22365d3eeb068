"""The devices of the trials without standbys, as a node's `plant` driver reads and writes them.

They take any value. Their revert timers never run out, so only a node can make one drop a setpoint.
"""

from dataclasses import dataclass

NO_LIMIT = 1e300


@dataclass
class Device:
    id: int
    timer_s: int = 0
    p: float = 0.0
    q: float = 0.0
    # The session of `p` and `q`, and the same again while they are in force.
    written: int | None = None
    session: int | None = None

    def serve(self, request):
        """Returns the answer, and whether the request gave or took a setpoint."""
        if request == "Read":
            return self._reading(), False
        if request["Write"]["holder"] != self.timer_s:
            return {"Err": dict(cause="Outdated", writes="None")}, False
        is_order = self._change(request["Write"]["change"])
        return self._reading(), is_order

    def _change(self, change):
        match change:
            case {"Claim": timer_s}:
                self.timer_s = timer_s
                return False
            case {"Hold": [session, power, *_]}:
                self.written, self.session, self.p, self.q = session, session, power["p"], power["q"]
                return True
            case {"Rehearse": _} | "Fallback":
                return False
            case "Release" | {"Bridge": _}:
                self.session = None
                return True
            case "Renew":
                # This is a write of the enable switch, so it would undo a release.
                before, self.session = self.session, self.written
                return before != self.session
        raise ValueError(f"device {self.id} was sent {change}, which the audit does not expect")

    def _reading(self):
        is_in_force = self.session is not None
        values = {"p": self.p, "curve": [{"v_pu": v_pu, "q": self.q} for v_pu in (0.9, 1.0, 1.0, 1.1)]}
        lasts = dict(secs=self.timer_s, nanos=0) if self.timer_s else None
        contents = dict(holder=self.timer_s, lasts=lasts, values=values, is_in_force=is_in_force, is_whole=is_in_force, position=0)
        capability = dict(p_min=-NO_LIMIT, p_max=NO_LIMIT, q_min=-NO_LIMIT, q_max=NO_LIMIT, s_max=NO_LIMIT)
        resolution = dict(p=None, q=None, lacks_curves=True, capability=capability)
        state = dict(lacks_fallback=False, lacks_q_meter=False, service="Running", is_local=False, is_polled=False)
        return {"Ok": dict(contents=contents, resolution=resolution, reading_time=dict(secs=0, nanos=0), **state)}
