# A regulator's tap was counted twice

Found by judging commits on real processes by a separate power flow.

**How it showed.** A commanded regulator stood at 1.05, and the table said so too. The commit was proved for 1.1025, and the voltage was 0.8875 pu.

**Cause.** Both were applied, and nothing compared the row with the steppers.

**Fix.** `check` and a node refuse such a `tap_pu`. A roster does not list steppers, so `publish` learns of it from the node. A bus may really have a second capacitor, so that is left alone.

**What failed.** At first reading a case refused it too, and so did the controller. Stored cases must open, and the sweeps draw both taps on one phase, as two regulators in a row.

**Tests.** `a_forecast_cannot_give_the_tap_of_a_commanded_regulator`.
