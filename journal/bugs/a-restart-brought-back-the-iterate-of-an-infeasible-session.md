# A restart brought back the iterate of an infeasible session

Found by the sweep.

A7, which is sweep seed 9327128. A calm session failed, or took twice as long, if some buses had restarted just before it and the session before had been infeasible.

**Cause.** After a failed session, a bus drops an iterate that has had ample time. A restarted bus counted that time from its boot, so it alone kept the old multipliers.

**Fix.** A bus that has resumed the failed session from its disk takes it to have had the whole 60 s, as the others do.

**Test.** `kept::buses_that_restart_after_an_infeasible_session_drop_its_iterate_too` in the simulator.
