# `verify` excused any gap that came with a mark

Who found it was not recorded.

A gap in the check of [C5's fix](commits-were-far-over-the-optimum-at-low-prices.md). No run showed it.

**Cause.** The strict policy may commit within the floor, and marks that as unproved. A record did not name its policy, so `verify` accepted whatever gap such a mark claimed.

**Fix.** `allowances.json` says `strict`, and then the floor holds too. A record from `merge` does not know its policy, and is still held only to its claim.

**Test.** `cost::under_the_strict_policy_no_mark_excuses_more_than_the_floor`, in the simulator's tests.
