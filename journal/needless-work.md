# Doing only the work that the proof needs

An unbalanced block repeats its sweep at once while its multipliers rise, holds small news back, and votes again only after a drift. A bus that keeps failing to vote
makes the whole tree finer. [The manual](../docs/develop/blocks.md#coarse-sessions) has the rules.

**Problem.** In the real layout a bus voted 8 to 19 times in a session, though only one vote counts. Each step marked the bus as changed, however little it had moved.
And buses refused to vote until their limits held, which waited for multipliers that rise by the solver's clock.

**Method.** `generate --region --trees 1`, in `sim --layout real --links bursty --failover --hosts hosts.txt --period-s 70`, one run each. *Offline* adds the case's `outages.toml`, in which 5% of the devices are silent.
Steps and votes are for a bus in a warm session. kB are a host's on its links, in and out, less the rate at rest.

## Each change alone
3,000 buses, four sessions, seeds 66001 to 66006. The thresholds come from an earlier prototype, and were not tuned on these. Seed 66005 is left out of the offline rows, for its cost in processor time.

| | steps | votes | kB | decided, s: mean, worst | offline: steps | votes | kB | mean, worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 11.6 | 6.2 | 84 | 1.3, 2.1 | 16.6 | 6.1 | 90 | 2.6, 5.7 |
| four rounds in a sweep | 10.2 | 3.7 | 61 | 1.0, 1.5 | 13.7 | 3.7 | 60 | 2.2, 3.3 |
| votes only after a drift | 11.5 | 1.8 | 53 | 1.4, 3.3 | 17.1 | 2.5 | 70 | 2.6, 6.0 |
| small news held back, early rest, no polish | 11.6 | 7.3 | 84 | 1.5, 3.6 | 14.8 | 6.2 | 82 | 2.3, 5.2 |
| **all three** | 6.2 | 1.6 | 43 | 1.0, 1.6 | 9.5 | 1.9 | 49 | 2.2, 3.9 |

Holding news back gains nothing alone: the multipliers keep the buses stepping. It is kept since, with the other two, it takes the steps from about 10 to 6.

With all three, on seeds that were not used before. The first two rows are two regions of 12,000 buses (66401 and 66402). The last is six of 3,000 (66301 to 66306) with `area-sites.toml`, 120 s apart.

| before, after | steps | votes | kB | kB of records | decided, s: mean | worst | cold |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no fault | 15.4, 7.5 | 9.9, 2.2 | 107, 47 | 599, 350 | 2.5, 1.9 | 3.3, 2.7 | 5.0, 3.7 |
| offline | 17.7, 11.5 | 6.2, 2.4 | 84, 59 | 550, 344 | 4.1, 3.7 | 4.6, 4.1 | 7.0, 5.1 |
| dark sites | 79, 50 | 16.9, 6.0 | 365, 169 | 672, 427 | 8.6, 6.2 | 33.0, 23.1 | 7.4, 7.4 |

With dark sites, `verify` found two overstated marks on seed 66305, before and after. That seed's worst cost gap rose from 2.8 to 6.0%, which `verify` puts down to the room for its ranges.
The bytes fell to about a half, and not to the third that was hoped for. Joining, committing and releasing cost what they did.

## When to refine
The prototype lowered its thresholds every 3 s of a session's age. That needs no message, but it also refines every session that only waits for a congested link or a dark site.
Now a bus refines once its proof has failed for a round trip. That costs a byte in each of the agreement's messages, and a datagram on each link for each refinement. The two were not run side by side.

Refining is needed. These are the feeders of 36 on which it mattered most: `--buses 300 --depth 40 --unbalanced`, on six hosts, in seconds to each decision.
Most of the other sessions failed in all three versions, since the quirks' limits are made for the balanced feeder: 135, 135 and 134 of 180.

| | always fine, as before | never refined | refined |
| --- | --- | --- | --- |
| 66624, `--with narrow --margins` | 8.3, 5.2, 4.0, 3.1, 2.6 | 1.5, 10.2, 22.0, 7.2, 1.6 | 1.5, 3.4, 4.9, 2.1, 1.7 |
| 66602, `--with linear` | 3.1, 1.8, 1.4, 1.5, 28.6 | 0.7, 12.0, 9.4, 12.0, 0.4 | 0.7, 2.0, 3.2, 2.4, 28.6 |
| 66603, `--with tied,zeroloss` | all five after 19 s | two failed | all five after 19 s |
| 66625, `--with nested` | only the fifth | three, after 8 to 35 s | the second and the fourth |

A deep tree is never coarse, since a refinement would take 10 s or more to cross it. Nor is a balanced one: [its sweeps already converge too well](blocks.md#sweeps-converge-too-well), and it was not tried again.

## Votes that name all ranges
Once the commit worked out the marks, every vote had to name all of the session's ranges. Their sum grows as news reaches the source, and each new sum made every bus vote again.
Four regions of 6,000 buses, offline, 25 s apart (66801 to 66804). These were used to choose, and differences of 0.3 s are noise.

| | steps | votes | kB | decided, s: mean, worst |
| --- | --- | --- | --- | --- |
| before the votes named the ranges | 9.9 | 2.1 | 59 | 3.6, 5.6 |
| after | 13.2 | 5.5 | 91 | 4.2, 6.9 |
| news of the sum in the longest trains | 12.7 | 5.1 | 109 | 3.8, 5.8 |
| no vote until the spread is up to date | 13.2 | 2.1 | 64 | 4.0, 5.9 |
| **that, and waiting for news refines nothing** | 11.3 | 1.8 | 53 | 3.9, 5.8 |
| all three | 11.5 | 1.8 | 75 | 3.6, 5.0 |

A cold session still takes 6 votes, since nothing marks its first sums as out of date. And a session with ranges needs news to reach the source and come back before its votes start,
which is why it is decided after about 4 s, and one without after 2.

Six new regions of 3,000 buses (66201 to 66206) compare release 0.4.0 with all that had landed by then, which includes the marks from the commit and the remedies by findings. `verify` passed each later record.

| 0.4.0, then | steps | votes | kB | decided, s: mean | worst | the last device told, s: median |
| --- | --- | --- | --- | --- | --- | --- |
| no fault | 11.1, 6.2 | 6.5, 1.8 | 79, 38 | 1.5, 1.2 | 3.2, 1.8 | 2.4, 1.9 |
| offline | 13.7, 9.5 | 5.8, 1.7 | 88, 52 | 2.7, **3.2** | 4.0, **4.8** | 3.7, **4.1** |
| the dark sites above | 79, 18 | 16.9, 2.2 | 365, 78 | 8.6, 4.3 | 33.0, 13.9 | 6.4, 3.8 |

`sweep --layout real --failover --unbalanced --seeds 80` broke no promise, and applied 291 sessions with either build.

## One saved iterate
The iterate that is saved as a session begins is the last session's answer. A restart in the first 10 s has always resumed from it, so promise 4 allows one that comes later to do so too.
The restarted block polishes it. The second write stays for a cold session, whose first record holds reset values, and at buses with steppers. On the regions of 3,000 buses, a host's records fell from 495 to 342 kB a session.

## What was not worth building
Shares of a simulated region of 3,000 buses, by `perf` with call stacks, 70 s between sessions.

| % of the processor time | before, no fault | after, offline |
| --- | --- | --- |
| summaries | 15.1 | 5.5 |
| of that, writing one and reading it back | 2.3 | 0.9 |
| the solver's steps | 10.6 | 9.6 |
| of that, packing its messages | 1.9 | 1.6 |
| the spreads | | 11.7 |
| reviews of leases | 12.1 | 11.9 |

We had meant to keep summaries and iterates as values inside a block. Fewer votes took most of that gain, and about 3% is left. It would also make a block prove unrounded numbers, and a border rounded ones.
Allocating and copying have 15%, but no one caller has over 1.2%. The spreads are now the largest part of a step, and are worked out anew at each.

## With every link slow
Four real processes with 1,500 balanced buses, 300 deep, have a flat profile too: the store's thread has 16%, waiting and waking about 15%, and no function of the host or the controller over 2.4%.
Polling only what has changed could not halve that, and was not built. Rarer votes were tried in `sim`, on six such trees of three sessions, and on twelve of 1,000 buses with clouds, jumps, swings or nested limits.

| the time between a leaf's votes | votes | datagrams | processor s | decided, s: mean | hard: votes | processor s | mean | failed, of 48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **an eighth of the age, up to 0.5 s** | 38 | 3,483 | 181 | 16.1 | 54 | 354 | 22.6 | 3 |
| 0.5 s from the start | 32 | 3,227 | 182 | 16.2 | | | | |
| 1 s | 20 | 2,716 | 165 | 16.2 | 27 | 315 | 22.9 | 3 |

Half the votes save a tenth of the processor time, and cost a hard session 0.3 s. The deepest trees fail for want of seconds, so it lost. It is the commit "Vote once a second in trees of lone buses", which was reverted.
The reference case therefore costs what it did. To reach 0.8 times the first version, the datagrams, the steps and the syncs would all have to fall.
