# An unmeasured power factor was verified

Found by tests of the drivers on real processes.

**Seen.** An inverter was proved at -12 kvar, gave 0, and showed `verified`.

**Cause.** The case's `q_per_p` counted as a measurement, and a mode that was off was not compared with it.

**Fix.** It is `unverified`, and the mode is a problem unless measurements show that the factor is kept.

**Cost.** None.

**Test.** `a_fixed_power_factor_that_is_off_and_unmeasured_is_a_problem`.
