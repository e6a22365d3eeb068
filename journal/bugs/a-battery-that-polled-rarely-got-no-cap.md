# A battery that polled rarely got no cap

Found by tests on real processes.

**Seen.** It exported 4 kW under a cap of 0.

**Cause.** Its parking ended between two polls, and only solar had a default control.

**Fix.** Under a cap, the default control of a battery or a load is 0 W.

**Cost.** That outlasts a lifting until the client has polled again.

**Test.** `a_battery_that_is_out_of_reach_is_parked_by_its_default_control`.
