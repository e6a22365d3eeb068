# Weather

A session proves one instant of a forecast, and nothing is proved away from it. Three things keep a feeder near its limits under clouds: a volt-var curve through the proved point, a margin
that follows one rule for all feeders, and meters that shed an overload. The figures here are from before [the curves became steeper, and shedding answered voltage and import too](beating-tuned-curves.md).

*From outside the repository:* the figures that name a *separate* model or plant, and the IEEE feeders' files.

## Curves

A session proves one instant of a forecast. Under moving clouds a fixed q is wrong within a minute, and a cap at the forecast wastes all
the sun above it. So a setpoint can now carry a volt-var curve through the proved point, and an inverter that is not curtailed gets no cap.
The solver and the certificate know nothing of the slope: the certificate refuses loop gains above 0.75, and ours is up to 6. A fixed q is
a curve of slope 0, so the supervisor, the record and the simulated devices have one kind of setpoint.

### How near must the curve pass?

With a loop gain of 6, the curves pull the feeder most of the way to whatever voltages they name. So `v_pu` must be right to a few
thousandths. We guessed that the solver's estimate at the vote would do. It does not: a warm session is committed on votes that the
leaves cast while they still had the voltages of the session before.

| option | verdict |
| --- | --- |
| The estimate as it is | Off by up to 0.012 pu |
| Let the commit carry the proved voltage outwards | Not built. It would be exact and cost no time. But each vote would have to save an affine map for each neighbour, in both certificates, and a bus behind one that has lost its vote would get no voltage |
| Have the votes prove the estimate to 0.003 pu, where they otherwise prove 0.02 | It is then part of the vote, and survives whatever the vote does. But it cost the IEEE 8500 four seconds |
| The same, but only for votes in the first 15 s | Chosen at first. But [a late vote can be far off](bugs/committed-curves-came-to-rest-beyond-a-limit.md), so now all are proved, and curves have a dead band |

Each cell has the worst `curve_error_pu` of `verify`, and then the mean time until the warm sessions were applied:

| | fixed setpoints | the estimate as it is | always proved | proved for 15 s |
| --- | --- | --- | --- | --- |
| 200 buses | 3.4 s | 0.0124 pu, 3.4 s | 0.0032 pu, 3.5 s | 0.0031 pu, 3.6 s |
| 2,000 buses | 13.3 s | 0.0114 pu, 13.2 s | 0.0033 pu, 13.8 s | 0.0032 pu, 13.6 s |
| 300 unbalanced buses | 7.5 s | 0.0044 pu, 7.5 s | 0.0026 pu, 7.8 s | 0.0018 pu, 8.0 s |
| 12,000 buses | 33.1 s | 0.0073 pu, 32.8 s | 0.0030 pu, 34.7 s | 0.0031 pu, 34.9 s |
| IEEE 8500 | 48.3 s | 0.0032 pu, 48.1 s | 0.0014 pu, 52.2 s | 0.0029 pu, 48.4 s |

    feederwide generate case --buses 200 --depth 30 --start 11 --sessions 8 --seed 301 --curves
    feederwide sim case --out record && feederwide verify case record

The others are `--buses 2000 --depth 120 --start 11 --sessions 6 --seed 302`, `--buses 300 --depth 40 --start 11 --sessions 6 --seed 303 --unbalanced`,
and `--start 12 --sessions 3 --seed 304`. Each is one run. The two middle columns are from commits 0b6f1c4 and b46412e, whose solver is a little older.
The IEEE 8500 is an import at 40% of its peak load with solar at noon, and its times are those of sessions 3 and 4. Its sessions 1 and 2 failed, also with
fixed setpoints, except that session 2 was applied after 56 s in the second column.

What is left of the error still moves q. With an exact forecast and no margin, the curves came to rest up to 0.0013 pu and 0.9% beyond a limit, where the
tolerances are 0.001 pu and 0.5%.

### The slope

It needs the ratings of the whole tree, which no machine knows. Two sums give it, one towards the source and one away from it, on the lane
that already carries the clocks. A tree without curves sends no byte more. That mattered: one byte changed how many copies a link
sent, and so every record. On the generated networks all slopes are the steepest that IEEE 1547 allows, 22 ratings per unit. On the IEEE 8500 they go down to 4.

The loop gain of 6 holds in the linear model. On a weak network of 60 buses whose inverters we rated five times as high, the AC power flow gave 4.9 to 6.6 with
the devices at rest. At the optimum it gave up to 8.2. That gain is stable only if devices answer within 1.0 s, and not 1.4 s.

### The fallback

