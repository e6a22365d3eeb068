# A dead host took the setpoints from another tree

Found by the outside audit of 0.2.0's promises.

P1 and X29.

**How it showed.** Without standbys, one host had buses in two trees, and a host of the second died. The first tree committed its next session, but the
shared host wrote nothing and stopped renewing. With one kill, 24 of 24 buses were under local control, 0.0136 pu over the limit.

**Cause.** A host had one lease for all its trees, from the hosts next to any of its buses. Its buses voted without that lease, and then could not act.

**Fix.** A bus with devices does not vote while it lacks the lease, and the session fails with the cause `no_lease`. And a host now has a lease from each
adjacent host. Each connected set of its buses joins those of the hosts next to *it* (`lease/joint.rs`), which it needs for a session anyway. The
bundles and the messages are the same as before.

A host that restarted with its clock behind also stayed displaced, in all its trees, for want of that lease. In its first 10 s it now outbids its former process once without it.

One lease for each tree, with a name on the wire, was not chosen: that name changes with switching, so more bundles would have had to.

**Cost.** A host that has just started votes only once it has its leases, which takes 6 s, and a heartbeat more if it needs several. It could not apply
sooner before. A tree that lies wholly on one host no longer has the witnesses of that host's other trees against a second copy, until the host has heard
of one, or [found its mark](a-restarted-neighbour-believed-a-former-copy.md). It cannot have both: a dead witness looks just like a replacement.

**Tests.** In the simulator's `hosts`: `a_dead_host_in_one_tree_costs_nothing_in_another`, the one after it, and `a_bus_whose_host_lacks_the_lease_does_not_vote_and_says_so`.
