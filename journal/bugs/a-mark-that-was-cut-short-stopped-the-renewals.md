# A mark that was cut short stopped the renewals

Found by a tester of restarts.

**Seen.** Without standbys, a node was killed between the two timer writes of its mark, and restarted while a neighbour was down. It renewed nothing, and all three of its devices fell back.

**Cause.** With timers of 30 and 29 s the setpoint did not count as whole. It was judged only once the mark was complete, which needs the lease, and so every adjacent host.

**Fix.** The driver says when unequal timers are all that is amiss, and what the others have. If that is just the mark which follows the timer of real power, a node that has no order yet renews the setpoint as it would any that it finds.
Half a setpoint is still not renewed, nor is one with any other timer. A node that has marked the device itself still takes unequal timers for someone else's work.

**Cost.** One more field in a reading.

**Tests.** `without_the_lease_a_mark_that_was_cut_short_is_renewed_and_nothing_else_that_is_not_whole` and `a_mark_that_was_cut_short_is_told_from_half_a_setpoint`.
