# Best effort hid cost behind its excesses

The rest of C4, and K36.

**How it showed.** With five of 2,000 service lines overloaded by fixed loads, a commit cost 1.4% more money than the priced optimum's own setpoints.
Those cost only 0.3% more than with sound ratings. So the optimum does not pay it: the price of an excess that nothing can cure had widened the 1%.
The first tolerance of each excess was also free for the commit, but not for the optimum.

**Fix.** A limit that is exceeded by more than its tolerance is paid for in full, in the votes, in `verify` and in the audit. For up to 15 s, the centre also waits
until the gap is within 1% of the money alone. That commit is now within 0.1% of the optimum's money, and 0.2 s later.
A deep tree's first proof can come later than that, so its centre waits until its last call. A cold tree of 420 buses, 205 deep, had proved only 2.7% of the money. It now proves 0.7%, 1.2 s later.
The centre only has the iteration's estimate of the money, and one of 12 seeds then ended at 1.011%. So it waits for 0.95%. Test: `cost::an_estimate_of_the_money_that_is_too_high_does_not_widen_it_either`.

**Cost.** Of 2,625 sessions on strained networks, 338 were committed as unproved, against 294.

**A new bug** was among them: the sagging unbalanced feeder of the tests, where 1.2% was proved. Its bound was within 0.1% of the optimum, and so were its setpoints. The rest was the error that the proof allows
each leg's tangent, times the price of every excess, and a sharper parabola did not help. That error grows with the square of the region in which the voltages are proved to lie. So from 10 s to 15 s, and from 41 s to 45 s,
an unbalanced bus whose limits have prices narrows its region. A quarter of the radius proved 0.44%, a half 0.63%, and a tenth lost the cold session.

**No ceiling on an unproved gap.** A commit at 5,353% over an inexact relaxation suggested one. But of 1,200 unproved commits on strained networks, none cost more than the devices'
fallbacks would have, and many with proved gaps of over 100,000% cost far less. A ceiling would fail just those. `verify` compares the two,
and every sweep with it. 2,000 strained seeds with faults found none. Nor did 19 cold, deep trees under the slow `plain` solver, of which only one committed unproved.

**The votes now compare them** (K36). Two kinds of session did cost more. A battery whose fallback of 14 kW is the optimum can only be told 10 or 20, and was committed at 13% over.
And the iterate of `sweep --strained` seed 5243 has no time to settle, and was committed at 139% over. No ceiling parts those from the commits above, and the votes say nothing of a far inverter's fallback.
So under the softer policies, a session that is open after 15 s runs a second solver with every device fixed, and proves its power flow with a second certificate, on two more lanes.
The centre makes no unproved commit whose bound is over 0.5% above that of the fallbacks. Strict sessions do none of this.

**Only until the first commit.** At first every late session did this. But a session that fails leaves the devices at their last setpoints, and not at their fallbacks.
A battery went on charging at 80 kW after the load had risen, and its line was 33% over its rating for as long as sessions came. The commit that was held back kept the rating, at 5% over the optimum.
That is worse than the old bug, so a bus that knows of any commit no longer compares. Test: `cost::cheaper_fallbacks_do_not_keep_a_tree_at_old_setpoints_that_overload_it`.

A tree that had lost every disk knew of no commit, though, and went on renewing the 80 kW that it found at the battery. So a bus that keeps up any setpoint does not compare either.
Test: `cost::cheaper_fallbacks_keep_no_old_setpoints_after_restarts_or_lost_disks`.

**What that costs.** Such a session fails, and its devices stay at their fallbacks.
A commit is also held back if only the slack in its own bound makes it look dearer. 400 strained seeds from 5000 applied 1,017 sessions, and none failed the sweep.

**What failed.** Proving the fallbacks about the iterate's own estimates, without a second solver, mended the battery but not seed 5243: they must then be within 0.02 pu of it, and pass no limit that it keeps.

**Still open.** A tree that holds setpoints would have to commit the fallbacks themselves, and no bus has voted for them. That has not been built.
`cost::known_issue_an_unproved_commit_that_replaces_another_can_cost_more_than_the_fallbacks` shows it.
A deep tree has only the way that failed, since a power flow takes two crossings and its proof half of one more. Nor does the centre wait for the comparison, or a late fault would fail sessions that these policies exist to commit.
`cost::known_issue_a_deep_tree_does_not_compare_fallbacks_that_are_far_from_its_iterate` shows a commit at 27% over.

**Tests.** `policy::best_effort_proves_the_cost_of_a_sagging_unbalanced_feeder`, `cost::an_excess_is_paid_for_in_full_and_does_not_widen_the_one_percent_of_the_money`,
`cost::an_excess_does_not_widen_what_a_deep_tree_proves_of_the_money` and `cost::an_unproved_commit_that_costs_more_than_the_fallbacks_is_caught`.
For K36: `cost::an_unproved_commit_does_not_cost_more_than_the_fallbacks`, `cost::an_unsettled_iterate_that_costs_more_than_the_fallbacks_is_not_committed` and the tests between them.
