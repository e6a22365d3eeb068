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

## After the work on dark sites, simulated

### The answer
**The largest tree no longer fails, but the target is still missed, and an ordinary session is hardly faster.** Three new regions served **98.3%**, against 89.7% with 0.4.0.
One session of 120 failed, for a capacitor that had never been read. The median commit still takes 11 to 12 times the limit, and its long tail has grown.

This compares `8988cd1c` with the commit "Record a run behind slow modems without standbys", as release builds on 32 idle cores, alternately. Nobody had seen the seeds 927101 to 927103, and each was run once.

    feederwide generate case --region --start 11.5 --sessions 4 --seed SEED
    feederwide sim case --out record --hosts case/hosts.txt --failover --links bursty --layout real --faults case/outages.toml --seed SEED --buses-at-once 120000
    feederwide verify case record
    feederwide timing case record

Each program generated and verified its own case. The new `timing` read both records, the old one with `--machine-delay-ms 50`.
**The new run is the harder one:** its script has `from_boot`, so a site that is dark at the start has never been heard. On seed 927102, where the cases were compared, that is their only difference. What it costs by itself was not measured.

| for the three seeds | 0.4.0 | now |
| --- | --- | --- |
| **served, %** | 91.25, 91.43, 86.31 | 99.98, **94.98**, 99.98 |
| failed tree-sessions, of 40 | 1, 1, 2. Three are the largest tree's fourth | 0, 1, 0 |
| devices that answered, but were left out | 0, 0, 0 | **36, 42, 36** |
| served by a commit with a mark, % of the served | 60, 76, 56 | **94, 97, 93** |
| marks in a commit of the largest tree | 2 to 1,047 | 15 to 112 |
| the largest tree decided after, s | 5.4 to 14.5 | 5.1 to 7.7 |
| the slowest decision, s | 45.2, 14.7, 17.7 | 12.8, 7.1, 9.6 |
| the last device told, in the median commit, s | 7.4, 7.1, 7.4 | 7.9, 6.4, 7.0 |
| the same in the worst, s | 74.7, 40.4, 36.5 | 48.0, 40.2, 37.7 |
| commits in which that took over 30 s | 6, 2, 2 | **8, 3, 5** |
| seconds outside the limits | 919, 612, 1,532 | 474, 526, 803 |
| breaches that `verify` found | 1, 4, 1: overstated marks, and one range that was too wide | **1, 0, 2** |
| the simulator's processor time, s | 4,659, 4,193, 4,353 | 2,603, 2,928, 2,568 |
| its wall time, s | 317, 290, 311 | 289, 279, 274 |

The new breaches are of one kind, and are not traced: a line is exposed although other setpoints protect it.
That is by 21% at bus 62100 in session 1 of seed 927101, and by 65 and 67% at bus 117248 in sessions 1 and 2 of seed 927103.

The next tables give the range over the three runs, with 0.4.0 in brackets.

| seconds from the forecast, in the median commit | half of the hosts | 90% | the last | the last, in the worst commit |
| --- | --- | --- | --- | --- |
| have voted once | 1.7 to 2.0 (2.4 to 2.9) | 3.6 to 3.9 (4.1 to 4.4) | 4.8 to 5.2 (5.4) | 7.1 to 12.8 (14.7 to 45.2) |
| have cast the vote that counts | 2.6 to 3.0 (4.5 to 4.8) | 4.0 to 4.1 (5.1) | 4.8 to 5.2 (5.4) | the same |
| have released | 5.1 to 5.5 (5.6 to 5.7) | 5.2 to 5.6 (5.7 to 6.2) | 6.4 to 8.6 (7.0 to 8.3) | 40.8 to 50.0 (42.7 to 74.7) |
| have applied | 5.2 to 5.7 (5.8) | 5.9 to 6.4 (6.0 to 6.7) | 7.6 to 9.8 (8.0 to 8.4) | the same |
| **the limit:** 50 ms for each slow hop on the longest path | | | 0.50 to 0.60 | |

In the median commit, 99.9% of the devices were told after 6.5 to 7.0 s (6.5 to 6.8). At the p99 they never were, since each run has a commit that leaves more out (17.7 to 47.0 s).
A bus voted 2.8 to 3.4 times on average, and at most 24, 146 and 28 times. The old records do not count votes.

