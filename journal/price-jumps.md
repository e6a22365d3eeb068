# A jump in the price

**Where things stand.** An unbalanced session no longer diverges after the energy price jumps, and a collapsed iterate blames no limit. Hard sessions in the real layout are faster too, since the same cause held them up for 10 s.

*From outside the repository:* the public feeders. `price_jumps.rs` among the simulator's tests has a small feeder of the same kind.

## The problem
After a jump to -1,000 or 15,000, ckt7 and K1 sometimes failed, and blamed a voltage of about 0. [Scaling the iterate](four-traces.md#a-jump-in-the-price) had not helped.

A trace of the worst bus showed one hub of ckt7, whose transformer feeds 168 services. At -1,000 every inverter is curtailed, so its whole rating is free for reactive power, and a premium of 4 moves that from end to end.
Each service is told that its neighbours will take up any change, so they all overshoot together, and the transformer is far beyond a limit. The damping exists for that cycle. Two things defeated it.

1. **A block skipped a second of the solver's time between rounds.** The damping remembers 2 to 5 s, which is meant to be dozens of hops, and was now less than one. A multiplier's gain could grow 130-fold in one sweep.
   Many such sessions were decided just after 10 s, when the skipping ended. That pattern is what gave it away.
2. **Every gain followed the typical price,** which was 2,010. A gain can rise from there, but never fall below it.

A swing then passed for evidence that there is no solution. The [search for the nearest miss](no-solution.md) took the premium to 10⁸ typical prices at once. A bus whose numbers overflow is reset to its voltage without load, where it stood still, and so could be blamed.

## What each change gains
These are 46 sessions: six cuts of that hub with a seventh of its services, and the IEEE 34 and 37, on paths between -1,000 and 15,000. Each ran once, in `sim --layout real --links bursty`, and we tuned on them.
The last column is nine easy sessions of regions with 2,000 buses. "Low gains" are at most six times what the devices charge.

| | mean, s | over 10 s | easy: mean, s |
| --- | --- | --- | --- |
| as it was | not run | | 0.76 |
| no skipping at all | 2.22 | 0 | 1.21 |
| less skipping as the last step was longer, by two scales | 3.50, 4.79 | 6, 12 | 0.89, 0.79 |
| skipping until the first refinement | 3.17 | 1 | 0.76 |
| skipping until a bus's prices have varied by once, or twice, the typical one | 2.31, 2.43 | 1, 1 | 0.76 |
| low gains, and no skipping | 2.02 | 0 | |
| low gains, and skipping until the first refinement | 2.51 | 0 | |
| low gains, and both ends to the skipping | 2.31 | 0 | |

On the whole feeders neither half was enough. Low gains alone left one of three draws of ckt7 unsettled when we stopped it, and so did the two ends to the skipping alone, along with K1.
The lower of those thresholds also doubled ckt7's cold start, from 3.2 to 6.3 s. So we took the damping's own threshold, which needs no constant, and gains of up to ten times the devices' charge, which leaves ordinary prices nearly alone.

| as landed | before | after |
| --- | --- | --- |
| ckt7, 50 to -1,000, three draws: decided after, s | failed, 20.3, 16.9 | 8.7, 4.7, 4.5 |
| K1, 2,000 to 15,000 | "no setpoints" | 9.4 |
| 100 sessions of the test's feeder, which was made afterwards to be hard for the old code: mean, s | 3.03 | 1.35 |
| those that took over 10 s | 14 | 0 |
| their core-seconds | 32 | 14 |

**What did not help,** on the same hub with the skipping as it was: a longer memory for the damping, a greater proximal weight, slower multipliers while prices oscillate, and the lower price for all the solver's scales.
One round of these trials was wasted on time limits that a healthy run did not meet either. A hub's agreement, whose work grows with the square of its ports, took more of the processor than its solver.

Skipping less [slows some sessions beside unseen inverters](withdrawn-guesses.md).

## No blame without a power flow
A solution that is over 0.6 pu from its voltage without load is no power flow, since its legs are not expanded there. Such a bus now withdraws its blame. If the tree is searching for its nearest miss, it [begins again](strategy.md), once.
The second attempt comes after the first refinement, so it skips no time. That restart has no test of its own, and we did not measure what it gains. A session that diverges twice still ends with "no setpoints were found", and names no limit.

## On new seeds
These are [the public feeders' days](first-bound.md#whole-sessions) of eight sessions, on seeds 301 to 303, once each.

| feeder | committed | slowest, s |
| --- | --- | --- |
| IEEE 13, 34, 37 and 123 | 96 of 96 | 6.3 |
| K1 | 24 of 24 | 12.7 |
| European low-voltage | 16 of 16 | 13.8 |
| ckt5 | 8 of 8 | 6.3 |
| ckt7 | **11 of 16** | 12.6 |

In OpenDSS no commit was more than 0.0007 beyond a limit. All five failures are on seed 301, which puts an inverter of 695 kVA on one 208 V service, and has both ends of the band binding. Two had a gap, and three did not converge. We ran one of those alone, and it failed before this change too.
On the development seeds 101 to 103, ckt7 commits 18 of 24, where it did 17. The two seeds that fail have [weak neutrals](three-phase-inverters.md#what-remains-unprovable) too.

**CRE21 gained nothing.** Its four sessions take about 70 core-seconds in `sim`. Four fifths of the steps are in the cold one, at about 175 for a bus, and the profile is as flat as before.
