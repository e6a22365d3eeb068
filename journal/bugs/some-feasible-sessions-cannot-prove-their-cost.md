# Some feasible sessions cannot prove their cost

Found by the review of 0.2.0's feeders (F2), the runs for its results (K48), and the audit (finding 31).

What is left of F2 and K48, and the audit's finding 31. Partly open. Such a session fails safely, and [safe but unproved](../../docs/study/soft-limits.md#the-policy) commits it.

**Unbalanced feeders.** The setpoints are right, and the lower bound is what fails. In each case a device on several phases is curtailed to hold one of them at its upper limit.
That phase's price then falls so far that losses on it would earn money, and the bound's form curves downwards.

| case | the setpoints, against the central optimum | the bound, at first | the price on that phase, less the energy price |
| --- | --- | --- | --- |
| the star of 24 buses, seed 8100 | -0.05% | none | -294 |
| 60 buses at noon, seed 2 | -0.08% | 21% below at best | -158 |
| a 5 MW plant at a fixed power factor | | none | -416 + 1,068j |

**What failed.** We varied every weight of the bound: the curvature that legs give up, the share for the spread of their prices, pairs on every three-phase device, a search at every bus, and the curvature that devices lend.
Of 16 settings none gave the star a bound, and the best took the 60 buses from 21.2% to 19.5%. Of 39 for the plant, one gave a bound, 17% below. A mend needs another kind of inequality.

**Inverters in delta are partly mended.** The search for other multipliers moved only those of the limits to ground, and by a step that was 0 without a device in wye. It now moves those between phases too.
Of 40 stars of 24 buses, six had proved their limits and not their cost, and four of those now commit. From 15 s and from 41 s the search is also wider, which mends `sweep --unbalanced` seed 83500871.
Tests: `cost::the_multiplier_of_a_limit_between_phases_is_spread` and `cost::a_wide_search_proves_a_cost_that_the_usual_one_does_not`.

**That did not mend the three cases above.** The star now has a bound, with a gap of 1.3%, and simulating its failed session takes 3.5 s of processor time against 1.7 s.
The best of about 20 variants of the search, some with free prices, left 1.03% for the star, 3.8% for the 60 buses and 6.6% for the plant.
A tighter bound on the legs' currents would not do either. With the solver's own multipliers, the first two had no bound even when we cut it, unsoundly, to a tenth.

**An optimum near zero** is mostly mended. A margin's corner rests up to a width inside its edge, which costs its multiplier times that distance, however small the optimum is. The [floor](commits-were-far-over-the-optimum-at-low-prices.md) is a share of the net fixed load,
so fixed generation takes it away. Narrower corners had [failed more sessions](a-commit-paid-less-for-margins-than-the-optimum.md). So only a session that is open after 25 s narrows them, as far as its tolerance needs, and the proof's doubt with them.
Of nine feeders at the price that makes their optimum zero, three had committed. With a tenth of the width eight did, with a quarter seven, and with 0.03 four. Without the smaller doubt none did.
SimBench's MV-semiurb with added devices failed at six energy prices that put its optimum between -74 and 15. It now commits at five, by 33 s, and not at -6.
Such a session takes over 25 s. Test: `cost::a_margin_comes_closer_to_its_edge_where_the_optimum_is_near_zero`.

An independent power flow judged 48 such sessions on 16 new feeders, two thirds of them with restarts or takeovers. 32 committed, where 13 had, and no proved commit was over 1%.
But two that had committed within the floor, at 15% and 17% over, now failed after their faults. A restarted bus narrows 25 s after its own start. Going by the session's age instead gave 34 commits, which is within the noise, so we left it.

Where generation cancels the whole load there is no floor, and 1% of the test's optimum of 0.000004 is beyond any iteration. A floor on the loads without the generation would commit that, but would weaken promise 5.
We keep the fixes that brought this, since without them such commits were far over the optimum and passed as proved.

**Tests of what is open,** in the simulator's tests: `cost::known_issue_a_large_delta_inverter_that_holds_one_phase_leaves_the_cost_unproved`, `cost::known_issue_a_feasible_unbalanced_session_cannot_prove_its_cost`,
`obedience::known_issue_a_curtailed_three_phase_inverter_with_a_fixed_power_factor_can_leave_the_cost_unproved` and `cost::known_issue_an_optimum_near_zero_leaves_no_room_for_a_margin`.

**Two strained feeders.** Of 150 seeds of `sweep --strained --unbalanced` from 6000, the iterate of 6099 does not settle under best effort, and the central solver finds no optimum for a session of 6053.
Both did so before the changes above. Without any fault, every second session of 6099 fails, though each commits from a cold start. 6053 needs only one device to be left out, and trying each of the central solver's starts did not mend it. We have not traced either. Their tests are the two in `seeds` that begin with `known_issue` and end with `a_strained_unbalanced_feeder`.
