# Ten times larger, and what limits a million buses

**Problem.** Nothing that a bus holds or sends depends on the size of its tree, so 120,000 buses should take within
15% of the time of 12,000 at the same depth, for ten times the work.

**The median does: 9% longer at noon, and 4% in the evening. The worst sessions do not.** Of 40 warm ones, two took over
50 s and one failed, where none of the smaller networks' took 39 s. Work and memory are linear.

## The measurement
    feederwide generate CASE --buses 120000 --start 12 --seed 1 --sessions 9   # or 12000, 17.5; the same shape, but not the very networks
    /usr/bin/time -v feederwide sim CASE --out OUT --threads 10            # the counts are in OUT/summary.json
    feederwide verify CASE OUT

All are one tree 300 deep, with a diameter of 450 to 460, on `field`, at `8a67a5d`. Each pair is 12,000 buses and then
120,000, in seconds to apply. One seed gives two different networks, under the same clouds.

| from | seed | median of 8 warm sessions | ratio | the worst | the cold one |
| --- | --- | --- | --- | --- | --- |
| 12:00 | 1 | 31.2, 34.6 | 1.11 | 36.0, 39.4 | 56.0, failed |
| 12:00 | 2 | 29.7, 32.5 | 1.10 | 33.4, 39.4 | 50.8, 55.1 |
| 12:00 | 3 | 33.3, 35.1 | 1.05 | 38.6, 52.9 | failed, failed |
| 17:30 | 1 | 29.5, 31.0 | 1.05 | 29.8, failed | 35.2, 36.8 |
| 17:30 | 2 | 29.5, 30.3 | 1.03 | 29.8, 31.5 | 37.5, 40.5 |

The second check judged the larger noon runs of seeds 1 and 2: nothing broken, nothing late, and a worst cost gap of 0.04%.
Every run on this page was made without the solver's tempo (`67fd6c8` to `c82231b`). With it, the first of the smaller runs
gives the same events.

| all nine sessions | 12,000 buses, noon, seed 1 | 120,000 | ratio, over the five pairs |
| --- | --- | --- | --- |
| events | 46 million | 473 million | 9.5 to 10.4 |
| solves | 7.9 million | 82 million | 8.6 to 10.4 |
| votes | 4.8 million | 52 million | 10.5 to 11.4 |
| datagrams, with every copy | 234 million | 2,382 million | 9.2 to 10.4 |
| bytes | 29 GB | 300 GB | 9.6 to 10.9 |
| bytes on the busiest link, a session | 4.9 MB | 7.4 MB | 1.2 to 2.3 |
| the simulator's peak memory | 0.77 GB | 8.1 GB | 9.8 to 10.8 |
| its processor time, on a shared machine | 140 s | 1,917 s | 10 to 15 |

Votes grow a little faster because buses vote for as long as a session is open.

## The simulator's own cost
At `af8fae3` its memory grew 12 times. A heap profile showed three quarters of it to be votes, held three times over. The one
thread that writes the record took 18 times as long, and up to 40 virtual seconds of votes could queue for it.
Now a disk keeps its contents only if a fault will make its controller read them, the writer packs a bus's votes into
shared lists, and the queue holds one stretch of the log. The records are the same, byte for byte.

Four sessions from 11:00 on an idle machine (AMD EPYC, 32 threads), three runs of each commit in turn; median and range:

| | buses | `af8fae3` | `b8362c4` |
| --- | --- | --- | --- |
| peak memory, GB | 12,000 | 1.05 | 0.72 |
| | 120,000 | 12.8 | 8.1 (8.1 to 8.3) |
| processor time, s | 12,000 | 132 (123 to 140) | 115 (112 to 123) |
| | 120,000 | 1,300 (1,294 to 1,459) | 1,107 (1,092 to 1,158) |
| wall time, s | 12,000 | 8.2 (7.4 to 9.0) | 6.9 (6.8 to 8.0) |
| | 120,000 | 102 (100 to 121) | 89 (84 to 94) |

Only the larger run of those has a failed cold session, which fills every slot with a vote. The processor time there grows
tenfold, but 32 threads are too many for the smaller run, which flatters the ratio. On 10 to 14 threads of a shared Xeon, an event
usually costs 20% to 60% more in the larger run, and **that is not fixed**. The profile has no function that searches or scans. Those that
only compute grew 9 to 12 times, and those that first touch a bus's memory, or the allocator's, 14 to 20 times. So we blame the
caches, though we had no counters to prove it: a region's turn is 50 ms, which is about one event for each of its buses.

## Why warm sessions are slower
The record has each bus's first vote. Following the latest of them outward from the centre shows who held up a session.
The commit's wave is not the cause: it takes 14.1 s against 13.8 s, for a radius up to five hops longer.

**The unluckiest leaf. Fixed.** A leaf may not vote until it hears that its neighbour has joined the session. On a link with
slack that news went as a single copy, and losing it cost seconds. It now has a patience of one floor at most.

