# A battery with losses ran empty within its hour

Found by working out a setpoint of the service on real processes.

**How it showed.** With a `round_trip` of 0.85 it was empty after 57 minutes.

**Cause.** The bound on discharging knew no losses.

**Fix.** `Storage::narrow` allows for them. The service puts that bound into the row, even without an outlook, since a node has no losses to go by.

**Tests.** `a_battery_with_losses_can_keep_its_setpoint_up_for_an_hour` and `a_battery_s_row_allows_for_its_losses`.
