# Where the time goes

The main job at full size, before and after each big change: a region of 120,000 three-phase buses on 1,000 hosts, with its outages.

*From outside the repository:* the scripts that measured the first run, and its faults.

## Release 0.4.0, on 1,000 real hosts

### The question
This was written before any machine was borrowed.

**On real machines, what does a session of the whole region wait for: processors, disks, the network, or its own timetable?**
One machine of 32 cores cannot say. The 1,000 hosts need about 130 cores in a session's first second, and the simulator's processors are infinitely fast.
The smallest cluster that answers it has ten hosts on each of 100 machines of two cores, and four more for the devices.

### The answer
**They wait for each other, and the largest tree fails four sessions of seven.** The region served **80.8%** of its reachable devices, against the target's 99%.
The median tree applied after 10.9 s. That is 15 times what the wires' least delay allows, and two to three times what this protocol needs on these congested links with no computing at all.

This is one run of `8988cd1c`, on virtual EPYC machines, in the real layout. A round trip took 100 to 140 ms, 2% of the packets were lost, and the nodes added `bursty`'s congestion.

    feederwide generate case --region --start 11.5 --sessions 7 --seed 811002

The period was 120 s. The faults were the case's ordinary outages at their own times, and 50 sites of the largest tree dead from 72 s after session 5's forecast.
The table is of all 70 tree-sessions. A sampler on each machine read the nodes' processor, queueing and disk times from the kernel.

| seconds from the forecast, in the median of the 64 commits | half of the hosts | 90% | the last | the last, in the worst commit |
| --- | --- | --- | --- | --- |
| have the forecast | 0.07 | 0.12 | 0.17 | 0.7 |
| have voted once | 3.3 | 5.1 | 6.8 | 44.4 |
| have cast the vote that counts. The last is the centre's decision | 5.8 | 6.4 | 6.8 | 44.4 |
| have applied | 7.4 | 8.1 | 10.9 | 110, at a site that had been dark |
| **the limit:** 50 ms for each of 7 slow hops to the centre, and back | | | 0.7 | |
| the same with congestion, for 12,000 and 40,000 buses, by a model of the links alone | | | 3.9 and 4.7 | |

A commit reached its last reachable device after 9.7 s in the median, and 66.6 s at the 99th percentile, which is the worst.

| until 90% had applied, a host was | % of the time: median, and range over the commits |
| --- | --- |
| computing | 5.0 (3.3 to 8.8) |
| in the kernel, which includes sending | 0.7 (0.4 to 1.1) |
| on disk, for about 31 syncs | 1.8 (1.0 to 3.1) |
| queueing for a core, which it shared with four other hosts and the samplers | 8.3 (3.8 to 16.2) |
| **waiting for neighbours and for timers** | **about 84** |

| the largest tree's session | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| decided after, s | **failed** | **failed** | **failed** | 22.7 | 9.5 | **failed** | 44.4 |
| limits marked as exposed | | | | 393 | 524 | | 14,594 |

The central solver finds a solution for all seven. Session 1 failed as "no setpoints were found", and the others as "not converged".

**Why the last were last**
- **A proof that has to be tried again.** The 24 commits with over 100 marks were decided after 9.5 s in the median, which is just after the rule that begins at 7 s. The 37 with ten or fewer took 5.8 s.
- **A fault beside the bus.** In 16 commits the last bus applied over 5 s after nine tenths of the buses. Seven were at or beside a device that had just dropped out, and four at or beside a dark site. Five were not traced.
- **One silent regulator or capacitor** failed two sessions of the smallest tree.

| also | |
| --- | --- |
| served by a commit with a mark | 84% of the served devices. `verify` still calls those "assumed" |
| `verify` | 17 lines are `BROKEN`. Four are marks of up to 1,023% that no device comes near. Thirteen are whole ratings as ranges, where a host has never heard one of its standbys: the product cannot know better there, and the check does not allow for it |
| a bus's votes in a session | 7.9 on the median host, and up to 275 |
| a host, for one period | 1.3 s of processor time, 42 MB and 422 kB in the median; at most 7.9 s, 78 MB and 4,905 kB |

**The simulator is kinder.** With the same case and faults it serves 85.2%, and only a fifth of those under a mark. It fails the largest tree's first three sessions too, but not the sixth, nor the smallest tree's.
The likely cause is that its hosts meet before a site goes dark, while the real ones were dark from their first start.

**More measurements, all simulated**

| | served | sessions | `verify` |
| --- | --- | --- | --- |
| an hour of the region of seed 811001, in the real layout, with `outages.toml` | **82.3%** | the two largest trees each fail 4 of 12. The last device is told after 6.9 s in the median, and 44.4 s at the p99 | two marks are overstated |
| one tree of 40,000 buses with every link slow, three sessions on each of the seeds 812001 to 812003 | 67, 67 and 0% | 4 of 9 commit, and no cold one. `7d576454` commits 5 | not run |
| an hour of a region from an independent generator, with every link slow | 88.0% | every tree fails some, and small ones the most. So try other shapes than `generate --region` | not run |

The first took 3.4 core-hours. The second took 25 to 34 core-minutes a session.

**A first attempt on the machines was void.** `feederwide plant` panics if a site is cut off before its devices have been served, so no device answered. The rehearsal had no such site, and nobody looked at the plants during the run.
The second attempt's plants had that mended, and its nodes were unchanged. The two cost 142 core-hours.
The clocks were -17 to 49 ms off before the run and -11 to 79 ms after it, and `verify` was allowed 0.1 s.
