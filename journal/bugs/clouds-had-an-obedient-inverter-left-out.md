# Clouds had an obedient inverter left out

Found by tests of the drivers on real processes.

**Seen.** After four clouds an inverter that followed its curve showed `missed`.

**Cause.** The band allowed for the lag on the way out, and not on the way back.

**Fix.** It holds the curve at every voltage of the last 30 to 40 s.

**Cost.** A device that sticks at an end is noticed that much later.

**Test.** `an_inverter_may_lag_on_its_way_back_along_its_curve_but_not_stay_at_an_end`.
