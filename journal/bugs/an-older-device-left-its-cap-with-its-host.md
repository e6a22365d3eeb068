# An older device left its cap when its host died

Found by a review of the known issues.

**Seen.** An inverter of model 123 under a confirmed cap gave all its sun 30 s after its host was killed.

**Cause.** Models 123 and 124 can only revert to being off. [The first fix](a-killed-host-freed-a-load-from-its-cap.md) left them out, since the timer's length is also the claim that fences former holders.

**Fix.** A control that stands at the cap, or a battery that stands at 0, gets a timer of 0. `VArPct_RvrtTms` has the same claim, and keeps it meanwhile. Such a control counts like one of model 704 that has reverted: it holds no setpoint, and is switched off once no order needs it. Its timer is started again before it gets any other value.

**A fault of that fix,** found by tests on real processes. Beside a fixed power factor, a claim in that timer had an installer's `VArPct` taken for a leftover and switched off, and the claim stayed after the lifting. Such a device is no longer pinned while that function is on, and the timer is set back to 0.

**Set aside.** A setpoint below the cap needs its timer, or it could stand beside a later session. Giving these devices no setpoints under an order would close that, but a mild cap on a fleet would then take all of them out of control. Writing the claim back into the timer that has been stopped needs no second timer, but a make may restart it on that write, and model 123 does not show that.

**Cost.** A lifting must reach the device. Release 0.3.0 takes such a device for unclaimed and parks it, so a rollback under a cap costs it its setpoint.

**Test.** `a_cap_has_no_timer_and_a_setpoint_always_has_one`, `a_successor_marks_such_a_device_and_leaves_its_cap_without_a_timer`, and `every_make_takes_a_cap_that_sessions_solve_within_and_that_outlasts_the_node` on real processes.
