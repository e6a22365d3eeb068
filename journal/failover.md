# Failover

A standby restarts a dead host's buses from copies of its records, under a lease of 5 s from a majority of [a fixed group](failover-groups.md). Safety rests on the lease alone, and the copies only save the running session.
Standbys also forward datagrams round a cut between two live hosts. A session is still lost if the centre's host dies together with a timekeeper's.

A *shard* is one host's share of the buses, and its *home* is that host. *From outside the repository:* the network and the checker of the first table on 1,000 machines.

## Taking over

The first promise needs a vote from every bus, so one dead machine failed every session of its tree. On 60 real machines, one that was down
for two sessions failed both, at all 12,000 buses. If each of 1,000 machines is up 99.9% of the time, all are up in 37% of sessions.

There is not much time to do anything about it. A warm session on the reference case takes 30 s of its 60, and a failure
can come at any moment of those.

### What is taken over

| option | verdict |
| --- | --- |
| Leave the dead bus out of the session | Not built. Its subtree is cut off with it, and nobody knows its load, so nothing could be proved. |
| Let a neighbouring *bus* speak for it | Not built. Adjacent buses mostly share a machine, and die together. |
| Replicate each controller with a consensus log | Not built. Every vote would wait for a majority at each of 225 hops, and a hop takes 50 ms of a budget of 133. |
| **Restart the shard on another host, from a copy of its disk** | Built. To the neighbours this is a restart with an old disk, which [recovery](recovery.md) already handles and the model checker already covers. |

The last option has a useful consequence: no promise depends on the copies. They decide only whether the session in which the
host died is still applied at its buses. Safety rests on the lease alone, which is about 400 lines.

### The lease

We looked for a crate. The Raft crates need a durable log, and our members may come back with an old or empty disk. `paxakos` is asynchronous and
under the GPL, and the simulator and the model checker need a pure state machine. We read their documentation and did not try them. What we
need is also less than consensus: nothing has to be remembered for longer than one lease. So the lease is our own, in the manner of PaxosLease. A member saves
nothing, and grants nothing for one lease period after it starts.

- **Five seconds.** The links are specified to delay a datagram by up to 2 s, so a round trip can take 4 s, and renewals are half a second apart.
  A shorter lease would be lost by a healthy host within the specification. A longer one delays every takeover by as much.
- **A holder that is cut off one way says so.** If it can be heard but cannot hear, it announces that its lease has ended, and its standby need not wait.
  A host that cannot hear a majority does not ask for a lease either, because it would bind the members that hear it, to no purpose.
- **Two rounds.** Neighbours and devices tell holders apart by an *epoch*, which must rise. The first round learns the highest epoch from a majority,
  and the second tells a majority the new one. The model checker finds a falling epoch in 4,451 states if the first is left out.

#### Paths that are always slow

Every earlier test drew each datagram's delay at random, so some copy of a claim always arrived early. We then tried paths with one *fixed*
delay within the specified range (`crates/core/failover/tests/slow_paths`), and found two faults.

**At 1.3 s no lease was ever won.** A claim was given up one term after it began, but its two rounds take four delays, which is 5.2 s.
Simply allowing the second round a term of its own would be wrong: the first round's promises could run out meanwhile, another host could
hold the lease with a higher epoch, and the slow claim would then win with a lower one. So a claim now lasts until one term after the
newest stamp that a majority has granted *in either round*. The first round's grants keep arriving until the second round's begin.

**At 2 s healthy hosts lost their leases.** A grant can be 4 s old when it arrives, plus half a second of waiting for the grantor's heartbeat, and the next
comes half a second later. That is the whole term, so a few lost datagrams ended it. Hosts now send heartbeats every 125 ms on a path
whose round trip exceeds 3.25 s. A longer term would have slowed every takeover. These are the leases lost in two hours, with 2% loss:

| delay each way | 1.7 s | 1.8 s | 2 s |
| --- | --- | --- | --- |
| 3 hosts, before and after | 0, 0 | 3, 0 | 107, 0 |
| 7 hosts, before and after | 0, 0 | 0, 0 | 12, 0 |

