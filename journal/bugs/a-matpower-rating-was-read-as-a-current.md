# A MATPOWER rating was read as a current

Found by a tester of the clients and connectors.

**How it showed.** A commit put 2.116 MVA on a branch whose `RATE_A` was 2.

**Cause.** pandapower's converter takes `RATE_A` for a current at 1 pu, and the import was compared only with that. By default MATPOWER limits the power.

**Fix.** `read_matpower` divides it by the highest voltage that either end may have, and by 1.5 at most: an infinite `VMAX` left no rating, as the tester of the fix found.

**Cost.** At a lower voltage a branch carries less than MATPOWER allows: with a `VMAX` of 1.1, 9% less at 1 pu.

**Test.** `test_a_matpower_case_keeps_its_numbers_and_an_unrated_reactance_gets_a_safe_rating`, which had pinned the wrong limit.
