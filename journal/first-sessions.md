# First sessions of deep unbalanced trees

**With every link slow, `generate --unbalanced` at 12,000 buses now commits its first session,** in 22 of 23 runs on new seeds. It had failed four of four.
That took a guess with soft limits, corrected votes, and legs that are half as stiff. **The IEEE 8500 at noon still fails its first session, and so does a cloud over the whole tree.** Both need more hops than they have.

*From outside the repository:* the IEEE 8500 with the limits of `scripts/results`, and planning rows for it from its nominal loads and 80% of a clear sky. Also the [proxy](slow-links.md) for a region's largest tree.

## How it was measured
`h` is from `feederwide-hops`: the hop at which the farthest buses cast the first votes that are proved, with waves 20 hops apart. Each figure is one run. A session of this tree has about 200 hops on `bursty` links.
The development seeds are 942002 to 942005 at 11:00, 943001 at 12:24 and 943002 at 13:18. `generate --unbalanced` has no solution at the evening peak, in the two trees that we tried.

The tool had asked all eight feeders to pass in one wave. It now lets a refused bus's last vote stand, as the agreement does.

## What was late
We expected the feeder that is 300 deep. **The refusals came mostly from those of 80 to 150,** which have had time for several round trips.

| what the trace showed | cause |
| --- | --- |
| a line whose iterate is 1 tolerance under its rating, and whose true current is 4.8 over. That falls by a third in 40 hops | the lateral's response promises more than its devices give near their bounds. So its price creeps from 48 to 67, one round trip at a time |
| a voltage that jumps by 0.03 pu at hop 190, in a feeder 81 deep; lines up to 47% over | probably a limit that has bound, and whose tangent holds the flows to it until a round trip releases it. Wide corners cure it |
| gaps of 11 to 56%, or no bound, with all limits kept | stiffened legs give up more curvature than a reactive trunk's losses have. One session had no bound even at rest, and a gap of 0.28% without them |

The first and the last spoil warm sessions too. The guess itself comes to rest in 400 to 900 hops, for 6 to 8 kB a link in lock step.

## What each change gains
| `h` | 942002 | 942003 | 942004 | 942005 | 943001 | 943002 |
| --- | --- | --- | --- | --- | --- | --- |
| before | over 220 | 220 | over 220 | over 220 | | |
| **all three** | 80 | 120 | 60 | 100 | 60 | 80 |
| but the guess's limits are hard | 120 | | | 160 | 120 | 120 |
| but no corrected votes | over 200 | 120 | 60 | 100 | 200 | 80 |
| but legs as stiff as before | 80 | 120 | 60 | 100 | over 200 | 80 |
| all three, and no planning rows | | 100 | | over 220 | 100 | 140 |
| all three, and the rows of 8:00 or 18:00 | | | | | 160, 160 | |