| 120,000 buses, seed 1 | before | after |
| --- | --- | --- |
| first vote of a leaf without devices: 99th percentile, latest | 2.0 s, 5.8 s | 0.6 s, 2.0 s |
| the first six warm sessions in the evening, mean | 31.3 s | 30.8 s |
| warm sessions at noon, mean | 34.9 s | 34.8 s |

It costs 1% to 4% more bytes. At 12,000 buses it changes nothing that we could measure.
The reference day still applies 287 of 287, with a median of 29.5 s and a p99 of 36.0 s. The twin case keeps its
median of 39.0 s, and 60 fresh networks (`generate --family 60 --first 3000`) apply 301 of 317 warm sessions against 297. Eight
noon sessions each on `uniform`, `bursty` and `radio` all apply, with means 0.2 to 0.6 s later, which is within the noise.
Making that news fully urgent, or hurrying each bus's first vote as well, cost up to 17% more bytes and gained nothing more.

**The slowest limit. Not fixed.** At noon some lateral is always still settling a limit, and ten times as many laterals hold
a slower one. In the one that we traced, a line was 0.7% over its rating while its price crept through a range in which no
device responds. Devices at a bound report a [secant slope](solver.md), so the line believed that the overload was nearly cured,
and pushed gently for 120 hops. Smaller secants cure that session, and are no better on networks that did not choose them:

| `feederwide-study`, warm: hops until proved | that session | 12,000 buses from 11:00 and 12:00, mean of 48 | the family's first 120: in time of 666, mean | fresh: in time of 317, mean |
| --- | --- | --- | --- | --- |
| **as shipped** | 117 | 33.2 | 635, 75.7 | 296, 86.4 |
| 0.15 of the secant, not 0.5 | 32 | 30.2 | 636, 72.8 | 294, 92.7 |
| its fading squared | 32 | 31.0 | 636, 75.0 | 296, 88.2 |
| no secant | 32 | | 632, 81.6 | |
| a fifth of the least spread | 52 | | 635, 74.5 | |
| a tenth of the unrest in the spread, until turbulence | 92 | | 632, 77.8 | |

**A line that only just fits. Not fixed.** In the evening of seed 1, one line 104 deep was 3% over its rating, and
the solver could cure that only by raising its feeder's voltage from 0.975 to 1.02 pu. That took a price of 68,000, and 50.6 s. The
next session, also feasible, started from there and failed. The more laterals, the likelier such a line.

## Why cold sessions fail at noon
Not from size: at 12,000 buses they take 51 s, 56 s, or fail. Prices must first cross the whole depth, and the last limit then
decides on which side of the deadline a session falls. In `feederwide-study`, from 11:00 with seed 1, the setpoints are right after
280 hops at 12,000 buses and 330 at 120,000, and proved after 305 and 411; about 340 fit. In the larger run the cost is by then
within 0.05% of the optimum, but the bound is 1.7% below the cost, because it rests on multipliers that are still moving. The
[certificate's journal](certificate.md) lists what was tried against that. We found nothing new, and changed nothing.

## Wrong guesses
- That the controllers did more than ten times the work. Counting it showed that they do not.
- That huge pages would close the gap in processor time. Asking the allocator for them gave 207 s against 211 s.
- That a bus which refused to vote with its line only 0.1% overloaded showed a loose certificate. The certificate was right, and
  the solver's belief was wrong.
- That the first measurement, +8% and a worst of +15% from three sessions, showed the tail.

## A million buses, on paper
None of this was run.

- **Not bandwidth, memory or processor time.** Those are the same for each bus. At the 1,000 or more controllers a
  core that the daemon serves, a million need at most 1,000 cores.
- **Diameter.** A commit crosses the radius twice, at about 61 ms a hop on `field`, and the centre keeps a margin.
  The deadline is thus out of reach beyond some 800 hops, whatever the number of buses.
- **The slowest of more places.** A session waits for its last limit to settle and its unluckiest long path. Ten
  times the buses cost 9% in the median at noon. A maximum grows about as the logarithm of the count, so another
  factor of eight may cost as much again. The share of sessions with a very hard place grows faster, in proportion.
- **Availability, which is the real limit.** The first promise needs a vote from every bus, so one controller or
  link that is down for a whole session fails it for all. With each unavailable for a share `u` of the sessions,
  independently, a tree of `n` commits with probability `exp(-n u)`. For 99% that needs `u` under 8e-7 at 12,000
  buses (26 s a year) and 1e-8 at a million (0.3 s a year). Short restarts do not count, but no field equipment is
  that good. Likewise one infeasible limit fails everyone. A million buses must be many trees, as real networks of
  that size are: each substation's tree already agrees on its own.
- **The simulator** would need about 70 GB, and 2,000 core-seconds a session.
