# A session without a solution

A tree that cannot keep its limits turns to another problem: by how few tolerances all of them would have to be loosened. That has bounded prices, so it settles,
names the limit that `solve` names, and falls silent. It still costs about two and a half times an ordinary session, and a slow tree may not settle in time.

## The problem

The multiplier of such a limit grew a millionfold, and the iterate then swung or overflowed for good. The reason named whichever limit a swing had taken furthest.
The cases are `generate --unbalanced --buses 300 --depth 25 --start 18.3 --sessions 2`, on `field`. An ordinary noon session of seed 1 puts 535 kB on a link.

| seed | `solve`, for the two sessions | named before | kB a link | named now | kB a link |
| --- | --- | --- | --- | --- | --- |
| 1 | line 7: 28.0%, 38.0% | line 5: 14.0%; line 4: 11.5% | 5,766 | line 7: 32.0%, 40.5% | 1,302 |
| 4 | line 35: 16.0%; bus 25: 0.027 pu | line 8: 44.5%; bus 287: 0.013 pu | 6,881 | line 35: 15.0%, 13.5% | 1,432 |
| 9 | line 231: 37.0%; bus 246: 0.046 pu | bus 35: 0.305 pu; line 42: 1,144% | 6,437 | bus 246: 0.074 pu; none | 1,449 |
| 12 | line 198: 37.5%, 44.0% | line 89: 445.5%; line 122: 16.0% | 8,538 | line 198: 28.0%, 41.0% | 1,280 |

Conflicting limits are missed by the same number of tolerances, so 13.5% and 0.027 pu are one answer, as are 37% and 0.074 pu. In seed 12 the controllers were right and the `solve` of that time was not:
the exact power flow of their setpoints misses by 28.1%. Between sessions a link now carries 56 bytes a second, as usual, where it carried 2,200 to 2,800. These seeds were used in development.

In lockstep without links, the second sessions of the new seeds 41 to 46 all name the bus and the limit that `solve` names, with excesses within two tolerances of its own.

## What it took

- **The iteration diverged at high prices, whatever the limits did.** In seed 4 it was within 4% of the least excess at a price of 2,400, and lost that beyond 100,000. The slopes leave out
  terms that grow with the price, and only the devices' own curvature held those down. The proximal weight now grows with the premium. That alone lets best effort commit these sessions: 8 of 8,
  against 5 of 6 before, all as unproved at the last resort.
- **The worst excess crosses the source.** At first each feeder kept its own, as the flag for infeasibility does. The other feeders then ran away one after another, for nothing, since one session covers them all.
- **Only what stands still is blamed,** and only if it is nearly the tree's worst.

- **Whether silent devices are the cause.** The same prices say what those devices would earn if they could be commanded, and what the whole excess is worth. If the first is more, the reason says so. That is of first order, and no proof.

## What failed

- **A false miss that latched.** One false message left a feasible balanced bus beyond its rating for good. The first guess was that curtailing cost more than the stake, which was raised from half the devices' greatest cost to twice.
  That did not mend it. The loosened rating had been restated as if the subproblem expanded the current about the true one, so it lay too far out.
- **One proximal weight for both policies.** With best effort the anchors then never arrived, and a gap that had been proved under 1% stayed at 11%. It has a fifth of the weight now.

- **Pacing such a session as if it were over.** It saved a fifth of the data (1,028 to 1,288 kB), but the delay made the search swing: three of ten sessions named nothing, and one named 24% for 38%.
- **Settling with hops of 250 ms.** In lockstep, one or two of six sessions named a limit within 50 s. Corners 2.5 times as wide settled four, but overstated by up to 45%. A proximal weight that remembers its peak
  froze one search at 81.5% for 28%, which is worse than no answer. So a slow tree with conflicting limits says "not converged".
- **Saying that there is no solution after 15 s of any miss.** With 2 s added to each hop, one of six late but feasible sessions said so. That is now kept for a miss of over 150 tolerances, as when the voltage collapses.

## At full size

The first session of `generate --unbalanced --start 18 --seed 510002`, with 12,000 buses and every link slow, leaves no bus in doubt. But it names no limit: it says only that no setpoints were found that keep them all.

**A false miss at a negative price.** With energy at -200, a feasible tree of 30 buses failed in 2 of 10 draws of its links, and later in 6, each time blaming a voltage 0.011 pu too high.
An inverter had come to rest on the wrong side of its circle. Runaway prices used to end that, by letting losses earn nothing, but the nearest miss keeps prices bounded. Losses now earn nothing during that search too, and 20 of 20 draws commit.

## How soon best effort commits

These are evenings of regions with 1,200 buses and half as much load again (`generate --region --trees 1 --start 18.5 --sessions 2`), in the real layout. The iterate is at rest within a few seconds, and the rest is a wait for the proof of the cost.

**A limit that only just gives way was overcharged.** Its parabola was at least two tolerances wide, which charges up to half a tolerance at the price of an excess: 50 an hour, of an optimum of 520.
A narrow region has a tenth of the errors, so its parabola is now as much narrower. Seed 6251's second session was unproved after 48 s, and is proved after 20.5. The other eleven sessions of six seeds did not change by more than 0.1 s, and took 1.6 to 11.3 s.
A parabola of 0.3 tolerances in the wide regions too raised one upper bound by 18%.

Refusing to spread a rating's multiplier where that costs the whole tolerance gained 1.7 s in one of eight sessions, and was not kept.

**Seed 6241 still waited 48 s** when last run, before that change. Its bound stayed 4% under the local optimum that `solve` finds, with both ends of the band binding. Nothing tells the centre that a gap will never close, and committing sooner would give up proofs that do come.

**A strict session still fails only at its deadline.** A device that returns or a real forecast can yet give it a solution, and the miss is evidence and no proof. The status names the limit long before.

## Deep trees still name no limit

`generate --unbalanced --buses 500 --depth 220 --start 18.3 --sessions 1` shows the fault of the full size in seconds. In `sim`, seeds 1 and 2 failed as "not converged", and seed 3 named no limit.
`feederwide-hops --trace` showed why: the search does not settle slowly, it diverges. On seed 3 the least excess is 31 tolerances, and the tree's estimate was between 619 and 1,635 from hop 200 to hop 560.
So our first plan, to name whichever limit is worst at the deadline, would have named noise.

| attempt, on seeds 1 to 3 | blame a limit at hop 560 |
| --- | --- |
| the excess lags 6 s, not 1 | 0 |
| a fifth of the stake | 0 |
| five times the proximal weight at high prices | 0 |
| three times that weight, from lower prices, and by the mean premium too | 0 |
| an earlier start, with a third of the stake | 0 |
| corners three times as wide | 1, with 79 tolerances for 48 |
| wide corners, a long lag and a small stake | 1, with 68 |

Naming the limit that has been exceeded for longest was right on two of the three, and named a voltage that only the swings had caused on the third.

What does not swing is whose multiplier ran away before it had heard of any search. Up to nine limits did. A rating's runaway price also drives voltages out, so ratings come first, and among equals the lowest bus.
Of the seven seeds from 1 to 8 that have no solution, that picks the line that `solve` names in five, and another line in two. These seeds were used to choose the rule.

**That rule lost on real links.** It spoke after 25 s of unbroken search. In `sim`, on those seven seeds and the new seeds 11 to 14, it named the line that `solve` names once, another line five times, and nothing in the four with small excesses.
In the remaining one the search settled by itself. We did not establish that those other lines are in the conflict, and a wrong line is worse than none.
"Name the limit that set off a search which does not settle" (24d03c60) has the code, which was reverted.
