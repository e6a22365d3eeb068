# Sharing curtailment fairly

**The problem.** At the least cost, the plants at the far end of a street lose their sun first, every day. Generated and imported plants already have a `cost_pp` in inverse proportion to their ratings.
But with the lost energy, their price runs only from 75 for the first MWh to 95 for the last, while their effects on a voltage differ several times over. So that is hardly proportional.

**The choice.** A rule is a cost for each plant and session, which the publisher sets. The controllers and the proof are unchanged. The plant that has lost the most in an area keeps its own cost,
and those that have lost less underbid it, by a little more than their effect on its voltage is smaller. The two rules differ only in how long they remember.

**What was tried.** Each cell has the worst plant's loss and then that of all, in percent of the sun. The street has 64 homes of 5 kW with reactive power, for a day.
The feeder is generated, with 120 buses and batteries, for six hours (seed 4511). `P` is the energy price plus the loss price. Sessions were solved centrally.

| price of a plant's first and last MWh | street | feeder | |
| --- | --- | --- | --- |
| its own, which is the least cost | 11.0; 0.4 | 64.6; 9.0 | |
| 0.15 `P` to 0.9 `P` | **18.6;** 3.1 | 52.3; 15.2 | commit df511eb8 |
| 0.45 `P` to 0.9 `P` | 12.8; 0.7 | 45.3; 11.5 | |
| the own first price, and a loss price that triples `P` | 15.5; 1.7 | 49.5; 13.7 | |
| 0.68 `P` to 4 `P` | 4.0; 0.3 | 16.3; 4.0 | inexact in 3 of 144 and 58 of 72 sessions |
| the own first price to 0.98 `P` | 9.3; 0.4 | 41.7; 8.2 | |
| that, with underbidding of both prices | 4.3; 1.0 | 35.9; 10.2 | |
| that, with underbidding of the first only | 3.4; 0.8 | 35.3; 9.6 | |
| that, from 1.3 times the own first price | 2.6; 0.6 | 29.7; 8.0 | nearly commit ce99f8ea |

- *Wrong guess:* that a cost of `a s²` can be had by making the first MWh cheap. The worst plant then lost *more*, since curtailment had become cheaper than reactive power and batteries. It passed its test, whose plants had neither.
- A steep price is best by far, but above `P` it pays to waste power, and no session is proved. A bound that holds there would allow a better rule than this one.
- *Wrong guess:* that anything below `P` is safe. Invented current also takes reactive power, which lowers the voltage further. At 0.85 `P`, all 24 sessions of a street of six plants failed as inexact.
  So no price is now above the plant's own.
- A rank among the whole tree's plants lowers the price of a mild street's worst plant because of another street's. Hence the comparison along each plant's way to the source.
- Asking plants with 20% of the effect to give way, and not 30%, lowered the worst loss of a heavier feeder from 71.7 to 68.3, and raised the total from 34.3 to 38.9.
- A rule without memory would have to know whether a voltage or a rating binds, since a discount for a small effect is unfair the other way behind a rating. It was not built.

[The results](../docs/results.md#fairness) have the final design on new seeds.

**What is left.** On a real fleet the losses come from the hourly archive, and that loop has not been run for a day. The effect is taken from resistances alone, and knows no phases.
