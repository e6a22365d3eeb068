# Correcting the model

Each bus corrects its own model between sessions, from its sensors and its neighbours'. [The manual](../docs/operate/measurements.md) says what it does.
**Homes now stay within their voltage limits. The aims for overloads, for curtailment and for devices without curves are missed,** mostly since a home that is found on another phase is not moved there.

## The problem
No measurement reached the model. On a street with wrong phases, a wrong tap and a wandering source, a review found homes outside their limits for 7.3% of the time, and 29% without curves. A local loop with no model had 0.0%.
The aims were 0.2% outside (0.5% over IEEE 2030.5), no cable overloaded for over 1% of the time, and 8 points less curtailed than that loop.

## The yardstick
It is not in the repository. The controllers plan on the records, and OpenDSS runs the true street each second, for ten minutes that are not scored and an hour. The streets are the IEEE's European test feeder (55 homes) and Team Nando's LV28 (114).
In truth 15% of the homes are on another phase, the tap is off by 2.5%, impedances by 20%, the source wanders by 1.5%, loads are shared out by daily energy, and each voltage sensor has an error of about 0.3%.
The case has curves and sized margins, under best effort. The only call that corrections need, each second, is

    simulation.measure(lines, p_kw, q_kvar, v_pu)    # lines: a row for each phase of the transformer's and each way's meter

and the forecast has no `tap_pu`. *Accepted* first runs another hour of the same street, and takes the phases in `simulation.findings` into the records.
In the winter evening, six homes in ten have a cycling heat pump of 2 to 4 kW, more cars charge, and the batteries offer nothing of their own accord. The loop with no model only limits export, so it is no rival there.

Means of seeds 201 to 204, which were not tuned on. No session failed.

| street, hour | control | outside, % | worst, V | overloaded, % | curtailed, % |
| --- | --- | --- | --- | --- | --- |
| European, noon | the loop with no model | 0.03 | 2.9 | 2.9 | 34.8 |
| | **sessions** | 0.02 | 2.9 | **11.9** (0.3 to 29.5) | 31.6 |
| | accepted | 0.01 | 2.3 | **4.7** | 29.5 |
| | no curves and no shedding, with readings each second | **6.3** | 4.0 | **47** | 28.7 |
| LV28, noon | the loop with no model | 0.01 | 1.9 | 2.7 | 18.1 |
| | **sessions** | 0.04 | 4.2 | 0.1 | 13.6 |
| | accepted | 0.04 | 4.2 | 0.0 | 10.0 |
| European, winter | sessions without any reading | 7.2 | 25.6 | 99.6 | |
| | **sessions** | 0.00 | 1.4 | **3.4** | |

An hour took the wrong phases from 36 to 20 on the European feeder, and from 72 to 42 on LV28, where **3 proposals were false.** All eight taps were found to within 0.003.

## The design
**What a correction is.** The review's prototype changed the ratio of each branch. A child's ratio is then right only if its parent has frozen the matching one, and errors would add up along a feeder after restarts. That was not built.
A correction instead scales `Leg::nominal`, by which the solver, the proof, the curves and the central optimum all divide already. So it changes no flow, needs no agreement, and the solver and the certificate are untouched. A balanced bus scales its limits.

**The modelled voltage** comes from a sweep of its own, with the measured powers. The solver's iterate is for the planned sun, so a cloud would look like a low tap. Powers go up and not currents, so one sweep is enough.

**One sensor cannot loosen a limit,** since that takes a median. A transformer passes on one deviation, or three sensors in one street would outvote the next.

**The lane** is new. Sharing the tree-wide one would review the clocks at each message. A host of 0.4.0 would drop a whole datagram with its value, so the link withholds it.

## What was tried
European feeder, seeds 101, 103 and 105, whose taps are too high. Each cell is the per cent outside, overloaded and curtailed. The loop with no model has 0.12, 0.7, 48.6. *Found* has the review's phases, from a simulated day. These variants were switches in a scratch build.

