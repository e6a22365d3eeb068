# A hybrid missed its setpoint by day

Found by a reading of the manual.

**Seen.** A healthy battery behind model 124 showed `missed` in the sun.

**Cause.** It was judged by its inverter's power.

**Fix.** Beside model 160 it is judged by model 802, or is `unverified`.

**Cost.** Without model 802 its voltage is not shown either.

**Test.** `a_hybrid_s_battery_is_measured_without_the_sun`.
