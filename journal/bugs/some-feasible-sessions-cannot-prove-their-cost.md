# Some feasible sessions cannot prove their cost

What is left of F2 and K48, and the audit's finding 31. Open. Such a session fails safely, and [safe but unproved](../../docs/study/soft-limits.md#the-policy) commits it.

**Unbalanced feeders.** The setpoints are right, and the lower bound is what fails. In each case a device on several phases is curtailed to hold one of them at its upper limit.
That phase's price then falls so far that losses on it would earn money, and the bound's form curves downwards.

| case | the setpoints, against the central optimum | the bound | the price on that phase, less the energy price |
| --- | --- | --- | --- |
| the star of 24 buses, seed 8100 | -0.05% | none | -294 |
| 60 buses at noon, seed 2 | -0.08% | 21% below at best | -158 |
| a 5 MW plant at a fixed power factor | | none | -416 + 1,068j |

**What failed.** We varied every weight of the bound: the curvature that legs give up, the share for the spread of their prices, pairs on every three-phase device, a search at every bus, and the curvature that devices lend.
Of 16 settings none gave the star a bound, and the best took the 60 buses from 21.2% to 19.5%. Of 39 for the plant, one gave a bound, 17% below. A mend needs another kind of inequality.

**An optimum near zero.** A margin's corner rests up to a width inside its edge, which costs its multiplier times that distance, however small the optimum is. The [floor](commits-were-far-over-the-optimum-at-low-prices.md) is a share of the net fixed load,
so fixed generation takes it away. At an optimum of exactly zero no iteration can be within 1%, and narrower corners [failed more sessions](a-commit-paid-less-for-margins-than-the-optimum.md).

**Tests,** in the simulator's tests: `cost::known_issue_a_large_delta_inverter_that_holds_one_phase_leaves_no_bound`, `cost::known_issue_a_feasible_unbalanced_session_cannot_prove_its_cost`,
`obedience::known_issue_a_curtailed_three_phase_inverter_with_a_fixed_power_factor_can_leave_the_cost_unproved` and `cost::known_issue_an_optimum_near_zero_leaves_no_room_for_a_margin`.
