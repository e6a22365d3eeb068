# Best effort hid cost behind its excesses

Found by the review of 0.2.0's proofs (C4), and by the runs for its results (K36).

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

**K36 is open.** Two kinds of session do cost more. A battery whose fallback of 14 kW is the optimum can only be told 10 or 20, and is committed at 13% over.
And the iterate of `sweep --strained` seed 5243 has no time to settle, and is committed at 139% over. No ceiling parts those from the commits above, and the votes say nothing of a far inverter's fallback.

Seed 2200000047 is of the second kind. Its limits contradict each other, and its centre takes no part until 5 s before the decision. Its four commits all have proved gaps near 1,000,000%, and only that one cost more than the fallbacks. It has passed since setpoints change in place, which mends nothing of this.

**What failed: a second power flow in the votes.** It was built in 899d8480, and undone. Under the softer policies, a session that was open after 15 s ran a second solver with every device fixed, and proved its power flow on two more lanes.
The centre made no unproved commit whose bound was over 0.5% above that of the fallbacks. That stopped both commits, but:

- A session that fails leaves the devices at their last setpoints, and not at their fallbacks. A battery went on charging at 80 kW after the load had risen, and its line was 33% over its rating for as long as sessions came.
  The commit that was held back kept the rating, at 5% over the optimum. So the comparison had to end with a tree's first commit, and also wherever a device held a setpoint that no disk knew of.
- A tree with registers of 1 kW, under *safe but unproved*, then failed the first session of the audit's scenario `unproved`. That policy exists to commit such sessions, and without a first commit the comparison never ends.
- A deep tree had no time for it, and still committed at 27% over.

The old bug costs money and is marked, so it is the smaller one. A whole mend would have to commit the fallbacks themselves, for which every bus would need a second vote. That has not been built.

**Tests.** `policy::best_effort_proves_the_cost_of_a_sagging_unbalanced_feeder`, `cost::an_excess_is_paid_for_in_full_and_does_not_widen_the_one_percent_of_the_money`,
`cost::an_excess_does_not_widen_what_a_deep_tree_proves_of_the_money` and `cost::an_unproved_commit_that_costs_more_than_the_fallbacks_is_caught`.
For K36: `cost::known_issue_an_unproved_commit_can_cost_more_than_the_fallbacks` and `cost::known_issue_an_unsettled_iterate_can_cost_more_than_the_fallbacks`. The two `cost::cheaper_fallbacks_*` show what a mend must not do.
