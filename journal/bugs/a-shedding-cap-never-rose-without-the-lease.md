# A shedding cap never rose without the lease

Found by the review of 0.2.0's device driver.

D13.

**How it showed.** An overload ended, and the only neighbouring host died. 75 s later the inverter was still held to 15.1 kW, of its committed 26 kW.

**Cause.** Raising the cap needed the lease, and renewing it did not.

**Fix.** A cap may rise towards the committed setpoint on the terms of a renewal. Like that, it stops at a successor's mark, and the successor waits out the last one that may be under way.
It does not count as evidence for a later change.

**Test.** `a_cap_that_sheds_rises_without_the_lease_unless_there_is_a_successor`, in `crates/core/supervisor/tests/visits.rs`.
