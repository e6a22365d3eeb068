# A battery that had shed was outside its range

Found by checking a record of real processes under faults.

**How it showed.** It fell silent while it was shed from 1 kW to 25. The next commit left a line 58% over its rating, unmarked.

**Cause.** The range held only the committed setpoints.

**Fix.** While a battery with a curve may hold a setpoint, its range reaches its rating. A standby knows neither how far it had shed, nor the old bound.

**Cost.** More room at a dark site with such batteries.

**Tests.** `physics::a_silent_battery_with_a_curve_may_have_been_shedding`.
