# Failover groups

Each shard's lease is granted by a group of seven, with three standbys, so it bears any three failures. Fleets of over 20 hosts now have [larger ones](scattered-outages.md). Its members are [spread over the fleet](#spreading-the-groups), and can be [changed in two steps](#changing-the-groups-of-a-running-fleet).
A retired host's seat stays vacant until an operator vouches that the host is off. The first two sections tell of the earlier groups of neighbours.

## Size and shape

A session needs every shard. So what counts is not the chance that one group has lost its majority, but the chance that *any*
of a thousand has. The target was 99% of sessions with 1% of the hosts down for good.

A shard stops if its group has no majority, or if its home and all its standbys are down. Hosts that are near each other also
tend to fail together, since they share a power supply or a radio mast.

### The options

Each row is 20,000 random draws of 1% of 1,000 hosts, and 4,000 draws for 12,000 hosts. The hosts are listed in the order of a
walk through the tree. A *stride* of 2 means that the members of a group are every second host of that list.

| group | standbys | stride | some shard stops, of 1,000 | of 12,000 | hosts in a row of the list that may fail |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 17.0% | 90.5% | 1 |
| 5 | 2 | 1 | 0.42% | 6.67% | 2 |
| 7 | 1 | 2 | 8.69% | 69.6% | 2 |
| 7 | 2 | 1 | 0.06% | 1.48% | 3 |
| 7 | 2 | 2 | 0.07% | 1.55% | 6 |

- Five members meet the target on 1,000 hosts, but not with one bus to each machine. Two more witnesses cost two more small
  datagrams a second each way, and no site data.
- With seven members, nearly all of the remaining risk is that a home and both standbys are down. We first accepted that.
- The stride is free: it changes nothing for random failures, and doubles the run of consecutive hosts that may fail.

**Measured.** In 106 simulated runs with ten of 1,000 machines down, a home and both its standbys were down in two. That is far more than the table expects, and we found no reason for it.
It is why the target was missed at first. We guessed that the centre's and the source's machines, which that script always kills, shared a group. They do not.

### The third standby

A group of seven keeps its majority through any three failures, so with three standbys it bears any three. A test tries every three, in fleets of 7 to 19.

- **What a host sees.** Most hold four shards, not three. The worst still holds five: on the reference case with 1,000 hosts, 105 buses or 0.9%. The third standby is the
  host six places on. Taking the nearer one, two places back, would have given some host of a fleet of seven the whole network.
- **Bytes.** Leases and copies rose from 28 to 39 kB for each bus, [in a run](failover.md#a-vote-whose-copy-was-lost) whose links carried 216 kB.
- **Small fleets keep two.** Below seven hosts, three failures take the majority anyway. Three or four hosts would do with one standby, but they need the second to [forward round a cut](failover.md#a-cut-between-two-live-hosts).

### Why half of the group lies on each side

If the network is cut in two, a home next to the cut still has itself and three members on its own side, which is a majority. So no
lease changes hands and no device falls back; the sessions merely fail until the cut heals. If all members lay on one side, a
home next to the cut would be replaced by a standby that might not reach its devices.

### What went wrong

Near the ends of the list, the first version replaced a step that would leave the list by the nearest unused host. That put
a home and both its standbys side by side, and the test that kills every run of six adjacent hosts failed there. Those
steps were then replaced by longer ones in the other direction (`0189b92`). Now they [wrap round the list](switching.md#a-section-without-supply), and give only witnesses.

### Not built

No group recruits a member by itself: an operator [retires a host and refills its seats](#hosts-that-come-and-go). Recruiting would need a change of
configuration that survives lost disks, and would have to hand link keys to a host that was never trusted with them.

## Hosts that come and go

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

## Spreading the groups

**Problem.** A group's members were its home's neighbours. Seven dark hosts in a row stopped their tree for as long as they were dark, and an area outage takes 50.

| option | a host's peers | hosts in a row that may go dark, of 1,000 |
| --- | --- | --- |
| every second host, as before | 12 | 6 |
| the same steps, a seventh of the fleet long | 6, and with wrapping some hosts hold five shards | about 426 |
| closed sets of seven, dealt like cards | 6, or 7 in the six sets of eight | 426 |

These are counts, and only the last was built. In it every host holds exactly four shards, and all members of a group hear each other anyway, so a lease costs no further peer.
With overlapping groups a host also exchanges heartbeats with the members of its members' groups, which makes up to twelve.

**Zones** need no second mechanism. The list is ordered so that each zone is one run, at the place of its first host along the lines, and nested zones are runs within it.
Where that puts all hosts of a small tree into one set, a standby that would see the whole tree changes places with a witness.

**What it costs.** In a split, the smaller side used to keep its majorities. Now it loses them, and its setpoints after six minutes. A section without power that has over three sevenths of the hosts now stops the rest too.
The test that any section could lose power if twelve hosts remained was replaced by one that any three sevenths can, the dark hosts' shards included. Standbys are far away, so the devices' network must be routed.
One near standby would have opened the sets, and cannot help when a site goes dark with its devices.

## Changing the groups of a running fleet

Joint majorities were rejected above, since nothing said when the old group may be forgotten. `change` can now ask the hosts which bundles they run, and that is the missing part.

| option | rounds of bundles | |
| --- | --- | --- |
| stop every node, and install | 1 | one host that is missed can grant a second lease, and all setpoints lapse |
| one member at a time | 12 | |
| a majority of each group, counted apart | 2 | a new rule in the lease, and a new model check |
| one group of 13 that needs 10 grants | 2 | built. Any 10 hold 4 of each seven, and it still bears any three failures. Vacant seats already raise a quorum, so the nodes did not change |

**Wrong guess.** We expected the holder to keep its lease through the first round. But a new grantor counts only after a renewal without it, and seven cannot give ten grants. So each shard claims its lease anew.
Four rounds would not avoid that either.

**What rests on the procedure.** A former standby that holds a shard, is cut off, and misses the second round may keep up its setpoints, and the new holder does not wait for it. The procedure waits instead.

**Tests.** `a_joint_group_meets_the_old_and_the_new_and_bears_as_many_failures` on 500 random fleets, and `a_running_fleet_gets_new_groups_in_two_steps` on eight real nodes, which ends by killing a zone.
