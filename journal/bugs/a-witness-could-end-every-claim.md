# A witness could end every claim

Found by the fuzzer.

**How it showed.** The new fuzz target `hosts` found a claim that was over as soon as a lying member had granted it.

**Cause.** A claim lasts for 5 s from the oldest stamp among its majority's grants. A compromised witness that answered first with an old stamp was in that majority, and so could keep a shard from running for as long as it liked. A stamp in the future kept a claim alive that could not win.

**Fix.** A grant is ignored if its stamp is from before its round began, or from the future. No true one is. We first ignored stamps older than the majority's, and the fuzzer showed that one false new stamp then shut all true ones out.

**Cost.** None.

**Test.** `a_false_stamp_that_completes_the_majority_does_not_move_the_end_of_the_claim`.
