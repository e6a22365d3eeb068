# A slow clock brought an expired cap back

Found by fault tests on real processes.

**How it showed.** One host of three restarted a day behind, and held its inverter at 0 through two sessions.

**Cause.** Only standbys corrected the clock by which orders expired.

**Fix.** Orders go by the time of a tree's majority. The courier makes an expiry final where its clock agrees with the host's.

**Set aside.** Saving each expiry, by which a clock that is ahead would end an order for good.

**Cost.** None.

**Test.** `one_wrong_clock_neither_ends_an_order_nor_brings_one_back`.