A session proves a device that it leaves out at q = 0. A usual fallback curve would make that proof void, and putting the curve into the
problem would need the feedback that we keep out of the certificate. So the fallback's dead band is its bus's whole band. Within the limits the
proof is exact, and beyond them the device pushes back. The price is that it does nothing to *prevent* an excursion.

### The changeover

| option | verdict |
| --- | --- |
| Write the measured output as a setpoint for a few seconds | Not built. The registers would not tell it from a session's setpoint, so a release could no longer be read back |
| Release as before, but slowly: a low ramp limit on real power, and a long response time on the fallback curve | Chosen. It has no state and no timer |

We released all devices of 200 buses for two seconds, ten times as long as a changeover takes on `field` links
(`cargo test -p feederwide-plant --test stages jump -- --nocapture`):

| | worst excess of a voltage |
| --- | --- |
| fixed setpoints, and IEEE 1547's defaults in between | 0.0217 pu |
| 2% of the rating a second, and 30 s | 0.0110 pu |
| 1% and 60 s, which ships | 0.0058 pu |

The ramp limit is lifted with each setpoint, since it would also slow the return of the sun after every cloud.

### Model 705

- A curve cannot be written in place. The device copies a stored one on request, takes its time, and may clear the request. Its result
  register may still hold that of the last request. So the driver believes only the active curve, and the write is in doubt until that shows it.
- There is no "switch off on reverting", only a curve to revert to. The fallback therefore needs a third curve, and is stored before any session's.
- `VRef` shifts a curve, and IEEE 1547 demands only 0.95 to 1.05 pu of it. We leave it at 100%, and put the voltages into the corners.
- We had the register map, and only second-hand quotations of the specification's text on timers. No physical inverter has been tried.

### What curves alone do

They do not make a wrong forecast safe. These are the worst excesses after a session was applied, with a forecast of the *mean* sun and no margin
(`feederwide replay case record --forecast-error-percent 5,10` at 2a206cc; `sim --weather` has replaced it):

| error of the forecast | 5% | 10% |
| --- | --- | --- |
| 200 buses, fixed | 0.002 pu | 0.004 pu |
| 200 buses, curves | 0.003 pu | 0.004 pu |
| 300 unbalanced buses, fixed | 0.001 pu, 0.9% of a rating | 0.002 pu, 1.6% |
| 300 unbalanced buses, curves | 0.003 pu, 9.7% | 0.006 pu, 17.9% |

