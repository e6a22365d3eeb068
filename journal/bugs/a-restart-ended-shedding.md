# A restart ended shedding

Found by tests on real processes.

**Seen.** An uncapped inverter took the voltage to 1.086 pu.

**Cause.** Only a setpoint from the controller shed, and one that was found was only renewed.

**Fix.** A found setpoint sheds by the case's limits, and a cap lowers it in the same way. It never goes above what was found.

**Cost.** Without its forecast a load does not shed, and a battery only to 0. What was shed at the restart stays so until the next commit.

**Test.** `a_setpoint_that_was_found_is_shed_or_capped_and_comes_back_no_higher`.