**A jump to 2 s left no slack.** The last grant from before the jump must last for two heartbeats and the round trip, and the faster heartbeats began only once
that round trip had been measured. A message that ends a round trip of over 2 s, as the first slow one does, is now answered within 125 ms. Over 150 such jumps without loss, the
least time left on a lease rose from 70 ms to 380 ms. Half a second more of lease would have done as much, but at the cost of every takeover.

#### The model check

`crates/core/failover/tests/model_check.rs` runs the shipped lease with three members, two of them candidates. It checks that two hosts
never hold a lease at once, and that epochs rise. Every search covers every pause and every loss.

| search | also covers | states |
| --- | --- | --- |
| `pauses_and_loss` | | 79,893 |
| `a_late_message` | a message delivered any number of times, at any time | 75,471 |
| `a_handback` | a holder that gives its lease up | 157,834 |
| `a_restart_beside_the_former_process` | a member that loses its memory while its former process lives on | 1,082,387 |
| `deep_pauses_and_loss` | twice as long a time | 13,156,289 |
| `deep_restart` | a restart, with the two candidates in touch | 4,332,672 |
| `deep_two_late_messages` | | 729,062 |
| `deep_late_message_and_handback` | | 5,187,030 |
| `deep_late_message_and_restart` | | 3,636,952 |
| `deep_two_restarts` | | 2,666,847 |

The first four run with the tests. All ten pass. Three bugs are planted, and each is found: granting straight after a restart, counting a lease from when the grant arrived, and not asking
for the epoch. Groups of seven are not searched.