| until 90% had applied, the average host was | % of the time, in the median commit |
| --- | --- |
| solving with its neighbours, until its vote | 51 to 53 (68 to 75) |
| waiting for the other votes | 30 to 32 (11) |
| waiting for the commit to come | 4.8 to 5.4 (4.3 to 5.3) |
| waiting for devices and neighbours to release | 2.6 to 2.9 (the same) |
| done | 6.7 to 9.9 (5.3 to 8.5) |

All of that is waiting for links and timers, since simulated processors and disks take no time. Real hosts have not been measured again.

| why the last were last | commits, of 119 (116) | seconds lost, in the median | at most |
| --- | --- | --- | --- |
| before the decision: a bus waited for its neighbours before its first vote | 88 (76) | 4.7 to 5.2 (4.7 to 5.1) | 9.6 (15.9) |
| a controller elsewhere went down or came back | 14 (14) | 5.1 to 8.8 (8.7 to 11.6) | 9.4 (17.5) |
| a bus had to vote again | 10 (23) | 2.0 to 4.3 (5.0 to 6.7) | 12.4 (45.1) |
| a vote was slow to come | 7 (3) | 1.5 to 3.9 (2.0) | 3.9 (2.5) |
| the last to apply: a fault at or beside the bus | 37 (34) | **26.7 to 31.0** (19.4 to 25.4) | 42.5 (44.7) |
| it waited for the commit | 57 (47) | 0.2 to 1.3 (0.4 to 0.7) | **29.6** (2.5) |
| it waited for devices and neighbours to release | 25 (35) | 0.3 to 1.0 (0.8 to 0.9) | **16.5** (2.2) |

### What stands in the way
[A later entry](quick-waves.md) traces the second and the third, and the devices that were left out.

1. **A stepper that has never been read fails its whole tree.** In seed 927102, site 339 is cut off from its first start, and has the capacitor of bus 54077. Session 1 of the second tree fails as "it cannot read the position of a regulator or capacitor".
   That is 9,362 of the 9,476 devices that the three runs did not serve, so all else together costs 0.02%. 0.4.0 committed that session, but its hosts had met. Runs of four sessions give a first session much weight.
2. **The last first vote.** Half of the hosts have their final vote two seconds sooner than before, and the decision comes only 0.2 to 0.6 s sooner. The rest of the gain became waiting.
   In three commits of four, the longest step is a bus that does not vote at all until about 5 s. What it waits for is not traced. By the model above, this protocol needs 3.9 to 4.7 s on the congested links alone, so it must cross them less often to come near the limit.
3. **The tail beside a fault.** In three commits of ten, the last bus applies about half a minute after nine tenths of the hosts. It costs no served device yet, but leaves only 12 s of the deadline.
   Waits of 16 to 30 s with no fault beside the bus are new, and are not traced.
4. **Nearly every device is served under a mark.** The largest tree has far fewer marks, but the median commit has 5 or 6, where it had none. Sites that have never been heard may be the cause of that, and of the devices that are left out.

### Half-way, on one tree of 40,000 buses
This compared 0.4.0 with the commit "Test and describe windows and the narrowed marks of balanced feeders". That has the marks, the guesses and the coarse blocks, but not the findings, the dark starts or the pacing.
The seeds were 927011 to 927014, 927021 to 927024 and 927031 to 927034, in the real layout with `outages`. Each had four sessions, and those that end in 4 were in the evening. Four seeds ran side by side on 32 idle cores, and the programs alternately.

| | 0.4.0 | that commit |
| --- | --- | --- |
| failed sessions | 4 of the 40 whose `verify` ended in time, and session 1 of 927011. The rest of 927011 and 927012 was not read | 1 of 48: session 1 of 927011 |
| seeds with breaches | 7 of those 10, with overstated marks | 1 of 12: in 927022, a line is exposed by 16% although other setpoints protect it. It is not traced |
| seconds outside the limits, on all 12 seeds | 2,999 | 1,208 |
| processor time for four seeds, with `verify` | 5,958 to 7,704 s. The first run was cut off at 400 s | 4,517 to 5,223 s |

That commit decided after 4.8 to 13.9 s, except for 35.3 s in the cold session of 927034. In 14 sessions its last device was told after over 30 s, as happens in 0.4.0 too.

