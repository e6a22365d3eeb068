# A bound that serves at the first try

**Where things stand.** An unbalanced tree has three ways to a lower bound, and the first serves nearly all sessions. A negative price no longer makes losses earn money.
Sessions still fail where a three-phase inverter is far too large for its neutral, where inverters have no reactive power, and behind a bound on export with cheap losses. [Great jumps in the price](price-jumps.md) no longer fail any.

*From outside the repository:* the public feeders, and a scratch harness that settles the real solvers once, saves their estimates, and casts a wave of real votes for each variant. Figures *at rest* are from that.

## The problem
CRE21, a real feeder of 7,490 buses, committed nothing with the recommended margins: no lower bound was found. Nor did most trees at a negative price. Seven ways to a bound took turns, and buses with margins did not even climb them.

We expected to need a new inequality. We needed none. Three numbers that only choose among valid bounds were scaled by the wrong thing.

## The causes
1. **Legs were stiffened by the typical price.** That is `|energy_price| + |loss_price|`, or three times the bus's premium where limits have prices. But only the losses and the devices pay for what a leg gives up.
   Behind CRE21's rated feeder head, the typical price was 254 and a loss cost 36. Half the stiffness gave a gap of 0.32%. A leg now goes by what a loss costs at its own bus.
2. **Rounding ate the losses' curvature.** The voltage law's weight was a million typical prices, and a form travels with 24 bits. On ckt7 at a price of -300 no limit binds, and yet there was no bound.
   The same votes proved the cost when they met at the source, where no summary has that term. We had blamed the shunts, whose losses also earn money, and taking their curvature out changed nothing.
3. **The search modelled the rest of the tree by the typical price too.** With margins that is ten times too stiff, so a bus stopped at multipliers that gave no bound. The wide search, which counted on ten times more again, was the first way.

## What each change gains
These are 799 sessions at rest whose limits are proved: small feeders with three-phase devices anywhere, and the IEEE, EPRI and European feeders with added solar. They are with and without margins, at prices from -1,000 to 15,000,
and 155 have inverters without reactive power. Losses cost at least 10 in all. We tuned on them.

| one way | proved | a gap | no bound |
| --- | --- | --- | --- |
| the former first way | 700 | 15 | 84 |
| the best of five other former ways | 706 | 34 | 59 |
| only a hundredth of the voltage law's weight | 710 | 15 | 74 |
| only the legs' new rule | 718 | 16 | 65 |
| only the search's new model | 696 | 42 | 61 |
| all three | 742 | 40 | 17 |
| **and no search that costs the whole tolerance** | **750** | **30** | **19** |
| the second way: no search, and softer legs on weak lines | 719 | 4 | 76 |
| the third: paired legs, and a long search | 735 | 41 | 23 |

The second way adds seven sessions to the first, and the third two more. Of 36 sessions of ckt7, 12 were proved and 22 had no bound. With all three changes 24 are, and each has a bound.

**What is deleted.** The inequality for any angle, softened legs, and the narrow search each added no session to the new ways. We meant to delete the pairs too, since they also added none.
But three tests of a curtailed plant on a long line then failed, so they stay as the last way.

**The voltage law must not be too soft either.** With best effort, a sagging feeder has premiums in the millions, while the source's typical price is 170. The lower weight left all 23 such feeders without any bound.
It now grows with the price of voltage. The first way then proved only 2, since the search gave away up to eight times the cost for a bound that the solver's own multipliers also give.
Refusing that proves 17, and the second way 19. Those figures are with narrow regions.

## Margins at a high price
At 15,000 the European feeder's *upper* bound was 112% and 43% too high. A margin that is cheaper than energy was allowed more doubt at its edge, and each of hundreds of buses just inside was charged for it.
Only a bus that is within the usual doubt of its edge is now. That left 0.4% and 1.5%, and three of four sessions on new seeds still failed at 2,000 and 15,000.
Dropping that doubt once the corners are narrowed did nothing, since at such prices they are not. Dear energy now never makes a margin at the default price count as cheap, and all four commit.

The corners at the edges cost such a feeder another 1 to 1.5% at ordinary prices. They were narrowed at 25 s, and now are as soon as the centre first asks for another way.

