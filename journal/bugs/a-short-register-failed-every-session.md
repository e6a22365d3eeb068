# A short register failed every session

Found by tests of the drivers on real processes.

**Seen.** With vars in per cent of a `WMax` of 5 kW, no session of the tree converged.

**Cause.** The solver was given the published limits, and the vote the levels of the register.

**Fix.** `Resolution::confine` keeps to the levels, for every driver and mode.

**Rejected.** Narrowing the capability in the driver would also narrow the range of a device that is left out, which its register does not bound.

**Cost.** None.

**Test.** `a_session_seeks_no_more_reactive_power_than_the_register_can_express`.
