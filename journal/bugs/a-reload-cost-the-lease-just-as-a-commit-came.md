# A reload cost the lease just as a commit came

Finding 33 of the audit.

**How it showed.** Without standbys, a host took a change that gave it a new adjacent host, in the same 10 ms as a commit. A cut followed. Three buses neither released nor renewed their devices, which fell back after 14 s.

**Cause.** Buses with another set of adjacent hosts began without a lease, and needed all of those to gain it.

**Fix.** If they all come from one connected set, they keep its lease through the hosts that are still adjacent. Each of those keeps a second copy out, whichever bundle that has.

**What remains.** Two sets that a change joins, or one that keeps no adjacent host, must gain the lease anew, since no one host has vouched for all of their buses. Until then a release waits for the timers.
Renewing meanwhile would be worse: a host without the lease may have been replaced, and would keep a session in force that it knows to be outdated. Keeping a lease for each of the joined sets has not been tried.

**Tests.** `a_reload_that_adds_an_adjacent_host_does_not_cost_the_lease` and `known_issue_a_release_that_waits_for_a_new_lease_lets_the_timers_run_out`.
