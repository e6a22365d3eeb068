# Scattered outages, and long leases at rest

Groups grow with the fleet, up to 21 members and five standbys. A tree of 40,000 buses then served 99.98% with a fifth of its sites dead at random.
Between sessions a lease lasts 10 s and not 5, which about pays for the larger groups' bytes. So a large fleet's bill has hardly fallen, and its targets are missed.

## The problem
A tree needs every shard. Sets are dealt over the whole fleet, so the largest tree of a region of 1,000 hosts touches nearly every one.
These chances are calculated from the binomial distribution, for its 333 hosts.

| members, candidates | some majority is lost, with 10% dark | some shard has no candidate | the same with 20% | |
| --- | --- | --- | --- | --- |
| 7, 4, as in 0.4.0 | 32% | 3.3% | 99% | 41% |
| 11, 5 | 2.6% | 0.33% | 65% | 10% |
| 15, 6 | 0.22% | 0.03% | 24% | 2.1% |
| **21, 6** | 0.01% | 0.03% | 4.5% | 2.1% |

**Whoever grants the leases, 90% at a fifth needs six candidates.** So a host can see six shards, where it saw four. That is a bound for any fleet.

## The options
Only the last was built.

| option | |
| --- | --- |
| Witnesses on wired sites, the same for all shards | The fewest bytes, and one majority for a whole tree: seven that are as often dark as any site lose it in 0.27% and 3.3%. But every session would rest on a few servers, each with a thousand peers. A fleet without them would gain nothing. |
| Groups that replace lost members | A change needs a majority of the old group, and a carrier takes that away at once. |
| All candidates together are a quorum, and the witnesses sleep | It is safe, since any claimant is a candidate. But it has no grant to spare, and waking a witness takes two round trips, since its echo is stale. |
| The seven keep short leases, under a long one from 21 | Takeovers stay quick. It adds a rule and bytes, and each large outage would begin with a wait for the long lease. |
| No lease at rest | A host would renew it on waking, as after a pause. Devices are renewed and shed at rest, so every driver would need a new state. |
| **Larger groups** | No new rule. `Group::plan` takes the smallest sets that keep the risk at a fifth under 6%: 12 or 13 members among 25 hosts, 16 or 17 among 100, and 20 or 21 among 1,000. |

Fleets of up to 20 hosts keep groups of seven, with the old risk of each.
A device's timer has room for the marks of four candidates. The fifth and sixth share the lengths below 23 s, as hosts with short timers always have.

