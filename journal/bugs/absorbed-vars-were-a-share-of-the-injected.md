# Absorbed vars were a share of the injected

Found by tests of the drivers on real processes.

**Seen.** An inverter gave 57% of each absorbing setpoint.

**Cause.** Model 123 does not say which rating a negative `VArMaxPct` is of, and the driver guessed.

**Fix.** The mode is declined where the two differ, as in model 704.

**Rejected.** Counting each side of its own rating gives the other kind of make 176%.

**Cost.** Such a device needs a `q_per_p`.

**Test.** `no_share_is_counted_of_a_reactive_rating_that_differs_by_direction`.
