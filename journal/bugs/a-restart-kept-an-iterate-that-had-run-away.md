# A restart kept an iterate that had run away

**Fixed:** a restarted bus that does not yet know the diameter drops an infeasible iterate. Found by `audit/run --seed 472600 soft`, in a fleet of 20 buses with best effort. Session 11 had loads that collapse the voltage, and failed. Three of five hosts were then dead for 75 s, which stopped every controller.
Session 13 came 5 s after the controllers had started again. It has a solution, but failed with a voltage of 0.66 pu below its limit in the iteration. Nothing wrong was applied. In an earlier run of that seed it was committed.

**Cause,** as read from the code. An iterate is [dropped](../missed-sessions.md#dropping-an-iterate-that-leads-nowhere) as the next session begins, if it has had ample time for its tree's diameter.
A restarted bus that takes its waiting forecasts before it knows that diameter keeps the iterate.

**In the simulator,** with those three sessions and every host down, 5 of 8 seeds fail with standbys, at 41783043 as at e8534ac7. None fails without standbys, or without the fault. In three failing seeds that were given a further session, that was applied.

**No fix was tried.** The buses must judge alike, and a deep tree must keep its iterate, so it would have to be dropped later, within a session.

**Test.** `known_issue_the_first_session_after_an_outage_begins_from_an_iterate_that_has_run_away`.