The [agreement's model check](model-check.md) covers the other half: a controller that is replaced from an old or empty disk (three searches, of 69,937, 1,008,056 and 1,322,108 states), and
[two live copies](fencing.md) of one.

### The copies

A standby can apply a session only if it has the very vote that the commit names. The dead host's last vote is the likeliest to be that one, since it is never
replaced. So the copies have to be fresh, and they must not slow the votes down.

We built four ways to send them (`591ad9e`; the losers were removed in `5c70f4e`). The case has 480 buses on 40 machines and `field` links. In each of its 120
sessions one machine is killed in the first 4 s, which is when all the votes are cast, and it stays down for 62 s.

| the copy of a vote | sessions applied everywhere in 60 s | leases and copies, for each bus and session |
| --- | --- | --- |
| is not made | 40 | 9 kB |
| goes with the next heartbeat | 88 | 21 kB |
| leaves before the vote does, once | 109 | 18 kB |
| **leaves before the vote does, twice to the host that would take over** | **118** | 23 kB |

Nothing waits for an acknowledgement. A datagram that has left arrives whether or not its sender dies, so only loss can leave the standby without the vote. We
did not build the variant that waits. It would add a round trip to every hop between machines, to save at most the few sessions that are left.

Two things keep the bytes down. Only the vote of a bus that has a neighbour on another host is sent at once, and it takes the waiting ones along. And a copy leaves
out the vote's summary, the part for the certificate, which a restarted bus works out again.

**A misleading first comparison.** We first let the killed machine return after 25 s. Then no copies at all scored 118 of 120, against 116, 105 and 85 for the others,
because the home came back with its own disk in time to apply the commit. Only its median of 44 s, against 11 s, gave that away.

**A fault in our own test rig.** On real processes, two of six sessions with a kill were applied only in part, where the simulator had almost none. The emulation of link delay held
datagrams in the *sending* process, so killing it destroyed datagrams that a real network would have delivered. Datagrams between hosts are now delayed where they arrive.

### What later checks found

The two faults on slow paths did not show on our link profiles, whose *typical* delay is short, but in `slow_paths.rs` and in the audit. They also show that our reason for five seconds was too tight.

There was a third: with a round trip of over 3 s no copy was ever acknowledged, so a shard was never handed back.

Two sweeps of about 200,000 seeds each, half of them with standbys, found eleven failing seeds. Each cause that is mended has a test, and a third sweep at `c7a59ef` found only the three that are left.

| seeds | what happened | outcome |
| --- | --- | --- |
| 94951 | A bus voted on a provisional forecast, restarted and applied the session. When the real forecast came two sessions later, it reported that session as failed. | Mended. |
| 94232 | After a bus's monotonic clock jumped, it misjudged the time of day for a minute, and failed every session meanwhile. | Mended: its neighbours now send their clocks again. |
| 58368, 69567, 85660 | A paused bus took old clock reports for new ones, and refused a forecast as being from the future. | Mended. |
| 82153, with standbys | A bus sent one last iterate of the old session in the step in which it started on a provisional forecast. | Mended. |
| 21341, 36028, with standbys | The simulator's model of the driver confirmed a release while its own write was under way. The real driver cannot. | The model is mended. |
| 65171; 53893, with standbys | A clock was stopped for half a second several times in one session, and the bus reported more than 1 s late. | The check was wrong; see [paused machines](clocks.md#the-checks). |
| 72740, with standbys | On three buses, the cost was not proved in the session after one that failed on a voltage limit. It failed safely. | Left failing, until [fruitless iterates were dropped](missed-sessions.md#dropping-an-iterate-that-leads-nowhere). |

### The centre's host

The two sessions that the chosen design lost above are those in which the centre's machine was killed, and the same happened on
[100 real machines](many-machines.md). Once every side had voted, the standby could not know that the former centre had not committed, because a copy proves nothing
about what did not happen. It asked its neighbours, but those had died with it. So it closed the session as forgotten.

| option | verdict |
| --- | --- |
| The centre tells a majority of its group before it decides, and a standby learns that with its lease | Not built. It puts a round trip into every session, joins the agreement to the lease, and does nothing without standbys. |
| The standby proposes the decision that it finds among its copies | Not built. If it finds none, that still proves nothing. |
| **Ask the buses just outside the shard** | Built. It costs a session nothing. |

[Paused machines](clocks.md#commits) had already made the decision a proposal, until a *timekeeper* on another machine takes it. So if every timekeeper has
stayed up and has taken nothing, there is no commit. Recovery replies now carry the highest watermark round the shard's border, and the new centre decides again if that is below the session.

Who is a timekeeper must then be a fact that a restart cannot change. "On another machine" is not one, because shards move. So the buses of the centre's *shard* never take a proposal.
The model check shows why: let one take it, and the session is committed twice.

    feederwide generate deep --buses 1000 --depth 300 --sessions 21 --seed 2
    feederwide sim deep --out OUT --machines 80 --failover --period-s 150 --faults examples/faults/centre-machine-fails.toml

| the centre's home loses power 10 s into each warm session | applied in 60 s, of 21 | takeovers | median |
| --- | --- | --- | --- |
| before (`d06a5ea`) | 13 | 13 | 34.4 s |
| after (`816f8ad`) | 21 | 20 | 33.5 s |
| after, on `bursty` links | 21 | 20 | 34.6 s |

The first row flatters: a shard that is in doubt is not handed back, so seven of the twenty faults hit an idle machine.

The searches restart a whole shard at once, with its current disks, empty ones or a standby's copies, and single buses too. They demand that no session is forgotten while only that shard has restarted.

| search | tree, with the shard in brackets and the centre starred | states |
| --- | --- | --- |
| `a_lost_shard` | (o \*) o | 192,954 |
| `a_lost_shard_beside_the_centre` | o \* (o o) | 774,443 |
| `a_tree_in_one_shard` | (o \* o) | 218,020 |
| `deep_a_lost_shard_between_two_timekeepers` | o (\* o) o | 1,457,691 |
| `deep_a_lost_shard_with_a_relay` | (o \* o) o | 1,231,173 |
| `deep_a_lost_shard_and_another_restart` | (o \*) o | 3,637,849 |
| `deep_a_lost_shard_and_a_pause` | (o \*) o | 2,306,679 |
| `deep_a_lost_shard_at_the_deadline` | (o \*) o | 1,313,567 |
| `deep_a_lost_shard_in_two_sessions` | (o \*) o | 8,937,252 |
| `deep_a_shard_whose_centre_moves` | three buses, which are switched | 1,519,438 |

The first version let a bus pass a proposal on while it was catching up, and the search with a relay broke an invariant. Larger searches, such as a chain of five, had not ended
after some minutes, and were made smaller or left out.

### A vote whose copy was lost

On real machines a plain power cut once left one bus without its vote. We could not find out why, but the simulator shows the same: one datagram is lost to the standby
that takes over, and the holder dies before it can send that again. Waiting for an acknowledgement would slow every session. But the other standbys usually have the record, and they miss the holder's heartbeats
nearly 3 s before anybody can take over. So they now send each other all that they got in the last 10 s. That costs nothing until a holder falls silent.

    feederwide generate small --buses 480 --depth 30 --sessions 121 --start 7
    feederwide sim small --out OUT --machines 40 --failover --period-s 100 --faults examples/faults/three-machines-fail.toml

Three machines of forty die while the votes of each session are cast. To make lost copies common, a second run adds the fault `loss` with a share of 0.1 at every machine.

| copies to the standbys | applied, of 121 | committed, but a bus lacked its vote | the same with 10% loss | leases and copies, for each bus and session |
| --- | --- | --- | --- | --- |
| two to the first, one to the second (`d06a5ea`) | 110 | 2 | 22 | 28 kB |
| one to each of three, pooled (`SUCCESSOR_COPIES` = 1) | 120 | 0 | 4 | 34 kB |
| **two to the first, one to each other, pooled** (`94314de`) | **120** | 0 | 4 | 39 kB |

The last two cannot be told apart here. We kept the second copy as slack, for 2% of all bytes: in a fleet with only two standbys, single copies would be no safer than what failed on real machines.
Eight of the nine sessions that `d06a5ea` failed outright left nearly every bus in doubt, as a forgotten one does. One such is left.

That was not enough when a home died with its first two standbys. The third had single copies, and nobody to pool them with, which cost 2 of 24 such sessions on 1,000 machines.
Every standby now gets two. With the early answers on slow paths, that raised the leases and copies from 81 to 89 kB for each bus and session (`small` with 7 sessions, no faults and the usual period).

The decision itself used to wait for a heartbeat unless the centre was on its shard's border. It is now copied before it leaves.

### What a takeover still costs

**The centre's host together with a timekeeper's.** Then the session is forgotten, as before.

**Modbus devices.** They cannot check an epoch, so the new holder waits out a write that the former may still have under way; see [fencing](fencing.md). The simulator
did not model that wait when the figures above were measured. It has since it runs [the daemon's supervisor](one-host.md#one-supervisor).

### Two faults that were found by reading the daemon

- **A standby ignored corrections.** It has no controller to refuse a forecast with a wrong number or a time of issue in the future, so it keeps that one. It then
  dropped the corrected forecast as late or repeated, and still told the client that it was saved. It now replaces the held forecast by one with a lower number
  that was issued no earlier, or by one issued earlier if the held time is in the future. The price is that an old session which is posted again with a new time displaces the held one until the next forecast.
- **One tree could block another's devices.** A shard's devices were written only once *all* its buses had heard from their neighbours. A host can hold parts of two
  trees, so a cut link in one stopped the other from applying its sessions there. Each connected part of a shard now waits only for itself, as it does without standbys.

### Seen and left alone

- A standby hands a shard back only when every link of it is up and no session is under way. So one that cannot reach a neighbouring bus, or whose
  disk is full, keeps the shard even after the home is repaired. Switching that standby off cures it. (That was K50. Since then, a standby whose disk fails hands over at once, and the home forwards for one that is cut from a neighbour: `a_standby_hands_back_although_...`.)
- A host that gains a lease starts from its own disk and the pooled copies. A home that restarts with an empty disk
  before anybody has taken over therefore catches up from its neighbours, as it would without standbys.
- Two running copies of one *host* would vote twice in its groups. The guarantees list this as an assumption.

## A cut between two live hosts

On [60 real machines](many-machines.md), one pair that could not reach each other failed every session while that lasted. Standbys did not
help, because both hosts were alive and kept their leases. Among 12,000 links, one is nearly always down.

### The options

We built two. Both begin with the same signal: a link that has long had no reply sends an *inquiry*, and both ends then *suspect* the path.

- **Take over** (`8ee5078`, removed in `661e6e4`). A host that has not heard a neighbour for 10 s gives its shards to a standby, as it would with a
  full disk. It must wait that long, because a dead neighbour sounds just the same, and needs up to 9 s to be replaced.
- **Forward.** The holder also sends each datagram to its shard's standbys, which pass it on. This is one-hop source routing (Gummadi and others, 2004).

      feederwide generate deep --buses 1000 --depth 300 --sessions 13 --seed 2
      feederwide sim deep --out OUT --machines 80 --failover --faults examples/faults/paths-cut.toml
      feederwide generate small --buses 480 --depth 30 --sessions 41 --start 9
      feederwide sim small --out OUT --machines 40 --failover --faults examples/faults/paths-cut.toml

A path is cut in every session but the first, and three are down at a time. Two cuts in three are one-way. Bytes are those of links and standbys together, for each bus and session.

| | deep: applied in 60 s | median | takeovers | bytes | small: applied | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| no cuts (`c15b0d3`) | 13 of 13 | 30.2 s | 0 | 637 kB | | |
| cuts, no cure (`c15b0d3`) | 1 of 13 | | 0 | 489 kB | | |
| take over | 9 of 13 | 32.7 s | 518 | 824 kB | 41 of 41 | 24.1 s |
| **forward** | **13 of 13** | **30.5 s** | **0** | 650 kB | 41 of 41 | 7.8 s |

The takeover was a prototype of 15 lines, and its shards went back and forth. More work would have calmed it. But three things would remain: it waits 10 s
where forwarding waits 3; a new holder must wait out `write_delay_s`; and a false alarm restarts controllers. On `bursty` links without any cut, it raised two in 41
sessions. A false alarm of forwarding costs only bytes: there, 104 kB in place of 102.

### How forwarding stays small

- **The standbys are the forwarders.** They already have the neighbours' addresses and the links' keys, and must already reach those hosts. So there
  is no routing table, no new key, and nothing more for any host to see. Without standbys there is no forwarding.
- **One copy in, one copy out.** A link sends dozens of copies of urgent news, but each standby gets one. So forwarding cannot crowd out the leases on
  the same path, and a replay cannot be amplified into a train.
- **Both ends suspect the path, whichever direction is cut.** The end that can still hear has no reason of its own to complain, so the inquiry tells it.
- **Nobody proves that the path has healed.** A receiver cannot tell by which way a datagram came. The suspicion just lapses after 1,000 s, and
  if the path is still cut, a running session waits 3 s again. We chose 1,000 and not 900 so that this does not always fall on the start of a session.
- **An idle link inquires after 17 s,** where it used to wait 20. Otherwise each lapse would show it as down, and flood the tree with that news.

### Left alone

- A host that is cut from a neighbour *and* whose standbys all are, as when the network falls in two, still stops its tree.
- A standby that is cut from the holder asks for the lease ten times a second for as long as that lasts. The others refuse it, so that costs only bytes.
- The link stays up, so no alert fires. Only the status shows `suspect`.

## On 1,000 simulated machines

    feederwide sim CASE --out OUT --machines 1000 --failover --seed N --faults examples/faults/SCRIPT.toml      # at 5d41468

These are warm sessions on 1,000 simulated machines with [standbys](../docs/operate/failover.md). The case has the reference shape, but is not from `feederwide generate`, so these commands repeat the method and not the very figures. Each record was checked against
a separate power flow and optimum. The first rows start at 11:30, with 9 to 40 seeds for each. A day was run as 24 separate hours, each after one cold session that is not counted.

| what fails | script | target | applied in 60 s on `field` | median, p99 | on `bursty` | median, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1% of machines are down for good, with the centre's and the source's | `machines-down-for-good` | 99% | 147 of 154, **missed** | 30.0 s, failed | 77 of 77 | 35.3, 44.2 s |
| one machine is killed, frozen or cut off during the session | `one-machine-fails` | 90% | 200 of 200 | 30.3, 38.6 s | 99 of 100 | 36.3, 43.7 s |
| the session after that | the same | 99% | 200 of 200 | 33.1, 37.5 s | 100 of 100 | 36.7, 44.1 s |
| 10% of devices are out of reach, and 1% of buses get no forecast | `devices-out-of-reach` and `one-percent-unforecast` | 95% | 154 of 154 | 32.8, 41.7 s | 76 of 77 | 36.8 s, failed |
| a day in which 0.1% of machines are down at a time, and 5% of devices | `machines-come-and-go` | 99% | 288 of 288 | 29.7, 34.5 s | 288 of 288 | 34.9, 40.3 s |
| nothing, for a day | | | 288 of 288 | 29.7, 36.0 s | 288 of 288 | 35.0, 40.9 s |
| nothing, for a day, without standbys | | | 288 of 288 | 29.7, 35.6 s | 288 of 288 | 34.6, 42.0 s |
| six consecutive machines are killed during the session | | | 14 of 18 | 38.1 s, failed | 8 of 10 | 36.2 s, failed |

- **The miss** is one seed of 22, in which a machine and both of its standbys were among the ten that were down. Groups have had [a third standby](failover-groups.md#the-third-standby) since; these rows were not run again.
- **A takeover** after a power cut takes 6.6 s in the median and 8.1 s at worst on `field`, over the day. With six machines at once it takes up to 8.6 s. In the days without faults there was none.
- **Bytes.** Leases and copies add 66 kB a session for each bus. On `field`, where a link carries 271 kB, that makes 1.24 times the bytes. On `bursty`, where it carries 81 kB, it makes 1.83 times, which **misses** the target of 1.5.
- **With one bus on each of 12,000 machines,** and twelve of them failing in every second session, 10 of 10 sessions were applied, in 35.4 s in the median (one run, at `ca7dc05`). Leases and copies then cost 613 kB for each bus.
- **The devices are out of reach from the start.** A device that is lost between its vote and its setpoint makes that session count as missed; see [devices out of reach](devices.md#devices-out-of-reach).
- These rows are from before the simulator ran the real supervisor of devices, which after a takeover waits a further [`write_delay_s`](../docs/operate/devices.md#late-writes).

### Every fault in turn

    feederwide sim hour --out run --machines 1000 --failover --seed HOUR --faults examples/faults/everything-in-turn.toml      # at f2918fe

These are the 24 hours of [this day](deadline.md#a-day-an-hour-at-a-time), on `field`. Throughout, one machine is down and about three paths between machines are cut. In each hour the centre's machine dies three
times, and three machines die at once twice. One disk fills and one hangs, a home returns with an old bundle, and another is given one as a session runs. A virtual machine is paused, a session's number is mistyped, and a line is switched out and in again.

**279 of 288 warm sessions were applied in 60 s, which misses the target of 99%.** The median was 34.0 s, and the slowest applied took 46.9 s. All 24 cold sessions were applied. Each miss was the session in which its fault began:

| sessions | fault | outcome |
| --- | --- | --- |
| 6 | a running home is given an old bundle in the first 30 s of the session | failed, since the network changed during it |
| 2 | a home dies with two of its standbys | committed, but not applied at every bus |
| 1 | the mistyped number | failed, since a bus had no forecast |

At a645348 the script lacked the running home, the mistyped number and the switching, and 287 were applied.

A home that is given an old bundle while it runs now refuses it. On this small case all 48 sessions are applied, against 44 at `fa06a35`:

    feederwide generate small --buses 200 --depth 20 --sessions 48 --seed 912
    feederwide sim small --out run --machines 20 --failover --faults examples/faults/running-home-with-old-bundle.toml
