# A curve passed the case's limit

Found by tests of the drivers on real processes.

**Seen.** An inverter that may absorb 3 kvar was taken to 13, and then left out for it.

**Cause.** A setpoint has one size for both ends of its curve.

**Fix.** Each end is cut where it is rounded to the registers. That only flattens the curve, so it stays stable.

**Rejected.** Narrowing the levels would make a curve that an older release has left inexpressible, and drop it in the upgrade.

**Cost.** None.

**Test.** `each_end_of_a_curve_keeps_to_its_own_limit`.
