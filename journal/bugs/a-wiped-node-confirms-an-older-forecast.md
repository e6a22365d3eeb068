# A wiped node confirmed an older forecast

Found by a tester of restarts.

**Seen.** A tree had applied session 2, and refused session 1 with 409. A host that had lost its disk, and had heard no neighbour yet, answered 200 to it.

**Cause.** A node confirmed a forecast once it had saved it, and judged its age by the newest forecast that it had. Its buses voted only after they had caught up, but the answer did not wait for that.

**Fix.** Taking and confirming are two steps. The node keeps the forecast as before, and holds the answer for up to 3 s until each bus has caught up once since the process started. Then it answers 200, or 409 if the tree is in a later session. Otherwise it answers 503, and `publish` asks again.
A bus that had caught up and knew of a later session only from its neighbours also answered 200, and now answers 409.

**Buses that do not run here.** A standby's copy has no neighbours. It is confirmed if one of the host's own buses has caught up, or if the forecast was issued after the host started, since no lost disk can have held a newer one.
Without that second case, a fleet with standbys that has just restarted would confirm nothing until it has its leases, and the outside audit's `typo_then_restart` requires that it does. Such a host can still confirm a number that its tree has just used with another time. `publish` no longer sends that.

**What failed.** Answering 503 at once refused a new fleet's first forecast, and four of the API's process tests failed. Holding the answer mends that.

**Cost.** A host that restarts while a neighbour is down confirms nothing until that is back. Its tree could not commit before then anyway.

**Tests.** `a_wiped_node_confirms_nothing_until_it_has_caught_up_and_then_no_older_forecast` and `a_wiped_host_that_runs_no_bus_yet_confirms_only_what_was_issued_after_its_start`.
