# A restart beside a cap dropped a battery's setpoint

**Found** by tests on real processes: an upgrade from 0.3.0 under a cap, and a cap that expired during a restart.

**Symptom.** A battery that charged to hold the voltage stopped, although the cap was on its export.

**Cause.** Its revert values were those of other orders, so its setpoint did not read as whole, and the new supervisor did not keep it.

**Fix.** A supervisor that finds such a setpoint in a battery or a load keeps it, and puts the revert values right, as it does when an order changes while it runs. Inverters are left as they were: their revert value is a cap, which may be that of an order that this host has missed.

**Cost.** None.

**Test.** `a_restart_keeps_a_battery_s_setpoint_whose_revert_values_are_for_other_orders`, of the SunSpec driver.
