# A new fleet got the old fleet's forecast

Found by a tester of the operator's tools.

**How it showed.** After an upgrade, or provisioning anew, every bus showed `in_doubt` and `status` exited with 1 until a session was published. The runbook says to publish only once it shows no problem.

**Cause.** Debian's Mosquitto saves what it retains, and handed the new fleet the last forecast of the old. Buses with empty stores cannot tell how that session ended, so their doubt was right.

**Fix.** The settings that `provision` writes give each fleet a `persistence_file` of its own. Switching persistence off would instead keep a forecast from a host that is down while the broker restarts.

**Cost.** Each former fleet leaves a file in `/var/lib/mosquitto`, and the broker's own settings must name no `persistence_file`.

**Test.** `a_new_fleet_gets_no_forecast_that_was_retained_for_the_old`.