Its two worst sessions were run again at "Drop a test of release 0.2's curves, and let a test find whichever setpoint is in hand". Each case was cut to its first session and that session's faults, and had `from_boot`. So the runs are not the same, and do not show which change helped.

| session 1 of | before | now |
| --- | --- | --- |
| 927011 | failed as "not converged (found by bus 34169)", as in 0.4.0 | decided after 6.1 s, and 99.92% served |
| 927034 | decided after 35.3 s | decided after 6.4 s, and 99.90% served |

`verify` finds no breach in either. It calls the second late, since its last bus applies after 352 s, while `sim` counts it as applied after 48 s. [The same difference](quick-waves.md#the-tail) on a small tree was a device that is lost after its vote.

## After the quicker waves, simulated

### The answer
**In the real layout no session fails, and an ordinary one takes less than half as long.** Three new regions served **99.97%**, and all 120 tree-sessions were committed.
The median commit takes 5.1 to 5.6 times the limit, where it took 10.1 to 12.8. **The share did not rise:** the older build served 99.98% of the same regions, so these seeds have nothing that the mended failures need.
The tail beside a fault is as long as before, a host sends 13 to 18% more, and the simulator computes a quarter more.

This compares "Give the region's latest share, and list what its runs left untraced" with "Name the corrections and the connections' limits in the README". The commands and the method are those of the last section, but each program's own `timing` read its record.
Nobody had seen the seeds 941101 to 941103, and each was run once. The second is an evening, with `--start 18.25`.
**The new build's run of 941101 is not verified.** `verify` was cut off at 200 s, having taken 150 s on the old build's record. Only that run's totals were kept, and a `?` stands for the rest.

| for the three seeds | before | now |
| --- | --- | --- |
| **served, %** | 99.96, 99.97, 99.98 | 99.98, **99.93**, 99.99 |
| on the worst tree | 99.85, 99.90, 99.98 | ?, **99.76**, 99.95 |
| failed tree-sessions, of 40 | 0, 0, 0 | 0, 0, 0 |
| devices that answered, but were left out. They are all that were not served | 60, 52, 20 | 38, **129**, 18 |
| served by a commit with a mark, % of the served | 92, 0, 84 | ?, 0, 84 |
| marks in the median commit | 4, 0, 1 | 4, 0, 1 |
| decided, in the median commit, s | 4.7, 5.2, 4.5 | 2.3, 2.5, 2.1 |
| the slowest decision, s | 18.4, 8.3, 6.6 | 10.7, 5.7, 5.5 |
| the largest tree decided after, s | 4.9 to 8.3 | 2.6 to 5.7, without the first seed |
| 99.9% told, in the median commit, s | 7.0, 6.8, 6.1 | 3.1, 3.3, 2.6 |
| the same in the worst, s | never, never, 23.9 | never, never, **never** |
| the last served device told, in the worst, s | 34.0, 40.5, 39.0 | 31.3, 21.2, 22.1 |
| a bus's votes: mean | 3.2, 3.2, 2.8 | 2.8, 3.2, 2.7 |
| most | 25, 23, 19 | 20, 22, 14 |
| seconds outside the limits | 430, 247, 748 | ?, 160, 645 |
| breaches that `verify` found | 1, 0, 0 | **?**, 0, 0 |
| a host's data, GB a month: mean | 3.16, 3.08, 2.92 | **3.61, 3.49, 3.45** |
| the busiest | 8.2, 10.0, 7.1 | **14.7, 13.5, 9.6** |
| the simulator's processor time, s | 2,569, 2,501, 2,744 | **3,198, 3,151, 3,513** |
| its wall time, s | 272, 183, 303 | 284, 199, 288 |

*Never* is a commit that leaves out more than 0.1% of its tree's reachable devices.
The old breach is in session 4 of the largest tree: the line to bus 15862 is exposed by 36%, although other setpoints protect it. The new build may have it too.

The next tables give the range over the seeds 941102 and 941103, with the older build in brackets.

| seconds from the forecast, in the median commit | half of the hosts | 90% | the last | the last, in the worst commit |
| --- | --- | --- | --- | --- |
| have voted once | 1.2 to 1.5 (1.6 to 2.0) | 1.7 to 2.0 (3.3 to 3.9) | 2.1 to 2.5 (4.5 to 5.2) | 5.5 to 5.7 (6.6 to 8.3) |
| have cast the vote that counts | 1.4 to 1.6 (2.4 to 3.1) | 1.8 to 2.2 (4.0 to 4.5) | 2.1 to 2.5 (4.5 to 5.2) | the same |
| have released | 2.4 to 3.0 (5.0 to 5.5) | 2.4 to 3.0 (5.5 to 5.7) | 2.7 to 3.3 (6.8 to 7.3) | 34.1 to 46.5 (39.3 to 47.5) |
| have applied | 2.5 to 3.1 (5.1 to 5.6) | 2.6 to 3.2 (5.7 to 6.3) | 3.3 to 4.1 (7.1 to 7.7) | 34.1 to 46.6 (40.5 to 47.6) |
| **the limit:** 50 ms for each slow hop on the longest path | | | 0.55 to 0.65 | |

| until 90% had applied, the average host was | % of the time, in the median commit |
| --- | --- |
| solving with its neighbours, until its vote | 54 to 55 (49 to 53) |
| waiting for the other votes | 24 to 26 (28 to 31) |
| waiting for the commit to come | 9.8 (5.0 to 5.7) |
| waiting for devices and neighbours to release | 4.0 to 4.8 (2.5 to 2.6) |
| done | 5.4 to 5.5 (5.9 to 8.0) |

All of that is waiting for links and timers, since simulated processors and disks take no time.

| why the last were last | commits, of 80 | seconds lost, in the median | at most |
| --- | --- | --- | --- |
| before the decision: a bus waited for its neighbours before its first vote | 69 (60) | 2.0 to 2.4 (4.5 to 4.8) | 5.7 (8.3) |
| a bus had to vote again | 5 (13) | 1.8 to 3.0 (3.0 to 3.4) | 3.9 (5.2) |
| a vote was slow to come | 3 (4) | 1.7 to 1.8 (2.3 to 3.2) | 1.8 (3.7) |
| a fault, at the bus or elsewhere | 3 (3) | 2.6 (4.9) | 2.7 (7.4) |
| the last to apply: a fault at or beside the bus | 30 (28) | **15.8 to 18.7** (16.1 to 17.7) | 43.2 (40.4) |
| it waited for the commit | 33 (33) | 0.2 to 0.3 (0.3 to 0.9) | 1.3 (16.0) |
| it waited for devices and neighbours to release | 17 (19) | 0.2 to 0.5 (0.8 to 1.0) | 1.1 (2.3) |

### What stands in the way
1. **The other layout.** The target also asks for 99% with every link slow, and no whole region has been run so since 0.4.0.
2. **Devices that answer and are left out** are now the whole loss. In the evening they rose from 52 to 129, which is not traced. The later commit "Wait for no holdover at a bus that is older than the fleet's first session" is not in these runs.
3. **The waves before the first vote.** They are the longest step in 69 commits of 80, and take about four times the limit. [Knowing the ranges before the forecast](quick-waves.md) would save two of the four.
4. **The timer of a silent device.** In three commits of eight, the last bus still applies a quarter of a minute or more after the others in the median, and up to 43 s.
5. **A host's cost has risen,** and these runs do not say by which change. Leases and copies are 2.39 of the first seed's 3.61 GB. Real hosts have not been measured at this size since 0.4.0.

### Harder runs, on one tree of 40,000 buses
These are of the commit "Record where the time goes in three new regions" alone, on new seeds, at noon. They ran side by side on 32 cores, once each, and are far too short to show a share of 99%.
All served every reachable device, and `verify` found no breach.

| seed, layout and faults | session | decided, s | applied, s | left out | marks | s outside the limits | a host's GB a month: mean; busiest | processor time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 941104, every link slow, `outages` | 1 | 24.4 | 41.7 | 964 | 22 | 18 | **84; 176** | 2,106 |
| 941105, real, `area-sites` from 66 s | 1, 2 | 3.0, 2.5 | 5.3, 20.8 | 969, 3,111 | 81, 391 | 14 | 4.5; 12.3 | 843 |
| 941106, real, `area-devices` from 125 s | 1, 2 | 2.8, **45.0** | 4.4, **74.6** | 935, 5,593 | 37, 37 | **595** | 9.6; 23.3 | 1,364 |

With every link slow, half of the hosts had applied after 34.4 s, and 90% after 39.0 s. Leases and copies are 71 of the 84 GB, which are scaled up from one cold session.
After the area's devices fell silent, the decision took 45 s, and the last reachable device was told after 46.3 s. One bus applied after the deadline, so `sim` calls that session late.
That tree was outside its limits nearly throughout, also before the outage, and a mark reached 0.24 pu. None of this is traced.

## With every link slow, simulated

### The answer
**The target is missed, and the new build serves fewer than the old: 88.9% against 96.8%.** In two regions of three, it fails the cold session of the largest tree as "not converged".
The older build commits both of those. It fails two sessions of smaller trees, which the new one commits. No failure is traced.
These runs have two sessions a region, so cold sessions have half the weight, where an hour gives them a twelfth. The new build committed all 30 warm tree-sessions, and the old one 29.
The new build's median commit takes about twice the limit. A host moves 26 to 32% less data, and the simulator computes 14 to 26% less.

This compares "List the slow session after an area's devices fall silent" with "Record why loosening a limit takes two kinds of sensors", which is 97 commits later. The runs do not say which change did what.
The builds took turns on an idle machine of 32 EPYC cores, once on each of three new seeds. Each generated its own case:

    feederwide generate c --region --start 11.5 --sessions 2 --seed 954001
    feederwide sim c --out r --hosts c/hosts.txt --failover --links bursty --faults c/outages.toml --seed 954001 --buses-at-once 120000
    feederwide timing c r
    feederwide verify c r

954002 is an evening, with `--start 18.25`. 954003 has `area-sites.toml`, and when its area goes dark was not checked.
**Four of the six runs are not verified.** `timing` and `verify` read only the new build's records, and `verify` was cut off at 110 s on 954003. The records were not kept.

| for the three seeds | before | now |
| --- | --- | --- |
| reachable devices, summed over the sessions | 95,996, 95,304, 93,700 | the same |
| **served, %** | 90.62, 99.999, 100 | **83.25**, 99.999, **83.26** |
| on the worst tree | one session of two, all but one device, all | one session of two, all but one device, **one session of two** |
| failed tree-sessions, of 20 | 2, 0, 0 | 1, 0, 1 |
| devices not served, since their session failed | 9,007, 0, 0 | **16,082**, 0, **15,685** |
| since they were left out | 0, 0, 0 | 0, 0, 4 |
| since they were told late | 0, 1, 0 | 0, 1, 0 |
| served by a commit with a mark, % of the served | 90, 81, 86 | 89, 88, 89 |
| marks in the median commit | 3, 2, 4.5 | 3, 1.5, 4 |
| most | 55, 79, 94 | 118, 81, 36 |
| decided, in the median commit, s | 15, 16, 17 | 15, 15, 15 |
| the slowest decision, s | 29, 31, 37 | 28, 27, 34 |
| the last served device told, in the median commit, s | 26.5, 26.5, 27 | 24, 26, 25 |
| the same in the worst, s | 49, 69, 50 | 46, 65, 49 |
| the largest tree, cold: decided; last told, s | 29; 49, 31; 48, 29; 49 | **failed**, 22; 41, **failed** |
| the same, warm | 23; 42, 27; 69, 19; 39 | 28; 46, 27; 65, 20; 40 |
| seconds outside the limits | 209, 437, 490 | 206, 381, 430 |
| breaches that `sim` found | 0, 0, 0 | 0, 0, 0 |
| `verify` | not run | passed, passed, **cut off** |
| a host's data, GB a month: mean | 82.4, 89.5, 85.3 | 60.7, 60.8, 58.2 |
| the busiest | 206, 191, 217 | 155, 128, 150 |
| the simulator's processor time, s | 10,763, 10,834, 8,701 | 8,060, 8,012, 7,457 |
| its wall time, s | 433, 443, 358 | 341, 342, 330 |

Each session's times were kept to the second. Times and marks are of commits alone, so the new build's leave out two of its largest sessions. Data is in and out, scaled up from ten minutes.

| build | seed | the tree | session | why it failed |
| --- | --- | --- | --- | --- |
| before | 954001 | the third, of about 16,000 buses | 1 | "the cost is not proved to be within 1%" |
| before | 954001 | the sixth, of about 7,000 | 2 | the same |
| now | 954001 | the largest, of 40,000 | 1 | "the iteration has not converged" |
| now | 954003 | the largest | 1 | the same |

The next tables are of the new build, and give the range over the three seeds.

| seconds from the forecast, in the median commit | half of the hosts | 90% | the last | the last, in the worst commit |
| --- | --- | --- | --- | --- |
| have voted once | 3.3 to 3.9 | 8.4 to 9.7 | 14.7 to 15.2 | 27.2 to 33.7 |
| have cast the vote that counts | 9.5 to 11.0 | 12.5 to 14.0 | 14.7 to 15.2 | the same |
| have applied | 21.6 to 23.1 | 23.2 to 24.9 | 25.5 to 26.3 | 49.5 to 53.4 |
| **the limit:** 50 ms for each hop across the tree | | | 11.9 | |

The limit is 24 s for the largest tree, whose four commits told their last device after 40 to 65 s.
In the median commit, 99.9% of the devices were told after 24.2 to 25.0 s, or 1.9 to 2.1 times the limit. A bus voted 32 times on average, and at most 162 to 187 times.

| until 90% had applied, the average host was | % of the time, in the median commit |
| --- | --- |
| solving with its neighbours, until its vote | 39 to 45 |
| waiting for the other votes | 16 to 19 |
| waiting for the commit to come | 25 to 28 |
| done | 10 to 11 |

All of that is waiting for links and timers. The other waits, and why the last were last, were not kept.

### What stands in the way
1. **The largest tree's cold session.** Its two failures are all but five of the devices that the new build did not serve. The commands above give both cases. Later commits are not in these runs.
2. **The share of an hour is not measured.** One such failure in twelve sessions would cost about 2.8%, which alone misses the target.
3. **A host's data,** at about 60 GB a month, against 3.5 in the real layout of the last section.

### Which change fails the cold session
The suspect is "Start a deep unbalanced tree from soft limits, and correct its votes". We cut the largest tree out of each region, with its offline devices and no dark site, and ran its first session on that commit and its parent in turn.

| region, draw | the parent | that commit |
| --- | --- | --- |
| 954001, 1 | decided after 31.6 s | **not converged,** found by the source |
| 954001, 3 | failed, as its votes came too late | **not converged,** found by the source |
| 954003, 2 | 29.3 s | 29.6 s |

So the failure needs no dark site, and only the later commit has it. Three pairs prove little, and that commit has three parts, which were not tried alone. It is also what [commits the first sessions](first-sessions.md) of 12,000 unbalanced buses.

## The real layout again, simulated
**Two new regions served every reachable device, in 60 tree-sessions, and `verify` found no breach.** No older build ran beside them.
They are of the commit "Take a dear guess back sooner in a tree that cannot insist on room", in the development profile. Each had three sessions, with the commands above and `--layout real`.

| in the median commit, unless it says otherwise | 955001: evening, `outages` | 955002: noon, `area-devices` |
| --- | --- | --- |
| the limit, s | 0.50 | 0.60 |
| have cast the vote that counts, s: half of the hosts, 90%, the last | 1.5, 2.0, 2.3 | 1.7, 2.5, 3.1 |
| have applied, the same | 2.7, 2.9, 3.4 | 3.4, 3.7, 4.7 |
| the last to apply, in the worst commit, s | 37.7 | 54.2 |
| 99.9% told, s: median; worst | 2.9; 10.8 | 3.7; 7.0 |
| % of the time solving, waiting for votes, and for the commit | 56, 22, 9 | 53, 29, 9 |
| a bus's votes: mean; most | 3.5; 18 | 3.5; 24 |
| served under a mark, % | 5 | 92 |
| seconds outside the limits; the worst current, % over | 132; 22 | 402; 27 |
| a host's GB a month: mean; busiest | 3.4; 14.7 | 3.9; 12.8 |

In 45 of the 60 commits, the longest step before the decision was a bus waiting for its neighbours before its first vote. In 15, the last bus to apply had a fault at or beside it, which cost 18 and 28 s in the median.
