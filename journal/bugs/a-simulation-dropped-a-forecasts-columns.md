# A simulation dropped a forecast's columns in silence

Found by tests of the Python package as a user calls it.

**How it showed.** `Simulation.forecast` got a battery's `soc` of 0.02, and the battery was told to give 88 kW, with no warning.

**Cause.** Only the reader of a whole case passed on its note on unread columns.

**Fix.** This one does too. A simulated battery still supplies its own charge.

**Cost.** None.

**Test.** `test_a_simulation_tells_of_the_columns_of_a_forecast_that_it_does_not_read`.
