# The central optimum was too high, or missing

Found by the review of 0.2.0's proofs (C8), and by the sweep (K13).

C8, K13 and K35.

**How it showed.** On an unbalanced feeder, `solve` gave 0.28332, which is 1.03% above setpoints that keep every limit. So `verify` would
have passed a commit that is 2% over. With `sweep --unbalanced` seed 20201066 the cone solver stalled, and no promise was judged at all.

**Cause.** The proximal weight doubled whenever the steps shrank slowly, even downhill, so the rounds ended by braking. The stall is a first
factorisation that fails whatever the length of the step. And `verify` made any stall an error, while it skipped in silence the cost of a commit
for which the central solver found nothing feasible.

**Fix.** Once the rounds have ended, further ones follow with ever less weight, while that leads downhill. A stalled program is tried
again with more regularisation. Without an optimum, `verify`, `sweep` and the report judge the other promises, and name the commits whose cost they skipped.

At first such a run then passed. Now a commit is `unjudged` if the solver stalls, or finds nothing although the commit keeps every limit without its tolerance.
`verify` then exits with 3, and the seed fails. The 12,000 unbalanced buses of `unbalanced-300-2` no longer stall in their first session, which is infeasible.
The new rule at once failed `--strained --unbalanced` seed 72000073. Its first start has a power flow at 2.7 pu, from which every step collapses, so it was called infeasible. The other starts are now tried too.

**Invented losses** (K35). Where losses earn money, the answer for one line was up to 2.6% too low, or missed them altogether, since the currents were far from the sizes that the program was scaled by.
It is now also scaled by the greatest currents that the voltages allow, and an inexact answer is solved again until the scaling suits its own currents. A line without impedance must be left out of that: its current is arbitrary,
and at such a scale its balance of power is lost in the solver's tolerance. All of 256 such lines are then within 0.1% of the closed form.

The optimum of an unbalanced feeder is still a local one. The commit's own certificate is against the global one, so this only bears on the check.

**What failed.** Lowering the weight within the rounds themselves. On a sagging feeder with best effort they then never settled, and ended 18% too high.

**Tests.** `an_unbalanced_optimum_settles_although_its_excesses_have_prices`,
`an_unbalanced_descent_in_slowly_shrinking_steps_is_followed_to_its_end`, `the_central_solver_gets_past_a_first_factorisation_that_fails`,
`the_central_solver_leaves_a_start_from_which_no_step_leads_back`, `losses_that_earn_money_are_found_whatever_the_impedance`, `a_cost_that_cannot_be_judged_passes_neither_verify_nor_a_sweep`
and `verify_says_when_it_has_no_optimum_for_a_commit`.
