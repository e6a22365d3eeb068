# A reload cost the lease just as a commit came

Found by the outside audit.

Findings 33 and 37 of the audit.

**How it showed.** Without standbys, a host took a change that gave it a new adjacent host, in the same 10 ms as a commit. A cut followed. Three buses neither released nor renewed their devices, which fell back after 14 s.

**Cause.** Buses with another set of adjacent hosts began without a lease, and needed all of those to gain it.

**Fix.** Buses keep their lease through the hosts that are still adjacent. Each of those keeps a second copy out, whichever bundle that has. Sets that a change joins each keep their own,
since no one host has vouched for all of their buses.

On real nodes that failed if the change turned round the link to the host that stayed (finding 37). Two hosts talked under the key of their first link, which was then drawn anew, so the lease ran out unless both reloaded within 5 s.
Adjacent hosts now have a key of their own, as the hosts of a group with standbys always had.

**Cost.** Every bundle has `host-keys.json`, which must be installed with the rest.

**What cannot be mended.** Buses that keep no adjacent host must gain the lease anew, and until then a release waits for the timers. Say that a new neighbour is not heard. It may be down, and then promise 3 wants the devices renewed.
Or it has granted the lease to a second copy, which cannot reach them and counts on their timers, and then renewing would keep the old session beside the new. The host sees the same in both runs.

**Tests.** `a_reload_that_adds_an_adjacent_host_does_not_cost_the_lease`, `sets_of_buses_that_a_reload_joins_keep_their_leases...`, `two_hosts_keep_their_key_when_their_link_gets_another`
and `known_issue_a_release_that_waits_for_a_new_lease_lets_the_timers_run_out`.