## Negative prices
**No bound serves where losses earn money.** With a hundredth of the error in the legs' currents, which is unsound, three of five such sessions still had none. [Paying with the lines' ratings](paid-losses.md#a-second-search-for-a-bound) had already been found 2 to 11% too low.
So we defined the cost. These are 51 sessions at rest, at energy prices of -10, -80 and -1,000.

| a lost MWh costs | proved with the former rule for legs | with the new |
| --- | --- | --- |
| 10 | 33 | 49 |
| 25 | 40 | 50 |
| 50 | 45 | 48 |

So 10 is enough, and it is already the least cost scale. A floor for all prices would have overruled a user who counts in a large unit of money. So it is never more than the size of the energy price, and changes no session whose two prices are positive.
The floor is a function of the two prices alone, and applying it twice changes nothing. So the publisher applies it for hosts of release 0.4.0, and each node again for other clients.

**A bound on export is left as it was.** There a loss earns what curtailment costs, which depends on devices all over the tree, and no node knows it. With a loss price of 25, all eight of our feeders are proved, one by the second way. At 10 the two that we tried with the unsound error still had no bound.

## Whole sessions
These are simulated, with `bursty` links in the real layout, once each. The public feeders have added solar, curves and the recommended margins, on seeds 101 to 103, which played no part above.
Each runs eight sessions, at energy prices of 50, -1,000, -300, -40, 5, 300, 2,000 and 15,000.

| feeder | committed before | now |
| --- | --- | --- |
| IEEE 13, 34, 37 and 123 | 72 of 96 | 96 of 96 |
| ckt5 | not run | 8 of 8 |
| European low-voltage | not run | 13 of 16, and 16 with the last change to margins, which they led to |
| K1 | not run | 15 of 16 |
| ckt7 | not run | 17 of 24 |

`verify` found no promise broken in the first 149 commits, and in OpenDSS none was more than 0.0004 beyond a limit. The median commit was decided after 1.4 s, and the slowest after 11.5. Four of ckt7's failures were for the cost, and one for a congested link.

**Three were a diverging iterate,** after the price jumped to -1,000 or 15,000. Each then blamed a voltage of about 0, which is false. The penalties' gains follow the typical price, which grew twentyfold at the first of those jumps.
"Drop an unbalanced bus's multipliers when the price turns far below zero" mended one of the two such sessions, and slowed four small feeders by 0.1 to 1.5 s. We reverted it. A higher price of losses mended the same one, and left the other at about 30 s.
The search for the nearest miss should probably not begin from a collapsed voltage at all, and the tree should begin again from cold.

At a price of 50, ckt24 committed both of two sessions. The unbalanced IEEE 8500 committed its first after 11.5 s, and its second did not converge. That is not traced.

**CRE21 with margins** commits 4 of 4, decided after 7.1, 6.6, 2.2 and 2.5 s on 79 simulated hosts. On 16 processes that share three cores, it is applied after 37.2, 7.5, 4.5 and 3.8 s, for 148 core-seconds in all.
So it misses the aim of 5 core-seconds a session sevenfold. A wave of votes takes 0.25 s of that. The rest is the iteration, whose profile is flat: no function has over 11%.

**Without a solution,** a region of 3,000 buses on real processes had the cause `limit` in its status after about 2 s. Its outcome still comes at the deadline. With best effort it is decided after 3.2 s, as before these changes.
One of 12,000 buses took 48 s, and was unproved by 1.09%. Its votes stood still from 6 s until the last call, so the centre never had a bound to judge. That is not traced.

## Bounds from ratings and sizes were not built
A rating bounds a current, and so the turn of every voltage behind it, by some `δ`. A leg's error would then be at most `δ` times the change in its current, and cost no curvature in the voltage.
But `δ` is about the feeder's swing. On paper, a lumped feeder keeps `(1 - swing)²` of its devices' curvature either way, so the present inequality is as good once its `b` is right.

It would help on a weak neutral. There a zero-sequence voltage really draws a negative-sequence current, and the bound lets it draw a zero-sequence one. With a hundredth of the error, 11 of 12 sessions of ckt7 are proved within 0.02%.
The band of the three magnitudes bounds that voltage, if the parent's negative-sequence voltage is known to be small. Each summary would have to state that assumption, and the source's side discharge it.

**The unrated IEEE 8500** is balanced, and its relaxation really gains from fictitious losses in the substation. Bounding that current by the devices' sizes is what `change --rate-reactances` and the importers do. It then commits in 4.5 and 1.4 s. Doing it unasked would change the optimum that the 1% is promised against.
