# A wide unbalanced range was assumed

Found by testing on real processes, and counted by small random cases.

**How it showed.** Under the strict policy, a bus that silent devices could move by over 0.12 pu dropped their ranges. The commit kept no room for them, and its excess had no bound.

**Cause.** The proof could not cover such ranges. It put the error of a step's current into a disc, although a plant that stops cannot draw more. It bounded that error for the lowest voltage of the whole region, which the limits rule out. So a wider region only had greater errors.

**Fix.** Only the part of that error which is no other step counts, and only above the declared lower limit. Wide regions grow faster, by another factor in each stage of a session. Allowances follow the swing at the devices, which is where the errors are made. Only best effort assumes now.

**What failed.** These were constants, and were not committed.
- One factor for all. Small feeders with a falling voltage needed 1.8 spreads, and a service transformer 2.1.
- The former allowance. It declared lower limits of 0.5 pu, which bound nothing.

**Cost.** A range that is still too wide fails its sessions: 5 of 1,600 small cases, where 23 assumed and 21 failed. [The entry on ranges](../ranges.md#true-swings-and-nothing-assumed) has the figures.

**Tests.** `room::a_very_wide_range_on_an_unbalanced_feeder_gets_a_proved_bound`, `room::an_unbalanced_bound_is_proved_for_a_wide_range`, and `so_is_one_far_from_the_centre_with_any_change` for the inequality. What is left has `room::known_issue_no_bound_is_proved_for_the_widest_unbalanced_ranges`.
