# A lifted cap stayed in the default control

Found by tests on real processes.

**Seen.** A client that was cut off after a lifting fell back to 0.

**Cause.** Only a new setpoint or a release raised the default control.

**Fix.** `Change::Adjust` sets up the fallback cap too, and is made whenever that is lacking.

**Cost.** None.

**Test.** `a_lifted_cap_leaves_the_default_control_under_a_setpoint`.
