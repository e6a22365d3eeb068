# A hand-back left the power factor off

Found by a review.

**Seen.** The owner's constant power factor stayed off.

**Cause.** Nothing remembered that it had been on.

**Fix.** The memo does, and a hand-back switches it on again.

**Cost.** None.

**Test.** `a_hand_back_gives_the_owner_s_power_factor_back`.
