# Votes that are cast before the news has come

A deep unbalanced tree of a region no longer loses its first session. That took a lower bound that bears stale prices, an empty network solved while the tree forms, and a margin that is wider on trunks and does not swing.
Correcting the iterate for subtrees that have voted failed. The IEEE 8500, and feeders with regulators all along them, are no faster than they were.

*From outside the repository:* the IEEE and EPRI cases.

## How it was measured

With `feederwide-hops`, as in [the earlier entry](unbalanced-sessions.md), whose cases these are. `h` is the hop at which the farthest buses cast the votes that are proved, and waves were 40 hops apart.
Each figure is one run, and single sessions are chaotic. With a diameter of 480, an `h` of 300 had failed on `bursty` links.

| at the start | `h`, cold | `h`, warm | crossings | what was late |
| --- | --- | --- | --- | --- |
| mixed, two seeds | 240, over 400 | 40, 40, 80, 240 | 0.1 to over 0.9 | nested ratings; in the slow warm one, the estimates |
| European, noon and evening | 400, 360 | 40 to 240 | up to 2.4 | the soft start, whose corners rested outside the tolerance |
| IEEE 8500, two seeds | over 400 | 320, 360, and twice over 400 | 0.85 or more | one tip must hear of the other: its voltage was 0.02 pu off until hop 300 |

On the evening region three things were late in turn: the farthest voltages, a rating on the trunk, and the bound. Mending any one alone gained nothing.

## The bound

A Hermitian form has one curvature for each phasor. So a battery lent the 2 of its reactive power, and not the 60 of its real power, and a stale price cost the bound far more than it cost the setpoints.
The form is now real and symmetric. We had ruled that out, since it has 91 numbers for 49. It fits, with three bytes a number, no centre of its own, and three bytes for the primal slope too.

| gap, % | Hermitian | real | and stiffer legs | legs with no error at all, which is unsound |
| --- | --- | --- | --- | --- |
| a shallower noon region, warm, `h` = 40 | 1.28 | 0.53 | 0.23 | 0.15 |
| mixed 1, cold, 160 | 1.97 | 1.74 | 1.60 | 1.46 |
| evening, cold, 240 | | 2.14 | 0.66 | 0.49 |

We expected the real form to be enough. It was not, since a leg's own inequality is as soft as the reactive power was. One stiffness for all feeders, at 0.8 of the price of losses, lost the bound on the 8500. So it goes by the voltage's swing.
That still lost the bound on all eight ckt7 cases that had one, so only a cold and deep tree does it.

**Scales on the wire went wrong twice.** A source with a toll has no curvature in its current, but has terms that multiply it. Scales that were taken from the diagonal then took a million off a bound of ten.

**Two older choices cost sessions.** The stiffness for a negative premium leaves some weak services without a bound, while a region needs it for 0.7%. Late votes now try without it.
And a street's rating spread its multiplier where it need not, which cost 0.6% and a warm session of a new region.

## The solver

| change | case | `h` without | with |
| --- | --- | --- | --- |
| the empty network | evening, first wave whose limits are proved | 240 | 200 |
| a rating's margin by its height, shorter waits along trunks, and stiff legs, together | evening, two seeds | 320, over 320 | 200, 200 |
| a fifth of the waits everywhere, for 246 steps a bus in place of 134 | mixed 2 | over 240 | 200 |
| shorter waits along trunks only, for 150 steps in place of 121 | evening and mixed | 200, 240; 280, over 280, 240 | 200, 200; 200, over 280, 240 |
| a margin that lags 6 s, not 2 | mixed | 200, over 280, 240 | 120, 200, 240 |
| soft corners lie further in | shallower regions; European | 240, 320; 400, 360 | 160, 280; 400, 320 |
| and multipliers rise faster while they are soft | the same | 160, 280; 400, 320 | 120, 200; 480, 280 |

The margin had swung between 0.5 and 3.5 units, as its price went to and fro across the tree. The lag and the height also act on balanced trees.
On 32 sessions of eight deep members of the family, without scenarios, the mean `h` went from 170 to 178, and the misses from five to six. We took that for noise.

**What failed**
- Three times the multipliers' rate at all times: mixed 1 went from 200 to over 280, with gaps of 100%.
- No soft start, or one only where prices swing: the European feeder at noon then needed over 420 hops in all four runs, against 360 to 400.
- Sun in the network that is solved first gained nothing clear over none.

## Frozen subtrees

Devices sit on short laterals, so a corrected vote on the trunk has nothing to correct with. Instead each message towards the source also said what its subtree draws *now*, and which voltages it could bear.
A short lateral was told the supply that is left beside its tall sibling as that stands, with springs to hold the voltage. That moves no fixed point.

| a warm session of the 8500: tolerances beyond a limit | at 200 | 240 | 280 |
| --- | --- | --- | --- |
| uncorrected, which is proved at 360 | 8.7 | 7.7 | 7.3 |
| frozen currents | 9.3 | 6.0 | 6.5 |
| 80% frozen, with weak springs | 4.5 | 2.7 | 2.0 |
| 30% frozen, with springs three times as stiff | 6.4 | 6.2 | 6.7 |

At full strength it diverged. We think that is because every lateral along a trunk answers the same error before it hears of the others' answers. On the evening region it proved nothing sooner.
"Try correcting short laterals for the tall subtrees that have voted" (1ee3a56b) has it as a patch.

The responses already are a Schur complement, so a second-order sweep would add nothing. What is left on the 8500 is the time that news needs.

## Results

| network | cold | warm |
| --- | --- | --- |
| `h`: new regions of 3,000 buses, 300 deep, at 18.5, seeds 4391 to 4393 | 160, 160, 160 | 40, 40, 40 |
| `h`: the same at 12.3, seeds 4381 to 4383 | 40, 40, 80 | **never**, 40, 40. The first led to the rule for ratings above |
| `h`: `--unbalanced --start 12 --seed 4391`, 12,000 buses, new | 240 | 40, **280** |
| `h`: 3,000 buses with regulators and transformers anywhere, two new seeds | | 240, and **three over 240** |
| `sim`: an evening region of 3,000 buses, on `bursty` | 46.4 s | 36.8 s |
| `sim`: `--unbalanced --buses 700 --depth 270 --shape twin --start 12`, new seeds 1 and 2, which both failed before | 49.1 and 49.5 s | |
| `sim`: European, noon, a new seed | 47.5 s | 21.8 s |
| `sim`: IEEE 8500, noon, a new seed | **failed** | 43.0 and 41.5 s |
| `sim`: ckt7 with solar, seed 9 | 19.1 s | 7.7 and 6.0 s |

In the slow warm session of 12,000 buses the limits held from hop 40. But a voltage 250 hops deep was 0.019 pu from its estimate, and a vote stands for less.

The second check found nothing broken on the European feeder. In OpenDSS, ckt7's commits were at most 0.0008 pu outside a limit. At rest, the usual tactics prove 12 of 16 cases of ckt7.

## K1 and ckt24 after these changes

The rule for ratings had been made for these two, so they were run again beside the last release: in `sim`, at noon, on new seeds, once each. Nothing was lost.

| applied after, s | cold, the release | cold, now | warm, the release | warm, now |
| --- | --- | --- | --- | --- |
| K1, seeds 701 and 702 | 25.2, 24.3 | 21.2, 19.6 | 11.7, 12.8 | 11.6, 12.6 |
| ckt24, seed 701 | 43.6 | 41.6 | 13.5 | 13.0 |
