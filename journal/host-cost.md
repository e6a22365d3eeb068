# What a host and a simulated host cost

A session costs the simulator 5 to 20% less, and a host sends a little less. **The targets for data, disk, memory and a host's processor time are still missed,** and this entry says what holds each.
All figures are single runs on a machine with two or three runnable threads a core. Times that are compared were taken side by side, and still vary by a tenth.

## The simulator
The profile is flat, and mostly misses of the cache. These are shares of `generate --region --trees 1` with its outages and standbys, by `perf` with call stacks, before the changes.

| % of the processor time | 6,000 buses, real layout | 2,400, every link slow |
| --- | --- | --- |
| spreads | 10 | 11 |
| leases and copies | 18 | 9 |
| the checks of promise 4 | 4 | 5 |
| the plant's power flows | 8 | under 1 |
| the engine's search for regions that can move | 4 | under 1 |
| allocating and copying, within all of those and the rest | 19 | 20 |

| change | gain |
| --- | --- |
| **Huge pages.** Nodes that `run` starts still go without | 12%, 3% and 13% in three pairs. [Earlier trials](simulator.md#processor-time) on balanced trees found under 5% |
| **Lockstep.** With standbys a region is next to most others, and each move asked all its neighbours about all theirs | at most the table's 4% on 50 hosts. It grows with the square of the neighbours, and was not timed alone |
| The checks compare shared iterates by their addresses. Fewer copies and square roots in spreads, beats and power flows | the checks went from 5.5% to 3.6%, on another tree, and the spreads hardly fell. The digests stayed the same |
| jemalloc, which lost | 3% slower and 5% faster alone, and 10 and 5% faster than mimalloc with huge pages on both sides. That did not pay for a dependency that needs `configure` |

We expected much of jemalloc, since 91% of mimalloc's 7% was one load from a cold list of free blocks. The miss seems only to move to the first write.

| processor seconds, with the kernel's | before | after | a profiled build |
| --- | --- | --- | --- |
| 6,000 buses, real layout, two sessions | 37.7 | 30.6 | 31.1 |
| 2,400, every link slow, two sessions | 98.7 | 82.7 | |
| 1,200, every link slow, one session | 21.9 | 20.9 | 18.1 |

The profiled build had `-Cprofile-use` and `-Ctarget-cpu=native`, and was trained on two small regions, one of them the last row's. It is of a later commit, with other changes of the solver and the sensors.
So it gains a seventh at best, for two whole builds, and was not adopted.
One cold session of 40,000 buses in the real layout (seed 31004) took it 171 s, where the program had taken 342 before all this. Those two ran apart, on three and four threads, and the session itself had become shorter.
Its mean host went from 3.80 to 3.62 GB a month, and its busiest from 11.4 to 9.4.

**What stands in the way** is the amount of work, and not its price. With every link slow, steps with their spreads take about two fifths, votes a fifth, and datagrams most of the rest, and a bus votes ten times as often as in a block.
No function has over 2.3%. The balanced reference case on real processes was not timed again, and nothing here would halve it.

## Data
Each datagram was counted by its kind, on 12,000 buses in the real layout (seed 31003, 100 hosts, groups of 16 or 17). The first column is the third session, and the others are the mean of three.

| GB a month | a warm period, before | mean host, after | a host with 14 links, after |
| --- | --- | --- | --- |
| beats at rest | 0.80 | 0.82 | 0.77 |
| beats while awake | 0.14 | 0.20 | |
| messages in full, to say that a host wakes or rests | 0.21 | 0.02 | |
| copies for standbys | 0.48 | 0.74 | 0.82 |
| links: the agreement, with the further copies of its trains | 0.31 | 0.49 | 1.39 |
| iterates | 0.22 | 0.31 | 1.68 |
| acknowledgements | 0.16 | 0.20 | 0.88 |
| heartbeats and clocks | 0.21 | 0.21 | 0.67 |
| sent round by standbys | 0.10 | 0.09 | |

The whole run fell from 3.35 to 3.18 GB, and its busiest host from 7.3 to 6.9. Fourteen daemons behind an emulated `bursty` fell from 3.11 to 2.48, and the busiest from 4.84 to 2.99.
Such runs vary with the load: a third, under a profiler, gave 4.24 after the changes, probably since late answers look like jitter and buy longer trains.

- **A beat now says whether its host rests.** Waking and returning to rest had cost a host about a hundred messages in full a period.
- **A suspicion ends by a test,** and not after 1,000 s in which each datagram went round by three standbys. The minutely refresh of lane 2 goes by the direct path alone, and its acknowledgement clears that direction.
  A lasting cut therefore no longer stalls a session each time that the suspicion lapses. An inquiry has two copies, not eight. Together they saved about 0.07 GB.

**What had raised it** is the larger groups, as far as the kinds show: a group of 21 rests at 1 GB where one of seven takes 0.4, and five standbys take five thirds of the copies. Sending held-up news round adds 0.1. We did not run the old changes one by one.

**With every link slow,** copies of iterates are nearly all of it: 6.7 of 1.8 kB for a bus and period, to each standby. A shipped host has direct links inside its shard, and copies no iterates. Between sessions they are now saved every 60 s, not 10.
On a tree of 1,900 buses that is 480 across, that took a host from 43.1 to 38.7 GB, and its records from 560 to 474 MB a day. Its two sessions were decided within 0.1 s of before.
Copying only a session's first would save most of the rest. It was not built, since a trunk that goes dark in a session is what fails such trees.

### What stands in the way
- **A mean of 2 GB.** The leases of a group of 21 and the links' heartbeats take 1.2 GB before any session. Asking 14 members and not 20 would save only 16%, by calculation: the tenth newest grant is then older, so each must be asked more often.
  Heartbeats for each host and not each link could save no more than their 0.15 GB.
- **5 GB on every host.** A link costs about 0.3 GB, and a host on a trunk has 14 or more where the mean has 4. The division would have to bound a host's links, or iterates and votes travel as differences.

## A host at rest
Nothing changed: those fourteen daemons took 3.7 ms a bus and period against 3.9, wrote 190 MB a day against 181, and held 117 kB a bus.

- No function has over 3% of a daemon's time.
- The iterate that promise 4 needs before a vote is 57% of the records' bytes, and forecasts, which standbys keep too, are 22%.
- In a heap of 11.4 MB the controllers have 1.3, and the largest other part is the bundle's 1.0. Sharing the copies of the sites could save up to 2.4.

## A bus with 2,000 children
Each message to a neighbour folded over all the other ports, and each datagram caused a poll. So a wave took the cube of the ports.

| | |
| --- | --- |
| the sides of all ports from two running folds | the simulator still did not finish in 163 core-seconds |
| and datagrams gather for a millisecond for each 64 ports | 29 core-seconds, and applied after 4.9 s. Nine real processes on three cores applied it in 23 s |

Its host would move terabytes a month, since nearly all of those links leave it. An answer to a restarted neighbour still folds over all ports.

## Two bugs
- **A home that died in a handback** left its standby to take the shard again, without the legacy that it had itself just left. It now inherits that, on the same evidence as another host would.
  The known test had begun to pass by a shift of timing. Of 80 gaps between 20 and 24 s, six failed without the change and none with it, and the test now has those six too.
- **A tree that had lost every disk in a blackout** counted as dark, since its hosts named no session. A bus that has caught up and knows of none now asks for one, and the service issues it within 2 s.

A modem that is congested from its host's start [still gets no pacing](scattered-outages.md#what-stands-in-the-way).
