# Shares evened a transformer's phases out

**Found.** By reading `shares.rs` against the manual. A transformer with 40 kW on one phase and 4 kW on another was proved with 22 kW on each.

**Cause.** Every row was divided among all of the transformer's buses, and each bus's `connection` replaced the row's.

**Fix.** A bus is left out of a row if its connection is that of another row of the transformer. Matching the row's own connection was dropped: one row for the primary's phase 2 would have gone wholly to leg 2 of a split-phase secondary.

**Test.** `shares::tests::a_transformers_rows_by_phase_keep_their_imbalance`.
