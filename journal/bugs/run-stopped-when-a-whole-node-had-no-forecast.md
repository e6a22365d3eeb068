# `run` stopped when a whole node had no forecast

Who found it was not recorded.

With a `forecast` fault at every bus of a node, `feederwide run` ended with "refused a forecast: trees is missing".

**Cause.** It posted a forecast for no buses, which names no tree. Nor did it tell `verify` of sessions that were kept from a whole tree, as `sim` does, so such a run would have been called broken.

**Fix.** It posts nothing then, and lists those sessions as `withheld`.

**Test.** `run::a_forecast_that_is_kept_from_every_bus_costs_only_its_session`, with real processes.
