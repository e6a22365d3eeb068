# A restart beside a cap dropped an inverter's setpoint

Found by a review of the known issues.

**Seen.** An order was given, changed or lifted while its host restarted. The inverter's setpoint was not renewed, and it stayed parked or at its fallback until the next commit.

**Cause.** Its limit reverted to the cap of other orders, so the setpoint did not read as whole. [That was mended for batteries](a-restart-beside-a-cap-dropped-a-setpoint.md) only, since an inverter's cap may be that of an order which the host has missed.

**Fix.** The setpoint is kept, and a tighter cap is loosened only with the lease.

**Still open.** One that stands just where its former cap would have parked it is not kept, or a lifted cap could last until the next commit.

**Cost.** None.

**Test.** `a_restart_keeps_an_inverter_s_setpoint_whose_cap_is_for_other_orders` and `a_restarted_host_loosens_no_cap_without_the_lease_and_keeps_no_parking`.
