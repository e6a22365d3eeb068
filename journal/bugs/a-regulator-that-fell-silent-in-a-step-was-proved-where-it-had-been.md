# A regulator that fell silent in a step was proved where it had been

Found by fault tests on real processes, with a mock of a regulator.

**How it showed.** It took a step, and its answer was lost. The next commit was for the former position, and gave 1.056 pu against 1.05.

**Cause.** A silent stepper got its likeliest position, even with an unanswered step open. And a step whose read-back failed passed for one that had been refused.

**Fix.** With such a step open, its position is unknown. Sessions then fail until it answers, which is the price. Proving both positions would avoid that, but the certificate has no range for a ratio.

**Test.** `a_stepper_that_falls_silent_in_a_step_has_no_known_position` and `a_step_counts_as_accepted_although_it_cannot_be_read_back`.
