# When wasting power pays

On an unbalanced feeder whose losses earn money, the cost was often not proved. [Negative prices no longer make them earn any](first-bound.md), and the inequality for any angle is deleted. Behind a bound on export they still can.
The iteration also cycled there, and could call a feasible session infeasible. [That is mended](#why-the-iteration-failed).

## The problem

`generate --unbalanced --buses 600 --depth 30 --start 12 --sessions 6 --seed 77 --loss-price 0 --with negprice` applies its three sessions with a positive price, and none of the three at -3 to -9.
The losses' term `price · R |I|²` is then concave, and only the devices' curvature holds it up. That is their cost of reactive power, about 2 for each MVA of rating, and a feeder's `price · R` is of the same size.
Every bus finds a form, and the elimination fails at the source.

Six more trees of 600 and 1,000 buses at noon, with no loss price, settled and then voted once:

| energy price | cost proved |
| --- | --- |
| 50 | 5 of 6 |
| 5 | 5 of 6 |
| -10 | 2 of 6 |

## What failed

| attempt | result |
| --- | --- |
| Devices lend more curvature, and the bound pays for it | No bound up to 400 times the usual. At 800 times there is one, 61% and 84% too low. |
| Legs give up more or less curvature in their voltages, from a quarter to 25 times the least | No bound. |
| All multipliers are scaled down, and each device lends about its best response to the lower prices | No bound at a negative price, even at a tenth. At a price of 3, scaling by 0.8 turned no bound into a gap of 0.03%. But of the six failures in the table it mended none, and at a price of 50 it costs 1.8 to 4%. Not kept. |

## Where the curvature goes

We gave the bound what it cannot soundly have, to see what a better one could gain. These are sessions at rest, in `feederwide-hops --at-rest`: 58 of 60 buses at noon with no loss price, and 29 of the case above with seeds 77 to 82, half of them at negative prices.

| unproved | of 58 | of 29 |
| --- | --- | --- |
| [a real symmetric form](stale-votes.md#the-bound) | 16 | 15 |
| unsound: half the error in the legs' currents | 12 | 12 |
| unsound: no such error | 9 | 6 |
| unsound: binding voltage limits add curvature, as a secant over the band would | 5 | 14 |
| unsound: both | 0 | 5 |
| that secant as it could be proved, given a bound on the angles. It loses curvature across the voltage | 25 | 16 |
| **an inequality that holds at any angle** | **13 to 16** | **13** |

So the problem is nearly always convex near its optimum, and what is lost is the price of proving a *global* bound. We had guessed that the real form would help. It does not, since it is the reactive power that lacks curvature.

The last row is [derived in the manual](../docs/develop/unbalanced.md#curvature-for-the-currents). It costs 0.2 to 1% of the bound, so only late votes try it, at two strengths.
In `sim` the case above now applies 5 of 6, two of them after 23 s. We tuned on it. At -9 the least gap that we found is 5.5%.

**Narrowing the flows by the cost was not built.** A cheaper point is confined only by a convex bound that is already known. Where we have one, it is several percent too low, which by our estimate allows the reactive power its whole range.
Bounds on the angles from the devices' ranges would be about as wide as the swing, which loses as much as the present inequality does.

## Behind a bound on export

The cases are `generate --unbalanced --start 12 --sessions 1`, seeds 1 to 5 with 60 buses and 6 to 8 with 300, with no export allowed at the source. The last MWh of curtailment costs 20 to 23. All are in `feederwide-hops --at-rest`, with the usual tactics, which are all that a deep tree has.

| proved, of 8, at a `loss_price` of | 50 | 25 | 10 |
| --- | --- | --- | --- |
| before | 8 | 4 | 0 |
| 30 times the weight on the current law | 8 | 4 | 0 |
| softer legs where there is no device | 8 | 4 | 0 |
| softer legs at the devices, or the inequality for any angle | 8 | 7 | 0 |
| **a leg is stiffened by no more than a loss there is worth** | **8** | **7** | not run |

A leg was made stiff where its premium is far below zero, on the reasoning that losses pay there. A toll of -70 sets that off in the whole tree, while a loss still costs 2 to 4. Nothing then paid for the stiffness.
The cap changed no gap in 18 sessions of the case above, 32 of ckt7, or 8 of regions with 3,000 buses, and no count of hops in those regions.

**At 10 we found no bound of this kind.** We had guessed that the legs' allowance for any angle was at fault again. But with a hundredth of that error, which is unsound, five of six cases still had none.
So it seems that the Lagrangian itself is not convex there. Paying for more curvature in the devices found bounds for up to three of six, from 6.7% to 107% too low.
Such a session stays a known issue. `check` now solves the likeliest one, and compares what the last curtailed MWh costs with `loss_price`.

## New seeds

With seeds 9101 to 9103 of the first case, `sim` applies 3 of the 9 sessions with a negative price, and `solve` finds all nine feasible. Three fail as unproved, and two as "not converged".
Session 5 of seed 9102 says that no setpoints keep the limits. So the iteration fails there too, and not only the bound.

## Why the iteration failed

We guessed that concave losses were the whole cause, and gave a branch's slope a price of at least 0, as the balanced solver does. Of 71 feasible sessions at negative prices, that left 7 unsettled in place of 10.
The cases were the one above with seeds 77 to 88, 9102 and 9103, and with `--buses 60 --depth 12` and seeds 1 to 24.

Some of the rest did not swing at all. Seed 24 came to rest 13 tolerances beyond a limit that its iterate kept exactly, and seed 86 did the same at a *positive* price.
There one bus's solution disagreed with the response that it sent, and its inverter's reactive power was -0.1 or 1.26 MVAr, by the setting that we tried. We take that for a cycle of two between the expansions of one step. There are four of those, so every step ends at the same wrong point.

A leg's exact slope faded from a premium of 1.5 typical prices, and the damping that replaces it began at 5. Between the two, only the price of losses held the reactive power. At the usual prices that is enough.

These are 137 feasible sessions in `feederwide-hops`: the four worst cases above, and `--buses 40 --depth 10` with seeds 301 to 500, at 12:00 and 17:00, a third of them with a loss price. We tuned on them.

| the exact slope fades at | least price in a branch's slope | unsettled at hop 360 | began to seek a nearest miss | mean hop at which the limits are proved |
| --- | --- | --- | --- | --- |
| 1.5 typical prices | 0 | 9 | 3 | 74 |
| 1.5 | the premium, as far as the slope has faded | 2 | 0 | 59 |
| 1.5 | four times that | 0 | 0 | 57 |
| 8 | none | 2 | 1 | 57 |
| 8 | 0 | 1 | 0 | 55 |
| 8 | the premium, from about 1.5 typical prices | 0 | 0 | 56 |
| **8** | **the premium, up to 5 typical prices** | **0** | **0** | **54** |
| never | the premium | 0 | 0 | 54 |

The last row would have deleted a mechanism, but an evening of the IEEE 8500 then diverged from cold.
We first used the premium at every size. A test then failed: behind a bound on import that cannot be kept, the excess swung between 76 and 158 tolerances for 35 s, where it had rested at 75.
Deep trees [without a solution](no-solution.md#deep-trees-still-name-no-limit) swung far less with slopes that never fade, so that is the thing to try for them.

## A second search for a bound

Each row is one way to vote on the same 62 settled sessions, most at negative prices: the cases above, two regions, the IEEE 34 and ckt7.

| | proved |
| --- | --- |
| the usual tactics | 15 |
| the inequality for any angle | 21 |
| the same at three-phase devices, each leg taking a third of the device's term | 15 |
| the error by a leg's actual consumption, not its greatest, with the devices' least curvature in every direction | 18 |
| every line pays for its concavity with its rating, or the most that its subtree can draw | 8. It finds 48 bounds in place of 22, most of them 2 to 11% too low |
| exact tangents, as if the voltages were proved to move by under 0.3 pu; under 0.05 pu | 19; 20 |
| **a leg gives up half of its premium beyond the price of losses, and all that a loss earns** | **23, of 61** |
| unsound: 0.3 of the error in the legs' currents; 0.03 | 37; 44 |

So a bound on the angles, which we had thought to be the missing piece, would gain little. The error that counts is an inverter's whole range of reactive power, times the change in its voltage.

The stiffness had been capped at 0.2 typical prices. With a cheap energy price the premium is more than the typical price, and the IEEE 34 had no bound in four of four sessions. It now has all four.
On 152 other sessions the change proved one more and lost none. A share of 0.8 lost two.

## Both changes, on new seeds

These are the first case's feasible sessions with seeds 7301 to 7320, of which 14 have any. Each is one run of `sim --period-s 70`, and `verify` found no promise broken.

| | applied | cost not proved | not converged |
| --- | --- | --- | --- |
| positive price, before | 34 | 4 | 1 |
| now | 35 | 4 | 0 |
| negative price, before | 22 | 14 | 4 |
| now | 23 | 17 | 0 |

So the iteration no longer fails, but each session that it lost is now lost by the bound. The stiffer legs gained two of 79, far less than on the cases that we tuned on. Seeds 9101 to 9103 still apply 3 of 9, and the other six all fail as unproved.
The false report of seed 9102 did not recur in `sim` even before the changes. We saw only its beginning, in the three sessions above that sought a nearest miss.

At the usual prices, with the new seeds 7401 to 7403 at noon on `field`, ckt7 applied 12 of 12 sessions. So did the European feeder, whose cold ones took 45 to 50 s.

## The first session of the IEEE 8500

It is not mended. The deadline holds about 395 hops of solving, which is one crossing of its 377. Three warm sessions need 80 to 120. Three cold ones at noon were still 6 to 17 tolerances beyond a limit at hop 640,
and in two evenings most waves had no power flow at all. A variant of the changes above left that as it was: 47 tolerances at hop 400, against 64. Ignoring the limits for the first 14 s, with a longer soft start, gave 65.

"Try other bounds and slopes where losses earn money" (abf0face) has all these variants as a patch.
