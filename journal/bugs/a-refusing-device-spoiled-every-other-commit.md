# A device that refuses setpoints spoiled every other commit

Found by the review of 0.2.0's device driver.

D6.

**How it showed.** An inverter lacked `VarSet`, or refused every value. Sessions 1, 3 and 5 counted on it, and were 0.044 pu over the limit.

**Cause.** A release that succeeded made the device ready again. And discovery checked only the switch and the timer.

**Fix.** Discovery checks every point that is written. After a refusal the device stays out until a *rehearsal* passes, which writes the refused values with the switches off.
If the first rehearsal passes already, it says nothing of the cause, and the device rests for 30 minutes, doubling up to a day.

**Left over.** The first refusal after a start of the node, or after a rest, still voids one commit, and the status says so.

**Tests.** `a_device_that_refuses_a_value...` and `one_whose_setpoint_fails_only_as_it_is_put_in_force_is_rested`, in `crates/core/supervisor/tests/visits.rs`.
`a_rehearsal_shows_a_refusal...`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.

**That rest also hit healthy devices,** whose writes were answered late for a while. Their values had landed, so the rehearsal had nothing to write, passed at once, and so earned the 30 minutes.
A rehearsal now always writes the switch of real power off. So it fails for as long as writes are late, and the device is back with the first that passes.
If the line recovers just before the first, that still says nothing. So no answer is now a cause of its own, whose first rest is waived. A device that hangs only as it is switched on voids one more commit for that.