| | recorded phases | found |
| --- | --- | --- |
| the review's central corrections | 0.97, 15.3, 41.6 | 0.88, 0.1, 35.5 |
| the last round only; own sensor narrows by up to 6% | 0.92, 37.6, 44.4 | 0.82, 0.1, 34.3 |
| the same, without the own sensor | 0.68, 12.5, 40.0 | |
| the mean of five rounds | | 0.77, 0.0, 33.4 |
| and insets for the rounds' whole swing | 0.25, 51.1, 51.4 | 0.23, 3.6, 41.8 |
| five rounds, and the meters' unexplained current | 1.41, 8.7, 42.4 | |
| **and a sensor that is 2% off is ignored** | 1.10, 1.2, 38.2 | |
| and shedding's droop steeper after 0.002 pu | 0.63, 4.1, 39.6 | 0.35, 0.0, 33.1 |
| **and that droop four times as steep throughout** | | 0.15, 0.0, 33.5 |

- **Believing a home's own sensor does harm where it is right.** A home on another phase had its recorded phase's inverters curtailed and absorbing, and that overloaded cables.
- **What remains outside is the source's wander,** which no correction can foresee. Room for it cost 8 points. A steeper droop cost nothing, and applies only where a margin covers a meter's error.
- **Loosening for wandering loads broke a test.** With 100 balanced buses under broken clouds, the time outside went from 0 to 1,433 millionths. A load's error passes, or is in the next forecast too. So what an error of 20% in the loads can explain only narrows. The rows above are from before that.
- **Giving way at the first sign of a miss gave away everything,** since the iterate is then far from the nearest miss. It now waits for a limit to be blamed. Counting a bus's own restarts, and not the tree's, failed a session.
- Saving five rounds with the iterate would have added some hundred bytes a bus to each standby's copy. Only the frozen correction and its date are saved.

## What it costs
One run each of 600 buses of a region on five hosts with standbys, with right records, without sensors and with one at each device and rated line. No bus made a correction.

| | without | with |
| --- | --- | --- |
| sessions 2 to 4 applied after, s | 1.47, 0.68, 1.24 | 1.65, 0.66, 1.25 |
| a host's data, GB a month; of that for links | 3.55; 1.14 | 3.59; 1.24 |
| the simulator's processor time, s | 4.2 | 12.4 |

The last has the plant, and a poll of each metered bus every second. The corrections' own functions had 2.1% of a profile. The polls that rounds cause were not told apart.

On five real processes with standbys, a kill, a pause, a lost device and a sensor that read tenfold, a wrong tap's excursion fell from 0.025 pu to 0.003 in the fourth session of 30 s. `verify` found no breach.

## What stands in the way
1. **Found phases are only proposed.** Moving one in a session takes the parent's tie and the child's angles together, so both votes must name it. Inner cables have no meter, and nothing sheds reactive current. That is the likely cause of the overloads, and was not traced on the new seeds.
2. **IEEE 2030.5 has no curves yet.** Mirrored readings take the same path as any device's, but no run has tried that. A client that posts less often than each minute gives few deviations. Shedding for voltage needs no curve, and might be the cheaper half.
3. **A false but plausible power** still makes the supervisor take its device for disobedient, and leave it out. An inverter then gives all its sun, which is less safe than no sensor. Only absurd powers are ignored. `trial` excuses that device's fallback, and its tree's recovery and its costs from that session on. That applied to 17 of the 100 seeds of `sweep --sensors` from 730000.
4. **`sweep --sensors --mixed` failed 5 of 150 seeds from 730000,** before the last two changes, so `--mixed` does not draw sensors by itself. Four have the SunSpec driver and a device that is left out or falls back: 730005, 730085, 730092 and 730141. In 730107, with curves and a sensor on another phase, the plant passes a limit by 0.0026 pu for 2 s. None was traced.
5. **Wrong sensors can loosen limits that right records would have kept.** If all the test street's inverters take 240 V for 230 V, the third session leaves a true voltage 0.0054 pu too high. In seed 730018 of `sweep --sensors`, the only one of 400 from 730000 that fails, one late sensor among three and failed sessions give shares of -1.7 to -2.9%, and 0.023 pu too much for 149 s. `verify` takes any recorded correction as given, so only the plant shows this. `trial` rejects a correction in a run without sensors.
6. Unexplained power lowers ratings and is reported, but is no load in the problem. The sweep draws no bad meter on a line together with the plant. A standby's copy of a session does not know later rounds, and the evidence for findings is not saved.
7. Giving way has been run only on a street of 22 buses. Rounds have not been run on a deep tree of slow links.
