# Best effort hid cost behind its excesses

The rest of C4, and K36.

**How it showed.** With five of 2,000 service lines overloaded by fixed loads, a commit cost 1.4% more money than the priced optimum's own setpoints.
Those cost only 0.3% more than with sound ratings. So the optimum does not pay it: the price of an excess that nothing can cure had widened the 1%.
The first tolerance of each excess was also free for the commit, but not for the optimum.

**Fix.** A limit that is exceeded by more than its tolerance is paid for in full, in the votes, in `verify` and in the audit. For up to 15 s, the centre also waits
until the gap is within 1% of the money alone. That commit is now within 0.1% of the optimum's money, and 0.2 s later.
A deep tree's first proof can come later than that, so its centre waits until its last call. A cold tree of 420 buses, 205 deep, had proved only 2.7% of the money. It now proves 0.7%, 1.2 s later.

**Cost.** Of 2,625 sessions on strained networks, 338 were committed as unproved, against 294.

**A new bug** was among them: the sagging unbalanced feeder of the tests, where 1.2% was proved. Its bound was within 0.1% of the optimum, and so were its setpoints. The rest was the error that the proof allows
each leg's tangent, times the price of every excess, and a sharper parabola did not help. That error grows with the square of the region in which the voltages are proved to lie. So from 10 s to 15 s, and from 41 s to 45 s,
an unbalanced bus whose limits have prices narrows its region. A quarter of the radius proved 0.44%, a half 0.63%, and a tenth lost the cold session.

**No ceiling on an unproved gap.** A commit at 5,353% over an inexact relaxation suggested one. But of 1,200 unproved commits on strained networks, none cost more than the devices'
fallbacks would have, and many with proved gaps of over 100,000% cost far less. A ceiling would fail just those. The votes cannot compare the two without a second power flow, so `verify` does,
and every sweep with it. 2,000 strained seeds with faults found none. Nor did 19 cold, deep trees under the slow `plain` solver, of which only one committed unproved.

**Still open** (K36). Coarse register steps show it: a battery whose fallback of 14 kW is the optimum can only be told 10 or 20, and is committed as unproved at 1.3% or 13% over, as its wear is.
No ceiling parts those from the commits above, whose gaps are far greater. Nor can the centre tell from today's votes: of two trees that differ only in a far inverter's `fallback_kw`, it gets the same summaries.
A second proof, of the fallbacks' power flow, could. It has not been built. `cost::known_issue_an_unproved_commit_can_cost_more_than_the_fallbacks` shows the bug.

**Tests.** `policy::best_effort_proves_the_cost_of_a_sagging_unbalanced_feeder`, `cost::an_excess_is_paid_for_in_full_and_does_not_widen_the_one_percent_of_the_money`,
`cost::an_excess_does_not_widen_what_a_deep_tree_proves_of_the_money` and `cost::an_unproved_commit_that_costs_more_than_the_fallbacks_is_caught`.
