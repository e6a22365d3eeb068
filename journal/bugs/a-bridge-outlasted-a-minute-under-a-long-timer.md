# A bridge outlasted a minute under a long timer

Found by [a check of the sweeps](../changeover.md#a-bridge-outlasted-its-minute).

**Seen.** With a `revert_s` of 120, a device that was lost in a changeover kept its bridge for 120 s, against the 60 s of promise 2.

**Cause.** A bridge's timers had the length of the claim.

**Fix.** Only the timer of real power fences former holders. So the separate limit and the curve get 55 s at most, and the next setpoint gives them the claim again.

**Still open.** A limit that carries the setpoints, keeps a fallback cap and stays lifted has the claim as its only timer. Without that bridge, such an inverter would fall to its cap in every changeover.

**Cost.** Up to four more writes a changeover, with a `revert_s` over 55. Sessions still keep room for a whole timer, since a former host may have run 0.3.0.

**Test.** `a_bridge_has_shorter_timers_than_a_long_claim`. `a_bridge_is_gone_within_a_minute_under_a_long_timer_too` passes as well, but only because the simulator's plain device now ends each bridge as the driver does.
That device is kinder than the driver where a limit also keeps a fallback cap, so the sweeps cannot find what is left of this bug.
