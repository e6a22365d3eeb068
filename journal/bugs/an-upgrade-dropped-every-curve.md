# An upgrade dropped every curve

Found by tests of upgrades on real processes.

**Seen.** Inverters with a curve from release 0.2.0 fell back 30 s after the upgrade.

**Cause.** The response time had gone from 10 to 20 s, and a curve with the former did not count as set up.

**Fix.** It does, and is renewed as it is.

**Cost.** None. A rollback to 0.2.0 still drops them.

**Test.** `a_curve_from_release_0_2_is_a_whole_setpoint`.
