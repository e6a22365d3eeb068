# A margin's edge stopped the proof of the limits

Who found it was not recorded.

A new bug, from [the fix of C4](a-commit-paid-less-for-margins-than-the-optimum.md).

**How it showed.** With the usual margins, feasible sessions that 0.2.0 committed in 4 s failed as "the iteration has not converged": 2 of 3 on the IEEE 34 in the evening, even with best effort,
and 1 of 4 on a generated network, with each of four seeds.

**Cause.** A voltage near a margin's edge had to be proved within 0.02 or 0.05 tolerances of its estimate. An iterate can come to rest further off than that, and then nothing changed until the deadline.

**Fix.** A session that is still open tries three and then eight times that doubt, from 19 s and again from 41 s. A policy that may commit without the 1% takes all that the limits allow from 50 s.
Those sessions now commit in 20 to 27 s. A deep tree keeps the one doubt, since its votes take longer on their way than a try lasts.

**What failed.** A doubt of 0.4 tolerances throughout cost more than the 1%, and so did a parabola at every bus: 116 sessions of 52 cases failed.

**Cheap margins.** On 2,000 buses, 200 deep, with margins at a price of 1, 5 of 6 sessions committed where 6 had, and some 10 s later. So the doubt also grows as a margin gets cheaper than energy.
Now 6 commit, in 28 s at most. Taking the set-back from the walls of buses in their margins had failed all six.

**Tests.** `cost::an_estimate_that_rests_beside_the_truth_stops_no_session` and `a_cheap_margin_does_not_hold_up_a_deep_tree`, in the simulator's tests.
