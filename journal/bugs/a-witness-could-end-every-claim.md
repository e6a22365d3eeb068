# A witness could end every claim

**How it showed.** The new fuzz target `hosts` found a claim that was over as soon as a lying member had granted it.

**Cause.** A claim lasts for 5 s from the oldest stamp among its majority's grants. A compromised witness that answered first with an old stamp was in that majority, and so could keep a shard from running for as long as it liked.

**Fix.** A grant is ignored if its stamp is older than the claim, or than what a majority has granted already. No true grant that matters is.

**Cost.** None.

**Test.** `a_member_that_completes_the_majority_with_an_old_stamp_does_not_end_the_claim`.
