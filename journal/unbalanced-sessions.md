# Unbalanced sessions of a region

A region's warm sessions need about 30 hops of solving. Those that failed did so by our own doing: the margin was set by stale totals, the bound was nearly flat, and a cold start outlasted its session.
Cold evening sessions of the deepest trees were [mended later](stale-votes.md). The IEEE 8500 is no faster than it was.

*From outside the repository:* the IEEE cases with their devices.

## How it was measured

`feederwide-hops` runs the real solver and certificate in lock step, with hops of 75 ms. Its figure, `h`, is the hop at which the farthest buses cast the first votes that are proved. Waves were 30 or 40 hops apart.
Each figure is one run, on a machine that was far overloaded, and the samples are small. The cases for development were:

| name | `generate` |
| --- | --- |
| noon, evening | `--region --buses 4000 --depth 300 --trees 1`, `--start 12.5` or `18.6`, seeds 11 to 13. The diameter is 480 |
| mixed | `--unbalanced --buses 4000 --start 12`, seeds 1 to 3. The diameter is 450 |
| 8500, European | the IEEE feeders, with limits that are made to bind |

## The margin spent five tolerances

A warm noon session kept all its limits from hop 30, and was still unproved at hop 390, with a gap of 1.14% falling to 0.98%. We guessed that the margin's budget of 0.7 was too near the 0.95 that the proof may use.
But a budget of 0.3 gave 1.10% from cold, and no margin 0.14%. The buses took the tolerance for 1.8 to 2.4, where it was 0.34.

A message carried the totals of its bus's step *before* the last. So a home's first message of a session had the old setpoints against the new sun, or from cold no output at all. Its next change was a
thousandth of the tree's cost, and so never news. At noon solar pays for most of the load, and a thousand such errors are five times the cost.
The totals now hold the solution that the message is sent with, and each side answers for its share of the tree. That session is proved at hop 30. The two changes were made together, so we do not know that each is needed.

## A bound that was nearly flat

The first network that we had not developed on (`--buses 3000`, seed 4301) then failed a warm session in `sim`, as unproved. Without any margin its cost was 19.645, the optimum 19.655, and the bound 19.504.
No constant of the solver moved that, nor did the weights on Kirchhoff's laws or what devices lend. Ten times the stiffness of the legs' currents gave 19.646.
That stiffness followed only the devices' curvature, and homes that are curtailed have premiums of 70. A leg now gives up at least 0.2 of a negative premium. (With positive ones too, a sagging feeder under best effort lost its bound.) Shares of 0.12 and 0.25 both gave 19.6455, and 0.25 changed no gap on four other large
networks and sixteen small ones. The margin's budget also fell from 0.7 to 0.6, since gaps of 0.78% and 0.88% left little room. What that costs the 8500 was not measured by itself.

## Cold starts

| `h` of the first session | noon 11 | evening 11 | mixed 1 | European, mean of 4 |
| --- | --- | --- | --- | --- |
| before | 390 | 390 | 390 | 367 |
| limits from the first hop, and hard within 12 s at a diameter of 480 | 180 | 300 | 240 | none by 510 |
| the same with no soft start, and stiffer, faster multipliers | 30 | 300 | | 2 of 4 by 510 |
| **limits after 6 s in deep trees only, and hard within 12 s** | **180** | 300 (seed 13) | **210** | 390 and 330, as before |

The soft start lasted 0.15 s for each hop of the diameter, which is 72 s. A wide corner comes to rest over a tolerance beyond its limit, so nothing was proved until it had narrowed. And a bus 300 hops deep ignored its limits for 300 hops.

Limits from the first hop ruin the European feeder, whose source is at its upper limit. A bus then knows a few lines of its impedance, and its gain is far too high. We had blamed a false report of infeasibility, and ruling that out changed nothing.

**What is left.** The mixed seeds 2 and 3 need over 420 and 300 hops. In the evening a rating on the trunk binds only once loads 265 hops away have been heard, and the near devices then count on far ones that have already voted.

| tried on the evening case | `h` |
| --- | --- |
| nothing, without a soft start | 330 |
| four times the rate of the multipliers, and 3.3 times the gain | 300 |
| an empty network, solved while the tree forms | 300 |
| a rating's margin in proportion to the hops below it, up to 6% | the limits hold from 240, but the gap is 3.2% at 270 and 0.98% at 330 |

So the bound is as late as the setpoints: a leg whose price is wrong costs it far more than that leg's setpoint costs. **Corrected setpoints alone would therefore gain little,** and we did not build them. The multipliers would have to be corrected too.
The empty network gave the European feeder 337 hops in place of 367, and the 8500 nothing by hop 440. That did not pay for scenarios of another size on the wire.

## News that can wait

Every bus stepped at nearly every hop, as changes trickled in from along its feeder. Small news now waits, for a share of a crossing that falls with its square root.

| from cold | `h` | steps a bus | kB a link |
| --- | --- | --- | --- |
| noon 11 without a margin: at once | 300 | 187 | 32 |
| waiting | 300 | 50 | 8 |
| European, mean of 4: at once | 367 | 407 | 144 |
| waiting | 375 | 231 | 72 |

Those runs also left out news under three times the least. What ships only delays it, since small trees need that precision. Balanced trees were not tried.

A step itself fell from 55 to 41 µs on the European feeder, and from 39 to 33 µs on a region, in the development profile and under load: LU factors that pass over zeros, ratios by phase, and tighter packing. They were not measured apart.
A higher level of optimisation gained under 10%. Closing the loops is still a fifth of the time, copying 7% and packing 10%.

## On new networks

In lock step, eight regions between 11:00 and 14:00 (`--buses 3000 --depth 200`, seeds 4401 to 4408, waves 60 hops apart) were all proved at hop 180 from cold, and at the first wave when warm. These are from `sim`, one run each:

| network | links | cold | warm |
| --- | --- | --- | --- |
| region of 3,000 buses, 300 deep, at 12.2, seed 4311 | `bursty`, all slow | 46.8 s | 35.2 s |
| the same | `bursty`, real layout | 8.7 s | 2.4 s |
| at 12.5, seed 4301, before the bound was mended | `bursty`, all slow | 46.0 s | failed |
| at 18.6, seed 4302, likewise | `bursty`, all slow | **failed** | 42.3 s |
| European, noon | `field` | 47.6 s | 21.7 and 24.1 s |

## Full sweeps diverge on the 8500

Stepping its buses in order from cold, as a host does with its own, took prices to 3e12. Over a thousand voltage limits are broken by 300 tolerances at once, and each has a gain that would suit it alone.

| | sweeps until the limits hold |
| --- | --- |
| before | never |
| a proximal weight of twice the premium | 40 |
| a limit's gain by its bus's share of the voltage's swing | 28 |
| a tenth of the gain at devices, and a hundredth elsewhere | 36 |
| on the next session and without a soft start: with the proximal weight that now acts beyond five typical prices | 8 tolerances off at 40 |
| the same, with that share and a multiplier that grows logarithmically beyond ten widths | 24 |

In lock step the last gained next to nothing: three warm sessions took over 400, 280 and 280 hops, against over 400, 280 and 320. It needs another number in each message, so it was left out.
It is the thing to try if cold sessions of such feeders are slow on few machines. With four times the rate and 3.3 times the gain, three of four runs diverged again.

The commit "Try gains, margins and cold starts for unbalanced trees" has all these variants as a patch.
