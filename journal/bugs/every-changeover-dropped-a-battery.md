# Every changeover dropped a battery

Found by tests on real processes.

**Seen.** With no fault and the same forecast twice, a battery went to 0, and its line was 47% over its rating for 0.8 s.

**Cause.** Promise 2 has every setpoint switched off between two sessions, and a bridge had nothing for the real power of a battery or a load.

**Fix.** It [borrows `WRmp`](../changeover.md#the-ramp-is-borrowed-after-all). The excess is then 1%.

**Still open.** A ramp need not slow a fall, and models 123 and 124 and IEEE 2030.5 get none.

**Cost.** Two writes a changeover. [A receipt](a-lost-disk-kept-a-borrowed-ramp.md) takes two more.

**Test.** `a_battery_moves_slowly_for_as_long_as_it_has_no_setpoint` and `a_borrowed_ramp_is_given_back_also_if_no_setpoint_follows`.
