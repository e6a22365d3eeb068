# A diverged iterate blamed a limit

Found by the sweep.

K12.

**How it showed.** With `sweep --strained` seed 20206759, sessions failed because a voltage "stays 0.950 pu below its limit". The true voltages were too high.

**Cause.** The relaxation is inexact there, and the iterate was left with no voltage at all. With best effort, any iterate below 0.5 pu was taken for a limit that cannot be kept.

**Fix.** Such an iterate blames nothing, so the reason is that the iteration has not converged. Those sessions still fail, or commit only by luck at their last call.
The test of that, `known_issue_a_tree_whose_relaxation_is_inexact_commits_only_by_chance`, used to need such luck in one of 300 timings, and ceased to find any. It now first demands that all five sessions commit, of which three fail.
The luck was greater at 8ed1b816. On that case as written to files, `sim` committed 40 of 200 sessions in 40 timings, and now commits none. The one such commit that was verified cost 5,116% over the optimum. The sweep's own run of seed 20206759 commits two of five with both.

**Test.** `blame::an_iterate_that_has_diverged_blames_no_limit`.

**Absurd excesses.** On infeasible unbalanced feeders the iterate also swings far the other way, and a reason said "stays 65.535 pu above its limit", where the central solver found 0.005.
A voltage above 2 pu is now no evidence either, and the excess is the least since the multiplier ran away, not the latest. One feeder's 0.780 pu became 0.015.
Of 150 strained unbalanced seeds, 399 sessions were applied, against 400 before, and none broke a promise.
Test: `an_iterate_that_swings_or_diverges_adds_nothing_to_the_excess_that_is_blamed`.

**Still open.** A swing can drive up the multiplier of a limit that could be kept, and another feeder's 0.369 pu only became 0.304: `known_issue_a_limit_that_is_kept_again_after_a_swing_is_not_blamed`.
An iterate inside the limit cannot clear it, since one that overflows at a true limit starts afresh there too.

**What failed.** We dropped the blame once the iterate had been inside the limit for longer than beyond it, and took the least excess of all iterates. On 120 strained unbalanced seeds, 29 of 174 reasons then named
another limit than the central solver, against 25 of 176 before, and one still claimed an overload of 1,872%. Limits that conflict take turns at being kept, and no bus sees which is at fault.

**So the reason now says what it rests on:** the excess is "in the iteration, but the true excess or the limit at fault may differ". Test: `blame::a_reason_does_not_pass_off_an_iterate_as_the_truth`.
