# A late write kept a borrowed ramp

Found by tests on real processes, behind a slow gateway.

**Seen.** A changeover's write of `WRmp` got no answer, and landed 5 s later. The ramp stayed at 1% for good.

**Cause.** The reading in between found the battery's own ramp, so the 1% that followed passed for an installer's.

**Fix.** A 1% is taken for an installer's only after a reading that no late write can follow: none of this driver's, and none under a former claim.

**Cost.** An installer's 1% that is set within about 20 s of an unanswered write or of a start is undone.

**Test.** `a_ramp_that_is_slowed_by_a_late_write_is_given_back`.
