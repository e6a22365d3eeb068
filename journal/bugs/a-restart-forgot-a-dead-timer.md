# A restart forgot a dead timer

Found by a review.

**Seen.** A lost device whose setpoint had no timer was taken to lapse.

**Cause.** That was known only in memory.

**Fix.** It is in the record, and so is a timer that was seen not to run out.

**Cost.** A restart does not end the wait for such a device.

**Test.** `a_setpoint_that_has_lost_its_timer_does_not_lapse_for_a_restart`.
