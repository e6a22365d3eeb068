# A commit paid less for its margins than the optimum did

Found by the review of 0.2.0's proofs.

C4.

**How it showed.** With margins on 200 buses at noon, 12 of 12 commits were more than 1% over `solve`, by the formula in the manual, while `verify` passed them.

**Cause.** The optimum and the lower bound were charged from a margin's edge, and the commit only from one tolerance past it. At the usual price
that forgave each bus up to 1 an hour, where 1% of the whole tree was 0.15.

**Fix.** All are charged from the edge. Moving the kink outwards for all would have been the same problem with a narrower margin.
- A magnitude that is estimated inside the edge is proved to be so. Up to half a tolerance past it, it is proved to within a few hundredths of a tolerance, and charged there.
- The solver's corner lies a little inside the edge, so that a margin which holds comes to rest inside.
- A corrected vote's walls stand back from the ends of its children's ranges, which no longer have a tolerance in them.

`verify` shows each commit's `money`, and the demo compares that with the optimum without margins.

**What failed.** A parabola at the edge magnifies the error terms of the summaries: 46% was proved where the truth was 2.3%. Narrower corners
failed more sessions. Proving on which side of the edge a magnitude lies, for a linear charge, gained nothing. A corner two widths inside
the edge cost 2.2% on SimBench's rural MV grid, which then failed. With 1.3 that is 0.4%, but unbalanced proofs need the two: with less, 10 of 24 sessions committed against 21.

**Cost,** together with [the fix of the floor](commits-were-far-over-the-optimum-at-low-prices.md), on `field` links:

| case with margins | applied, before and after | median, before | after |
| --- | --- | --- | --- |
| 200 buses at noon, with curves | 32 and 32 of 32 | 3.6 s | 5.1 s |
| 200 unbalanced buses | 12 and 12 of 12 | 5.9 s | 8.6 s |
| 2,000 buses, 150 deep, with curves | 8 and 8 of 8 | 16.0 s | 19.8 s |
| 12,000 buses, 300 deep, with curves | 4 and 4 of 4 | 38.0 s | 38.9 s |
| the IEEE 123 with solar | 5 and 5 of 5 | 4.2 s | 4.4 s |
| the IEEE 8500 with solar | 3 and 3 of 4 | 47.8 s | 48.7 s |
| 2,000 buses at 20:00, with a margin of 0.033 pu that takes in the source's voltage | 6 and 6 of 6 | 15.0 s | 15.7 s |
| the same at noon | 6 and **2** of 6 | 15.5 s | 32.2 s |

The balanced rows with curves also have the dead band's wider margins in their last column.

**The last row was a new bug.** Its bound was 0.2% below the optimum, but the setpoints were truly 1.4% above it. A deep tree's corners on ratings are three times as wide for good, and come to rest up to
one such width beyond themselves, while their inset was in ordinary widths. So twelve lines rested about 0.1% of their ratings past the edge, and paid its whole price there, where their multipliers were under 5% of it.
The inset now counts in the width at which the corner rests. That case commits 3 of 3 sessions, which are applied after 31.7, 17.7 and 19.3 s.

**Tests.** `cost::a_deep_tree_proves_its_cost_with_a_margin_that_takes_in_its_source`, `cost::a_margin_is_paid_for_from_its_edge` and `cost::a_margin_that_holds_comes_to_rest_close_to_its_edge`, in the simulator's tests.
