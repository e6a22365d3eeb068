# A bad outlook throttled cars

Found by tests of the service on real processes.

**Seen.** A car dropped from 7 kW to 1.6 kW when the outlook could not be read.

**Cause.** Only the plan took the need and the `soc` out of a car's row. A node took them for a battery's.

**Fix.** Every table that the service sends has its cars held to their needs, with a plan or without.

**Cost.** None.

**Test.** `a_car_is_due_by_local_time_and_gets_its_power_without_an_outlook_too`.
