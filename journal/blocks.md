# Solving a host's buses in sweeps

The connected buses of a shard form a *block*. They hand each other their values with no bytes, cipher or timers, step in sweeps and vote in waves.
[The manual](../docs/develop/blocks.md) has the rules. A warm session needs a third of the steps and votes, and a tenth of the syncs. Hard sessions take longer than they did.
[A later entry](needless-work.md) cuts an unbalanced block's votes to a quarter again.

**Problem.** In a profile of the daemon, the solver and the certificate had 3% of the time with standbys. The rest treated two buses in one process as if a radio lay between them.
Tuning had given a factor of two.

Figures are from `sim --layout real --threads 1` in the dev profile, one run each, on a machine with two to three times as many runnable threads as cores. The same run took from
4.8 to 17.6 ms, so trust the counts. A is `generate --buses 3000 --depth 150 --sessions 5 --start 11.5 --seed 3`, whose first and last sessions are hard. U is the same with `--buses 1200 --depth 100 --unbalanced`,
and R is `generate --region --buses 1200 --trees 1 --start 12.5 --sessions 4`.

## The options

| option | |
| --- | --- |
| keep the datagrams, and skip the cipher | had given 2.5 to 2.0 ms. It leaves the steps, votes, syncs and heartbeats |
| one controller for a block, over arrays | nearest the roofline, but it needs a second agreement, recovery and status. Not built |
| **a controller for each bus, with direct links and turns** | built |

## What it gained
Before and after the first version, on the same cut. That swept less often than the present one, and voted less. Steps and votes are for a bus in a warm session; the rest include the cold one.

| case, hosts, links | steps | votes | syncs of a host | kB on its links | ms a bus and period | median warm session, s |
| --- | --- | --- | --- | --- | --- | --- |
| A, 3, `field` | 36, 10 | 12.1, 4.2 | 567, 78 | 1,180, 253 | 4.4, 0.9 | 0.9, 2.0 |
| A, 25, `bursty` | 31, 11 | 17.4, 4.0 | 743, 59 | 292, 122 | 4.8, 1.1 | 2.3, 2.3 |
| A, 250, `field` | 47, 25 | 27.6, 11.6 | 349, 64 | 1,297, 520 | 8.0, 4.2 | 4.4, 4.3 |
| U, 10, `bursty` | 39, 11 | 14.1, 3.1 | 737, 50 | 429, 120 | 9.3, 1.4 | 1.4, 1.4 |

The parts were built together, and their times were not measured apart. Each has its own count: the sweeps the steps (a cold session of U fell from 358 to 38), and the waves the votes.
Direct links took the simulator's events from 275 a bus to 73.

## Sweeps converge too well
The first version took 28 s for A's hard sessions on three hosts, where the old one took 1.4 s. We guessed at too much solver time for each sweep, and then at small news being held back. Both guesses were wrong.
The iterate was at rest after 3 to 5 s, with a proved gap of 2.0% or 2.7% that never moved, and only the second try at 25 s got past it. Such a session seems provable only for a moment on the way there.
The old controllers swung, which widens the limits, and voted all the time.

| A on three hosts | first session, s | last session, s |
| --- | --- | --- |
| a sweep every 4 slow hops, and a wave every 0.6 to 1 s | 28.0 | 29.0 |
| with 1 s of solver time for each sweep, in place of 0.2 | 42.0 | 35.5 |
| a sweep every hop, with 0.05 s | 25.5 | 16.5 |
| the first row, handing over a hundredth of the usual news | over 12 | 27.2 |
| a sweep and a wave every 0.6 hops, for 974 kB a host | 2.6 | 1.4 |
| the first row, with a soft start as for 30 more hops, and another after 4 s | over 24 | 24.7 |
| the same, as for 100 more hops | 4.1 | 23.9 |
| **the same, with a sweep every 2 hops and a wave every 0.2 to 0.5 s,** for 274 kB | 2.1 | 7.2 |

The cause is still there: the lower bound is weak at the true fixed point. With that mended, the waves could be rarer again.

## Links between hosts
R on ten hosts and `bursty`, in kB for a host and period, in and out. The budget is 115.

| | kB | warm sessions, s |
| --- | --- | --- |
| as kept, before votes used their slack | 308 | 3.2, 2.8, 2.9 |
| no sweeps after a commit | 304 | 3.2, 2.8, 2.7 |
| the first wave two sweeps later | 300 | 3.3, 2.6, 3.0 |
| an iterate every third sweep | 269 | 3.0, 2.6, 2.8 |
| half the waves | 246 | 2.8, 2.8, 2.8 |
| half the waves and iterates, and only news eight times as large | 220 | 2.9, 2.8, 3.1 |
| a third of the waves, and a quarter of the iterates | 196 | 2.7, 9.9, 3.2 |

Pacing alone does not reach the budget, and the last row shows its price. Votes and iterates would have to be shorter, as differences from the last that was acknowledged.

A heartbeat was three copies, since single ones would make some link of a large network seem down every half a minute. It is now one, and an end that misses it asks again.

Letting votes use their slack brought R from 308 to 262 kB. Saving inner votes without their summaries brought its records from 1,177 to 576 kB for a host and period.
The unbalanced solver and certificate changed between those runs too.

## A vote that overtook its iterate
Seed 930163 in the real layout. A slow disk gets one iterate at a time, so a new session's had to wait. A vote used to wait behind it, and an inner one no longer did.
It now waits for the disk whenever an iterate is overdue. The script is `vote-before-its-iterate`.

## A check that was misled
The simulator ordered the events of one instant by their buses. A sweep says and hears several iterates in one instant, so 71 of 200 seeds seemed to take in a replaced one.
In the real layout, a machine's events now stay in the order in which they happened. The check itself is unchanged.

## How far from the roofline
On real processes (2,100 buses, seven hosts with standbys, `field` between them), a hard cold session took 4.1 ms a controller, with 32 votes, and left 87 kB a controller. The goals for a warm period are 0.9 ms
and 25 kB; no warm period of 300 s was measured. In a heap profile of the first version, a controller itself had 6.4 kB, the agreement's view of its neighbours 3.7 kB, and its
host's copy of its records 16 kB. A host keeps every vote's record in memory, so a hard session sets the peak.

## With every link slow
A profile of 600 buses, 200 deep, is flat: `memmove` has 5%, and no other function over 2.4%. Only fewer steps, votes and datagrams would bring that to a third, and nothing here does.
