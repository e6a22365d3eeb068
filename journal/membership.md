# Hosts that come and go

**Problem.** With standbys, `change` refused to add or retire a host, so one new street meant new bundles and a restart for the whole fleet. The reason was sound.
A lease is safe because any two majorities of a group meet. Bundles are installed in any order, and a host that is down may return with any older one. Replace R by N in
`{R, a, b, c, d, e, f}`, and `{R, a, b, c}` and `{N, d, e, f}` are both majorities.

**Options.** Only the last was built, and the others fell to these arguments.
- *Plan all the groups afresh.* A group's members are at fixed steps in the list of hosts, so one more host shifts them in every group nearby, by more than one member.
- *One member at a time, as Raft does.* Each version is safe beside the one before it, but not beside the one before that. Raft knows from its log that a change has taken hold before
  it makes the next. Leases save nothing, and `change` asks no host.
- *Majorities of both the old and the new group.* The same flaw: nothing says when the old one may be forgotten.
- *Grant only to a claimant with the same version.* Two versions can still each have a majority, and every group would lose its lease during each rollout.
- *Seats.* A new host joins no existing group. A retired member's seat stays, vacant, and the number of grants that a lease needs stays too. Both are safe whatever hosts miss
  their bundles, and even if the retired host is left on. To get the lost tolerance back, something must rule out the old version. That is a separate command, by which the
  operator vouches that the retired hosts are off. Replacing a broken machine already rests on the same assumption.

The rules of the lease did not change, but a member now keeps its promise and its claim when its group does. Starting afresh would have been safe too. It would
have bound each member for 5.75 s, and so stopped up to six shards whose buses the change does not touch.

**Evidence.**
- `cargo test -p feederwide-provision regroup` makes 2,000 random histories of 12 steps, and compares every pair of versions. It fails if a retirement lowers the quorum.
- `cargo test -p feederwide-failover --test model_check seat -- --nocapture` lets each candidate take any version at any time, and finds one holder at most in 236,185 states.
  With the retired host left on after the refill, it finds two. A newcomer knows no epochs, like a member that has restarted, so epochs then rise only by the wall clock.
- `with_standbys_hosts_come_and_go_and_nobody_loses_a_lease` adds a host to eight real nodes, retires one and leaves it on, refills, and then kills the new one.

**Found on the way.** A shard's revision was counted in each bundle by itself. A new home would have started below its standbys, and never have been handed its buses
back. It now comes from the home's bundle. A retired host's number was given to the next new host, although old bundles know a group by that number. The roster now keeps the place empty.
