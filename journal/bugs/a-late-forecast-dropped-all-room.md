# One late forecast dropped all room

Found by fault tests on real processes.

**How it showed.** A bus of another feeder got its forecast 36 s late. The strict commit marked a silent load as `assumed`, and a line carried 164% once that stopped. A wide range did the same without any delay, at 1.238 pu.

**Cause.** Every policy gave up the ranges at 35 s, or at once if they were wide. Those seconds, and the earlier stages that make room cheaper, included time in which nobody could vote.

**Fix.** Only best effort assumes for want of time, or on a balanced feeder. Assuming had hidden three other gaps:

- The proof's regions ended at 0.2 pu, for the sake of curves. They reach 0.45 pu, and a curve that would need more than 0.2 has no slope.
- A bound on a flow could not be exposed. It keeps the room that can be made, and proves a bound on the rest.
- Such a bound kept the proof's whole allowance, even if that cost over 1%. It keeps what the tolerance pays for.

A tree that has waited for a paused bus begins its stages anew, in the time that is left. The news travels as the spreads' `is_partial`, so the wire is the same. A host of 0.3.0 does not pass it on.

**What failed.** Never assuming on an unbalanced feeder. Of 60 sessions on 400 buses, 3 then failed, where a dark site moved a bus by 0.19 to 0.22 pu. So did the dark site on 3,000 buses in two fault tests.
Regions that were 1.3, 1.6 and 2.2 times as wide proved none of the three. So a bus that is moved by over 0.12 pu still assumed its own devices. [Ranges](../ranges.md) tells how that ended.

**Cost.** A strict session that is still unproved at 35 s declares more, and fails if that does not help. On 100 buses with one very wide range, two sessions took 16 and 36 s in place of 3 and 4.

**Tests.** `a_late_forecast_on_another_feeder_takes_no_room`, `a_range_that_is_far_wider_than_the_limits_gets_a_proved_bound`, and the two on bounds beside them. `known_issue_no_bound_is_proved_for_the_widest_unbalanced_ranges` shows what is left.
