# Absorbed vars were a share of the injected

Found by tests of the drivers on real processes.

**Seen.** An inverter gave 57% of each absorbing setpoint.

**Cause.** Model 123 does not say which rating a negative `VArMaxPct` is of, and the driver guessed.

**Fix.** Where the two differ, the mode has no negative shares.

**Rejected.** Counting each side of its own rating gives the other kind of make 176%. Declining the whole mode (c7fc01ea) refused the device, so it took no operator's cap either, and an upgrade freed it from one.

**Cost.** Such a device absorbs nothing, so sessions may curtail more.

**Test.** `no_share_is_counted_of_a_reactive_rating_that_differs_by_direction`.