## The long lease
A lease of 5 s needs a majority's stamps every 0.8 s. Among 21 that is over three times the datagrams of seven. [The uplink's entry](uplink.md#a-host-at-rest) names three pitfalls of a longer term.

| pitfall | answer |
| --- | --- |
| A member that restarts has forgotten its grant | It waits out the long one, so a fleet starts in 11.5 s and not 5.75. Asking the candidates whether they rely on one would miss a former process that lives on, which the model check covers. |
| Release 0.4.0 would not wait | A group names its `term`, and 0.4.0 refuses such a bundle. Old groups never rest, and a change of groups passes through a term in which members wait but nobody asks. |
| Drivers work out the confirmation from the lease's end | They are told it too. |
| A host that dies just before a forecast | It wakes 5.75 s before the time that the last two sessions foretell. One that dies earlier is taken over no later, counted from the forecast. |

**Ten seconds is the most that devices allow.** A setpoint can have 18.5 s left when its host dies. The grant is doubled with the lease, so the assumption on clocks is the same.
A machine that is woken with stopped clocks can now believe in its lease for 10 s.

The model check lets either candidate begin or cease to rest at any step, and plants two bugs: waiting out only the short grant, and taking a short grant for a long one.

| search | states |
| --- | --- |
| deep: two ticks | 2,066,853 |
| a restart beside the former process | 126,894 |
| deep: a late message | 1,119,296 |
| beside a member that grants no long lease | 16,450 |

The deep searches with a restart over two ticks, and with a clock that stands still, passed too. Groups of more than three are not searched.

### What went wrong
- **The first searches were empty.** A lease of one tick is never renewed, and only a renewal could be long. The planted bugs showed it.
- **Turns at rest with free phases** let one of two hosts keep every grant for a whole period. Leases ran low, and hosts woke again and again. Now one writes half-way between the other's messages.
  With that and the next mend, seven hosts fell from 2.13 datagrams a second to 1.45, where a quiet host sends 5.
- **A host whose lease ran low asked for short ones at once.** Those replaced the long claims that were waiting for an answer, and a jump in delay ended the lease.
- **Asking at once after one lost heartbeat** cost more than it told. Waiting for the second, and a mend of the first period's guess, took leases and copies from 1.92 GB a month to 1.46.
- **Standbys have last heard a resting home up to 4.8 s apart,** more than their stagger. And a home that had lost its majority went on taking resting members for up, and claimed again. Both gave the shard to the wrong standby.
- **A shard was handed back to a host that had just died,** since that counts as up for 4.4 s. The later start made a test meet that. The host must now have been heard after its wait.
  A death in the handover itself still restarts the standby's controllers, and twice in one outage that gives a silent device its whole rating. That is open.

## Figures
Each is one simulated run of `generate --region --trees 1`, in the real layout on `bursty` links. Seed 71101 was used in development. The bytes leave out forecasts and monitoring.

| buses, seed | fault | sessions | served | GB a month: mean, busiest |
| --- | --- | --- | --- | --- |
| 40,000, 7112001 | 20% of the sites dead, from 100 s after the first forecast | 3 | 99.98% | 4.09, 11.7 |
| 12,000, 7112003 | 10% cut off, likewise | 3 | 100% | 4.68, 12.3 |
| 12,000, 7112002 | `outages.toml` | 4 | 100% | 2.98, 5.50 |
| 6,000, 7112004 | `area-sites.toml` | 12 | 100% | 3.22, 9.54 |
| 2,520, 71102 | none; one group of 21 on `narrowband` | 3 | 100% | 3.14, 5.97 |
| 6,000, 71101 | none: groups of seven, and then of 16 or 17 | 3 | 100% | 2.27, 5.03; then 2.17, 4.70 |

`verify` passed the first two, and was not run on the rest. In the first, 67 takeovers took 10.5 s in the median and 12.5 at worst. One draw shows that the sessions bear such an outage, and only the arithmetic says how often the groups do.

Two fleets of 14 daemons, with 1,680 buses and seed 71301, ran side by side. Their sessions are 25 s apart, so the hosts rest for only three quarters of the minute that is counted as rest.

| for a host | before | now | target |
| --- | --- | --- | --- |
| processor ms for a bus and period | 3.73 | 2.70 | 1.4 |
| GB a month: mean, busiest | 2.12, 4.13 | 1.59, 2.57 | 1 |
| MB written a day | 170 | 165 | 79 |
| kB of memory a bus | 111 | 114 | 70 |

The later build has other changes too. At rest a host now looks over all its buses every 4.8 s and not twice a second. That was not measured alone.

## A blackout
No session that was issued before the controllers started can be committed, so only a new one helps. The service asked every 30 s, and wanted a second finding 5 s later.
It now asks five hosts of a dark tree every 2 s, and issues at the first finding. A test shows that on one real host. A whole fleet's return was not timed.
It still waits for a session that is open, and issues none in a period's last 75 s. `publish` alone repeats nothing.

## What stands in the way
[A later entry](host-cost.md) counts the bytes by kind, and mends the hub and the handback.

- **Bytes.** A group of 21 sends over four datagrams a second even at rest, which is 1 GB. Copies go to five standbys. Asking only a majority and two more, or sleeping witnesses, would be next.
  Outages raise the mean and the busiest, which is not traced. A link to a dark site writes to every candidate, and a host that is cut off never rests.
- **Writes and memory** were not worked on. Nor were the links' own heartbeats.
- **Polls are not what the reference case waits for.** In a profile of 1,200 buses, 300 deep, on three processes, the kernel had 37%, mostly for waking. The controller had 10%, the allocator and copying 7%, the solver 6%, and the links, the agreement and the host 4% each.
  The controller's dearest function had 1.3%. So polling less cannot halve the time, and fewer wakings would have to. A copy of a datagram no longer causes a poll, which was not timed.
- **A bus with 2,000 children** is polled for each datagram, and each poll goes over every port. The simulator did not get through it in 400 s. A third of that was one fold, whose caller was not found, and 11% the agreement's poll.
- **The uplink's blind start** is still open. "Try round trips as the evidence of a host that has never rested" lost: the full modem drops nearly every heartbeat, so hardly an echo comes. Such a host would have to fall silent unasked, as BBR does to find its least round trip.
- **One seed of the sweep fails since this change,** with a range that is too wide, and is not traced: 5330000010 with `--caps --orders --sites --failover --poll-s 5 --layout real`.
