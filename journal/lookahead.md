# Batteries that plan ahead

**The problem.** With a fixed `cost_p`, batteries were full before the noon sun and empty at the evening peak. An earlier study had found that planning at the publisher, against prices and above a floor of charge, wins most of what perfect foresight gains.
But its floor was set by hand, it wasted money on mild days, and cars herded.

**The design.** There is no floor. The publisher has the case, so it knows which lines will bind. Each store gets a share of their room, and sees a price that rises where loads would be shed and falls where sun would be curtailed.
A recursion over its own charge then gives the worth of its energy, for five errors of the outlook. A reserve for the peak and room for the sun both come out of that.

One program over all batteries was the other option. It was not built: 8,000 batteries make it millions of variables in every session, and each offer would depend on every battery's charge. As it is, a simulated host can work out its own offers.

**Each change's own gain.** These are the mean shares of the gain from the fixed cost to perfect foresight, on eight days of 80 buses whose outlook is 10% wrong. Sessions were solved centrally.

| change | share |
| --- | --- |
| first version: every line gets a limit from the voltages below it | 58% |
| no limits from voltages at all | 78% |
| 8% more room on each line in place of 3%, since inverters supply the reactive power | 81% |
| limits from voltages only with reactive support and only on the first line into an area, marginal losses in the price, and smaller surprises | 83% |
| sharper steps of the price, and errors that last 6 hours in place of 3 | 84% |
| an inner line that binds relieves the line above it, and a lower price of overload | 87% |

- *Wrong guess:* a voltage limit on every line. A leaf with a small load and a large battery then had almost no room, and its battery hoarded energy all day.
- With marginal losses and an exact outlook, the charge followed the optimum's within 4 points until the evening. Without them it was up to 40 points off.
- A cubic correction of the hourly means, to keep their peaks, lost 0.8 points. Letting cars count on the batteries' room left them 4 kWh short. Neither was kept.

**On new days.** Fifteen days of 150 buses (seeds 7301 to 7303; offset, aligned, dull, mild and with 30 cars) ran through `sim --best-effort`, and were scored outside. Every session was applied.

| | share of the summed gain | mean share | infeasible sessions of 4,320 |
| --- | --- | --- | --- |
| fixed cost | 0% | 0% | 110 |
| fixed schedule | 67.5% | 58.4% | 21 |
| price and a floor set by hand | 55.9% | 46.0% | 38 |
| this plan | 89.6% | 87.8% | 14 |

The aim was 90%. The worst day had 77%, and on none were there more infeasible sessions than with the schedule. The cars lacked 0.3, 0.4 and 44 kWh of 600. The last was not traced, and may be a line that cannot carry their need at all.

**A second pass,** on the same eight days, as shares of the summed gain. It began at 87.8%, with one infeasible session.

| change, each by itself | share | infeasible | kept |
| --- | --- | --- | --- |
| half as large surprises | 89.1% | 4 | at 0.6 |
| errors that fade as a bell curve | 88.3% | 2 | yes |
| errors of the price that last 2 hours | 88.0% | 1 | at 2.5 |
| an overload at 4 times the price, not 10 | 88.7% | 3 | no |
| 9% more room on each line | 88.9% | 5 | no |
| a horizon that ends at 04:00 | 88.6% | 2 | no: it only suits a score that ends at midnight |
| errors of the price in proportion; steps of half an hour | 87.7%; 87.7% | 1 | no |
| those that were kept, with errors of the load that last 4 hours | 89.2% | 2 | |

On fifteen further new days (seeds 8401 to 8403), that design won 89.2%, and the schedule 69.5%. It had 9 infeasible sessions against 27, but more than the schedule on three days. No car fleet lacked over 0.5 kWh.
The first design was not run on those days, so the gain of this pass is shown only on the days that it was tuned on.

**Earlier days.** The planner keeps each line's mean error of demand for each hour. With an outlook that lacks a daily peak, 9, 6 and 1 sessions fail on three days in a row.
- At first the present hour's error counted at once. That hid it from the correction of the coming hours, and gave 9 infeasible sessions in place of 1.
- The third day still lost 7 sessions, because every line was given 6% more room for reactive power, also where the loads draw none. Mending that cost 0.1 points.
- A load that comes as a step is foreseen as a ramp, and its absence just before the step is taken for an error of the outlook. Ignoring errors between the step and the ramp did not cure that, and was dropped.

**What is left.** The plan hedges where the optimum does not need to, and keeps energy for tomorrow, which the score does not reward. On a tree whose voltages bind it was not scored.