The fixed setpoints throw away the sun above the forecast, and the uncapped inverters deliver it. A curve does nothing for a current. So curves
belong with a forecast of high sun, a margin, and shedding where lines have ratings. Going without a cap does end
[most failures from coarse registers](devices.md#without-a-cap-no-step-is-lost).

## The margin

The optimum sits on its limits, so any error in the forecast can break them.

### First: replaying a record

Controllers that measure nothing give the same orders whatever really happens. So we replayed one record against loads and sun that were each off
by a random factor (`feederwide replay`, at `fa06a35`). With an error of 5%, 4 of 12 noon sessions on the reference network broke a limit, by up to 0.002 pu.
Limits that were 0.002 pu and 3% tighter cured that, for 0.7% of the cost.

That flattered the system in three ways:

- **A cloud is not an error of 5%.** It takes three quarters of the sun within a minute.
- **It did not count the sun that was thrown away.** A setpoint is a cap, so more sun than forecast did no harm, and did no good.
- **Tighter hard limits can do harm.** Where the true ones could only just be kept, sessions failed and old setpoints ran on. On one small day the time out of
  tolerance rose from 4,310 s to 5,831 s. The margin is now [a price](../docs/study/soft-limits.md).

Forecasts are now made from readings, so orders depend on the weather, and a record can no longer be replayed.

### A plant in the loop

The simulator used to run to its end, and send its log to a thread that wrote the record. Closing a loop with OpenDSS meant simulating all earlier
sessions again in every period. Now the caller asks for a stretch of time. Each machine sees its events in an order that does not depend on where the stretches
end, so the records stayed the same to the byte. The last stretch is written while the next one runs, and so a reading is one second old when the hosts get it.

Three things in the plant had to change:

- An inverter that *ramps* towards more sun, as it does towards a setpoint, would seem curtailed after every cloud. Only its cap has a ramp.
- A generated case has clouds of its own, so its forecast cannot stand for a clear sky. We take the envelope of its plants.
- Under weather no device ever comes to rest, so no changeover would end. It now ends 60 s after the last order.

### One rule for the margin

The figures in this section are from a separate model that is not in this repository. It has the IEEE 123 and 8500 with 17.5 and 16.2 MVA of solar power, their regulators
commanded, and a central solver in place of the sessions. Each cell is the millionths of node-time outside the limits, and the cost over that of an ideal controller.
They are means over the seeds that we tuned on: eight cloudy hours on the 123, and two on the others.

| margin | IEEE 123 | IEEE 8500 | 2,000 buses with too much solar |
| --- | --- | --- | --- |
| 0.005 pu | | | 0, 12.0% |
| 0.01 pu | 1,153, 3.5% | | |
| 0.015 pu | 358, 4.0% | 57, 2.0% | 0, 21.3% |
| 0.0175 pu | 239, 4.4% | | |
| 0.02 pu | 145, 5.0% | 3, 2.4% | |
| 0.002 pu + 4% of the bus's own rise in full sun | 4,031, 3.6% | | 0, 15.0% |
| 0.002 pu + 6% of it | 4,598, 3.9% | | 0, 18.0% |
| 8% of it | 7,580, 4.0% | | 0, 19.0% |

**No fixed margin serves all three,** and we had expected each bus's own sensitivity to be the answer. It was more than ten times worse. Our reading is that buses near the source
then get almost no margin, although a regulator puts them at the limit, and they move with the source's voltage and with everything that the curves do beyond them.
A margin that is learned from each bus's measurements was not built: in the same model it had been four times worse than a fixed one on the IEEE 123.

What tells the feeders apart is `G`, the farthest that a voltage moves if all inverters change q by their ratings. It is 0.51 and 0.54 pu on the IEEE feeders, 0.17 on the third and 0.13 on the
reference network. A curve's slope is inversely proportional to such a reach, so a voltage must stray in proportion to it before the inverters answer. **The rule is 3.5% of `G` for the whole tree.**
It gives about 0.018 pu on the sunny IEEE feeders, and 0.005 pu on the reference case. That is one constant fitted to three feeders. It is written into the case, since a margin that followed the ratings would change every bus's bundle with each new inverter.

A margin is capped at half of the room that a bus has without sun. Many circuits hold their source at the upper limit, and would otherwise have all their sun curtailed for it.

The price of 1,000 for each pu is paid at each bus, so on a feeder with few buses and much power the margin gives way early. On `case33bw` with 13 MVA of devices, ten times
that price halved the time outside, from 2,676 to 1,243 millionths, for 2% of the cost. On three other small networks it changed nothing. We left it for balanced cases.

In an unbalanced case that price can cost the proof. The IEEE 123 in the loop with OpenDSS applied 1 of 12 sessions, and found no bound on the cost in the others. At a price of 300 it applied all 12. We then
imported the IEEE 13, 34, 37 and 123 with solar power of 1.5, 3 and 5 times their peak loads, on two seeds. Of 120 sessions, all were applied without curves and margins, 119 at a price of 1,000, and all at 300. On the
separate model's IEEE 123 the two prices gave 281 and 288 millionths. So unbalanced cases get 300. That avoids a weakness of the bound, and does not mend it.

### High sun, or a clear sky?

The worst hours on the IEEE 123 are those in which the sun returns after more than 30 minutes, and meets inverters without caps.

| planned for | broken cloud and fronts | a dull day |
| --- | --- | --- |
| the highest sun of the last 30 minutes | 358, 4.0% | 48, 2.6% |
| a clear sky | 43, 4.3% | 105, 5.7% |

Neither wins. `sim --weather` uses the first. The second needs no readings at all. We tried it on the three worst of [the product's own runs](#all-three-under-moving-clouds) on 2,000 buses, by withholding the
readings: `fronts` with seeds 413, 415 and 416 went from 5,105, 4,167 and 4,735 millionths to 0, for 0.3%, 0.4% and 3.1% of the cost. Those runs start with no readings, which makes their first plans worse than they need be.

### The product in that separate model

We then put the shipped controllers into it through `Simulation`, on `field` links, with the margins of the rule and seeds that we had not tuned on. The regulators start at their best
positions. Each hour follows six sessions that are not scored. *Central* is the same design with a central solver and a margin chosen by hand.

| cloudy hours | | outside, millionths | over the ideal | curtailed | taps | failed or late | slowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| IEEE 123, 12 | the product | 89 | 5.1% | 0.0% | 13.3 | 0 of 144 | 16 s |
| | central | 32 | 3.9% | 0.0% | 9.0 | | |
| | tuned local control | 13,018 | 8.8% | 0.9% | 8.5 | | |
| IEEE 8500, 2 | the product | 7 | 3.0% | 0.2% | 9.5 | 0 of 24 | 48 s |
| | central | 23 | 2.3% | 0.0% | 3.5 | | |
| | tuned local control | 59 | 4.1% | 0.2% | 9.0 | | |
| 2,000 buses with too much solar, 4 | the product | 333 | 11.4% | 9.8% | | 0 of 48 | 51 s |
| | central | 398 | 10.6% | 9.6% | | | |
| 12,000 buses, 1 | the product, without shedding | 0 | 1.7% | 0.3% | | 0 of 12 | 30 s |
| | central | 0 | 1.7% | 0.4% | | | |

- **The IEEE 123 misses its targets** of 4.5% and 12 taps. Part of the reason is that the product also limits the voltage *between* phases where a customer is connected so. The central design and the ideal do not, and
  one central plan gave such a customer 1.058 pu. On four dull or evening hours, tuned local control was a little better than the product: 0 and 1.3% against 1 and 1.8%.
- With its regulators starting where their own controls had left them, the IEEE 123 had 1,581 millionths and 7.3% in four of the tuning hours, since they move only a step in each session.
- The IEEE 8500 failed its first session in one run, and its first two in the other. Both ran before the margin's price was lowered.
- Without shedding, the 12,000 buses had 7,646 line-seconds of overload, where the target is 300. With it, the 2,000 had 55. That was before the last change to shedding.

## Shedding

An inverter that a session does not curtail has no cap, and a curve answers only to voltage. With a forecast that was 10% wrong, lines went
[18% over their ratings](#what-curves-alone-do). A forecast of high sun removes most of that, but not the sun that returns after half an hour, a load that
drops, or an error in the model.

### Measured

An hour of broken clouds, with curves, on links of the `field` profile. Each case is `feederwide generate case --curves --start 11.5 --sessions 12` with the options below, and
a `limits.csv` with `v_margin_pu` 0.005 and `i_margin_share` 0.02. Each run is `feederwide sim case --out record --weather broken --seed 5 --meters none`, or `plant`.
The figures are line-seconds more than 0.5% over a rating, the share of the sun that was curtailed, and the mean kB on a link in a session.

| case | no meters | any export sheds (20a0fba) | **only if it is half of the apparent power** |
| --- | --- | --- | --- |
| `--buses 300 --depth 30 --unbalanced --seed 12` | 964 s, 20.5%, 294 kB | 8 s, 20.6%, 303 kB | 8 s, 20.6%, 303 kB |
| `--buses 300 --depth 30 --with nested --seed 11` | 49,480 s, 0.4%, 293 kB | 53,016 s, 3.9%, 295 kB | 48,697 s, 0.7%, 293 kB |
| `--buses 1000 --depth 100 --with nested --seed 13` | 63,441 s, 3.4%, 290 kB | 56,369 s, 3.6%, 315 kB | 56,926 s, 3.6%, 314 kB |

On the ordinary network shedding removes 99% of the overload, for 0.1% of the sun. **On the `nested` ones it removes 2% and 10%.** Their ratings are made to bind for the case's own
forecast, whichever way the power flows, and shedding does nothing for import or for reactive current. On the first of them, shedding at any export threw away 3.5% of the sun and made the
overload *longer*. So a line now sheds only while its export is at least half of its voltage times its current. That threshold was chosen once, and not tuned.

A separate plant with errors in its meters, stepped through `Simulation.measure`, is not in this repository. On 2,000 buses with far too much solar, one seed, it gave these line-seconds
and highest loadings. The threshold may account for the difference between the last two columns, but the builds differ in more than that.

| sky | no meters | any export sheds | only if it is half |
| --- | --- | --- | --- |
| broken | 5,325 s, 107% | 21 s, 105% | 54 s, 105% |
| fronts | 11,644 s, 164% | 103 s, 107% | 220 s, 107% |

### Choices

None of these was built both ways.

- **The level is what the vote proved,** and not the edge of the margin. A margin gives way where it cannot be kept, and best effort may declare an excess. A line that shed at the
  edge would then fight its own proved point for five minutes. Whether the margin was kept is not saved, so that no record grows; after a restart the line sheds at its rating.
- **The cap goes into the setpoint's own register.** `WMaxLimPct` already keeps the fallback cap, and on some devices the setpoint too. A third control with its own timer would be one more thing that a
  release must wait for. The price is that a released inverter does not shed; it rises by only 1% a second.
- **A new setpoint is written under the cap,** and not lowered afterwards. Adopting a curve can take 2 s, and the inverter would run free in that time.
- **The gain follows the measurement's age,** which each link adds to. The distance from the source would slow every deep inverter, even for the line next to it.
- **A line speaks only after an overload.** A number on every link every second would never let the links rest.
- **The history samples the status.** Logging every order would catch each changeover too, but would put a queue into the event loop.

### Faults

`sweep --meters` draws the readings from random numbers of its own, so each seed keeps its faults. Beside the promises, it checks that no device is ever shed to or above its setpoint.
No seed failed in `feederwide sweep --curves --meters` with `--seeds 1500`, with `--failover --seeds 600`, with `--strained --from 2000 --seeds 500`,
with `--unbalanced --from 3000 --seeds 300`, or with `--failover --strained --from 4000 --seeds 300`.

## All three, under moving clouds

Each row is the mean over seeds that played no part in any tuning, at `248fa20`.

    feederwide generate case --start 12 --sessions 7 --curves --margins --seed 401     # and 402 to 404; the evening starts at 17
    feederwide sim case --out record --weather broken --seed 401

The smaller networks have `--buses 2000 --depth 120` or `--buses 300 --depth 40 --unbalanced`, 12 sessions, and seeds 411 to 418. *Fixed* is without `--curves --margins`.
Each pair is Feederwide, and then local curves that are tuned to the limits. Those leave the batteries idle, which accounts for much of their cost.

| | runs | sessions applied | outside the voltage limits, millionths | overload, line-seconds | solar curtailed | cost an hour |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000 buses, `broken` | 4 | 28 of 28 | 0, 0 | 62, 79,012 | 0.3%, 0.1% | 575, 853 |
| `fronts` | 4 | 28 of 28 | 0, 0 | 36, 84,721 | 0.2%, 0.1% | 583, 860 |
| `dull` | 2 | 14 of 14 | 0, 0 | 0, 234 | 0.0%, 0.0% | 545, 793 |
| `broken`, evening | 2 | 14 of 14 | 0, 0 | **1,009**, 199 | 0.0%, 0.0% | 2,808, 2,873 |
| `broken`, fixed | 2 | 14 of 14 | 45, 0 | 11,256, 76,722 | 1.0%, 0.1% | 597, 856 |
| 2,000 buses, `broken` | 8 | 96 of 96 | 116, 399 | 26, 30,086 | 1.6%, 1.9% | 105, 154 |
| `fronts` | 8 | 96 of 96 | **1,804**, 415 | 15, 19,675 | 1.3%, 2.1% | 102, 148 |
| `dull` | 8 | 96 of 96 | **768**, 45 | 2, 1,718 | 0.1%, 0.2% | 89, 130 |
| `broken`, evening | 8 | 96 of 96 | 7,759, 17,536 | **763**, 695 | 0.0%, 0.0% | 527, 533 |
| `broken`, fixed | 8 | 96 of 96 | 10,416, 399 | 9,715, 30,076 | 1.7%, 1.9% | 112, 154 |
| `broken`, with `--failover --machines 200` and `machines-down-for-good.toml` | 8 | 96 of 96 | 261, 399 | 24, 30,086 | 1.6%, 1.9% | 105, 154 |
| 300 unbalanced buses, `broken` | 8 | 96 of 96 | 902, 37,943 | 140, 19,284 | 13.1%, 11.3% | 24.7, 30.7 |
| `fronts` | 8 | 96 of 96 | 2,510, 24,816 | 55, 14,063 | 10.3%, 9.3% | 21.5, 27.4 |
| `dull` | 8 | 96 of 96 | 1,368, 4,191 | 99, 2,075 | 2.8%, 2.0% | 15.8, 21.3 |
| `broken`, evening | 8 | **49 of 96** | 135,571, 175,560 | 12,900, 12,726 | 0.1%, 0.0% | 82.6, 82.0 |

**Tuned curves keep the voltage better on 2,000 buses under `fronts` and `dull`.** Sun that the recent readings had not shown then meets inverters without caps. [Planning for a clear sky](#high-sun-or-a-clear-sky) cured the three worst runs.
Nothing answers an overload by import between sessions, as in the evening. Most of the failed sessions in the last row name a limit that they could not keep. `verify` was run on all but the 12,000 buses, and found no broken promise.

**With OpenDSS as the feeder,** second by second, under the measured sun that comes with the IEEE 8500. All twelve sessions were applied, the slowest after 49 s.

    python crates/testbench/bench/scripts/closed_loop.py 123Bus/IEEE123Master.dss 8500-Node/Normalized-1s-2900-pts.CSV --solar 5

| IEEE 123, one hour | node-time outside the limits, in millionths | worst, pu | solar curtailed | tap operations |
| --- | --- | --- | --- | --- |
| the regulators' own controls alone | 193,571 | 0.080 | 0.0% | 563 |
| those, and IEEE 1547's default curves | 102,248 | 0.056 | 1.4% | 261 |
| Feederwide, which commands the regulators | 0 | | 0.8% | 7 |
