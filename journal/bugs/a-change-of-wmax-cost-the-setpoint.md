# A change of WMax cost the setpoint

Found by tests on real processes.

**Seen.** `WMax` fell by 3%, and a curtailed inverter went to all its sun.

**Cause.** The setpoint was off the new steps, so each write failed and nothing was renewed.

**Fix.** The device holds the next step towards 0, and the proof shows as void.

**Cost.** None.

**Test.** `a_setpoint_in_per_cent_is_held_on_the_next_step_down_when_w_max_changes`.
