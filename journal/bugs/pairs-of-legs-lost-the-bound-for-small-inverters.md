# Pairs of legs lost the bound for small inverters

Who found it was not recorded.

A new bug, from [the fix of F2](a-curtailed-inverter-without-reactive-power-failed-every-session.md).

**How it showed.** Of 80 generated unbalanced feeders of 25 buses at noon, with margins and no reactive power, 17 failed as unproved, where 0.2.0 failed 11. With reactive power up to 5% of each rating, 12 failed.

**Cause.** Every curtailed three-phase inverter at the end of its reactive range had its legs held pair by pair. That gives a bound for a large plant, and loses it for some small ones. No bus can tell which.

**Fix.** Votes hold legs one by one, as before. A session that is still open pairs them from 10 s to 15 s, and from 31 s to 35 s. Now 11 and 4 of those feeders fail.

**Cost.** A plant that needs the pairs commits after 10 s at the earliest, and not in a deep tree.

**What failed.** Always lending the curvature that a limit on reactive power adds proved two more of the 80, and lost four. So that goes with the pairs.

**Test.** `obedience::small_three_phase_inverters_without_reactive_power_can_be_curtailed`, in the simulator's tests.
