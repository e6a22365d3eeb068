# A hand-back switched a former power factor on

Found by a review.

**Seen.** An owner switched the power factor off in a device that was handed back. The next hand-back switched it on again.

**Cause.** The memo never forgot that it had once been on.

**Fix.** It forgets that once the power factor has been found on under a hand-back.

**Cost.** None.

**Test.** `a_power_factor_that_its_owner_has_since_switched_off_stays_off`.