The rows in the middle had the wider regions that [lost](#what-lost), and some had walls. The warm second sessions of 942002, 942004 and 942005 took 240, over 280 and 120 before, with waves 40 apart. They now take 40, 120 and 120.

**Soft limits in the guess** are a well-centred warm start, as an interior-point method wants. Its multipliers are capped, so rows without a solution come to rest.
The rule that refused rows for a high voltage is gone, since it refused the 8500's at noon. A guess that runs away all the same now ends. No test makes one do so.

**The soft start's haste made the 8500's evening diverge,** in the guess and in the session, with multipliers above 1e100. Thousands of voltage limits share one error there. Without haste it is proved at 280, but 942003 needs 180, for a rating.
With haste for ratings alone they need 280 and 120. Only a whole simulation that would not end showed this.

## In the simulator
One cold session each, on `bursty` links, with the forecast as soon as the tree has formed. The centre gives up after about 35 s.

| `generate --unbalanced`, 10:00 to 14:00 | committed | decided after, s | kB a link |
| --- | --- | --- | --- |
| development seeds 942002, 942004, 942005 | 3 of 3 | 22.6 to 29.4 | 124 to 164 |
| new seeds 952001 to 952006 and 952011 to 952016, with haste for voltages | 11 of 12 | 20.2 to 29.1 | 120 to 163 |
| new seeds 952031 to 952041, as shipped | 11 of 11 | 22.3 to 29.7 | 131 to 158 |
| 952001 and 952002 without planning rows | 2 of 2 | 29.3, 34.2 | 174, 189 |
| IEEE 8500, rows 120 s ahead: evening; noon | 1 of 1; 0 of 2 | 33.8 | 161; 223 and 226 |

That cannot show 95%. In the failure, seed 952015, the tip that is 300 deep is still 0.004 pu over at hop 200, or 0.0037 with walls.

**A region's tree is about as fast, or faster.** In the proxy, four first sessions were decided after 18.6, 19.9, 22.4 and 31.9 s before, and 19.4, 16.1, 22.6 and 18.5 s now. Three warm ones moved by 0.2 s at most, before the haste was changed.
With rows of 0.4 of the real load, the last took 31.9 s before and 33.1 s now. With 1.5 times the load it fails with both.
A fifth first session fails with both too. Regions without rows need the same 160 hops in the evening. All three changes act only in a tree that is deep, and none was timed in the real layout, where trees are not.

## What lost
- **Walls in a corrected vote,** from the children's conditions on voltages, as a balanced vote has. They changed none of seven sessions.
- **A spring towards the child's region, or the corrected voltage as the estimate.** They gained one wave at most.
- **Regions of 0.018 pu for buses with loads,** in place of 0.012. That gained one wave in two of ten sessions, and would widen every tangent's error.
- **No waits for small news.** The creeping rating was proved at 200 in place of 240, for 2.7 times the steps.
- **Hard limits in the guess,** which we [had tried before](planning-rows.md#what-lost). When the real sun is weaker they hold the old flows, and one feeder swung for 100 hops.

## The hops that are missing
| session | needs | has |
| --- | --- | --- |
| IEEE 8500, first, noon, rows solved for 75 s or more | 280 | about 280. Its tips are 377 apart |
| the same, rows solved for 34 s, or none | over 320 | the same |
| the same, evening, with rows | 280 | the same |
| IEEE 8500, warm, noon | 160 | the same |
| 12,000 buses, warm: 85% of the sun goes, or returns (two trees) | over 240, four times | about 200 |
| the same from a soft iterate | 200, 240, 240, over 240 | about 200 |

Nothing in the step moves the 8500's 280. A fifth of the waits, and a soft start of half the length, left it there. Three times the width, and a fifth of the gain, made it 320.
Its tips are 0.004 pu over until they have heard of each other's clouds, and its trunk has no device that could make up for that.

After a cloud arrives, a soft iterate keeps its limits from hop 40. But a vote stands for its voltage to 0.012 pu, so the farthest bus must hear from most of its trunk.
Prepared starts for other suns would tell it at once. They were not built, since each would cost a large tree a further solve in every period. `--with cloud` is no test of this: made unbalanced, its limits could not be kept in most sessions that we ran.

## The reference case's warm time
**The solver is not what takes it over 28 s.** Three warm sessions of a new reference case were proved by the first wave, at hop 5, and applied after 30.6 to 30.9 s on `field`.
A tree of the same diameter whose forecast never changes has nothing to solve:

| three sessions, 225 hops each way | decided after | applied after | a hop: votes, commit |
| --- | --- | --- | --- |
| `field` | 15.8 to 16.2 s | 30.1 to 30.6 s | 70 ms, 64 ms |
| `bursty` | 14.8 to 18.7 s | 31.0 to 36.4 s | 66 to 83 ms, 72 to 79 ms |

28 s would need 62 ms a hop both ways, with no solving. That is what [the shortest value](transport.md) takes on `field`, and less than on `bursty`. It takes fewer hops, such as the real layout's.
