# Taps led to where every session failed

Found by the review of 0.2.0's proofs (C7), and by the sweep (K11).

C7, and most seeds of K11.

**How it showed.** Without any fault, a tree of four buses committed three sessions and then failed 37. With its taps held it committed all 40.
In sweeps, the calm last session failed because its cost was not proved.

**Cause.** A committed step led to positions in which later costs could not be proved, and a stepper retreated only to where it stood. A retreat at 35 s
also came after the second try at 25 s, so it kept the multipliers that had no lower bound. A balanced tree had no second try at all.

**Fix.** After two sessions in a row that fail for want of a proof, each stepper aims in turn at where it came from and at where the model has it, and then rests
for two hours. The reason of the failure tells that from an outage. A small unbalanced tree has a third try just after the retreat, and a balanced one a second.
That tree now commits 38 of 40.

**Cost.** Taps that were not to blame go back and rest too. Only a commit moves them, and an infeasible session ends the rest.

**What failed.** Barring only the step that had led there: the other steppers moved at once, and one session in four committed. Retreating before the second try: an outage
had not yet paused the tree, and cost the aim.

`--strained --curves` seed 7101136 (K5) had another cause. An upper and a lower voltage limit, five buses apart, only just leave room. In the session before, their multipliers had risen to tens of thousands, and there is no bound
at such prices. A multiplier came down only as fast as its limit had slack, and these two can have next to none: they were still at 1,200 after 47 s. Now one whose complementarity gap is over its allowance
comes down at least as fast as the logarithm of that ratio. The session commits after 33 s. A limit with a price is left as it was, since that lost the last session of `--strained` seed 20206759.

**Tests.** `unproved_sessions_lead_back_from_the_positions_that_cause_them`, `a_further_try_follows_the_retreat_from_an_aim_that_cannot_be_proved`,
`a_balanced_tree_has_a_second_try_too` and `a_tree_that_only_just_keeps_its_limits_fails_no_session_by_chance`.
