# A new lease ended with a member that stopped

`upgrade::no_session_is_lost_with_standbys` failed in a full run of the tests, and then in 3 of 14 copies on a loaded machine.

**How it showed.** A shard was handed back, and the test stopped the next host some 40 ms later. The new lease ended after exactly one term, so two neighbours had restarted, and the session stayed in doubt.

**Cause.** This is read from the code and the logs' times. Under load, the home and the former holder finish both rounds before the third member answers. A member that is new to a lease counts only once the others have renewed it, since it may have restarted while the holder was paused.
The former holder answers that renewal with its next heartbeat. If it stops first, the third never counts.

**Not mended.** Answering at once would shorten the window, and not close it: the third member may not have answered at all. That was not built.

**What changed.** The status shows a lease's `grantors`, and the upgrade's steps wait for all of them. The test waits for the same, where it had waited only for the shard. That is a change of its timing, by up to a heartbeat.
A restart in the handback's first second, which [it once found](a-restart-just-after-a-handback-loses-a-session.md), still falls within it.

**Tests.** `known_issue_a_new_lease_ends_with_a_member_that_stops_before_a_late_one_counts`, and `a_late_member_is_shown_as_a_grantor_once_the_others_have_renewed`.
