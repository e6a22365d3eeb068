# A new lease ended with a member that stopped

`upgrade::no_session_is_lost_with_standbys` failed in a full run of the tests, and then in 3 of 14 copies on a loaded machine.

**How it showed.** A shard was handed back, and the test stopped the next host some 40 ms later. The new lease ended after exactly one term, so two neighbours had restarted, and the session stayed in doubt.

**Cause.** This is read from the code and the logs' times. Under load, the home and the former holder finish both rounds before the third member answers. A member that is new to a lease counts only once the others have renewed it, since it may have restarted while the holder was paused.
The former holder answered that renewal with its next heartbeat. If it stopped first, the third never counted.

**Fix.** For 40 ms after a member first hears of a lease, it answers each renewal within 2 ms. The unchanged test then got past that moment in 24 of 24 copies, on a machine that also ran the simulations.

**A wrong turn.** c1894e62 showed a lease's grantors in the status, and had the test wait for all of them. A second reading refused that: it took the fault out of the test.

**Left.** The window is shorter, and not closed: the third member may be later than that, as on slow links, or may not have answered at all.

**Cost.** A few more datagrams after each new lease. They shift the heartbeats, so in `a_session_outlasts_a_centre_that_dies_before_its_neighbour_has_caught_up` the handback at 53.5 s came after the forecast, and both buses died on one host.
That test now tries ten times from 52.5 to 53.4 s, in place of three up to 53.5.

**Tests.** That of the upgrade, and `known_issue_a_new_lease_ends_with_a_member_that_stops_before_a_late_one_counts`.
