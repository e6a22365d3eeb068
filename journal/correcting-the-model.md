# Correcting the model

Each bus corrects its own model between sessions, from its sensors and its neighbours'. [The manual](../docs/operate/measurements.md) says what it does.
**Homes mostly stay within their voltage limits, also over IEEE 2030.5. The aims for overloads and curtailment are missed on one of two streets,** mostly since a home that is found on another phase is not moved there.
The first design gave wrong answers, and [the second](#the-second-design-two-kinds-of-sensors) loosens a limit only on the word of two kinds of sensors. The sections before that describe the first.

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

## The second design: two kinds of sensors
A median protects against one wrong voltage, and against nothing else. These all loosened limits whose records were right:

| what | why the median failed |
| --- | --- |
| one late sensor: 0.023 pu over for 149 s (`sweep --sensors`, seed 730018) | its old *power* moved the model under every neighbour's sensor |
| inverters that all take 240 V for 230 V | they are the majority |
| taps that are wrong alike | they outvoted their primary |
| `change --tap` | the buses beyond kept five rounds of an error that was gone |

A share does two things: it narrows one limit and loosens the other. They are now apart. The share still places the curves, and an inset holds the other limit where the records have it.
That inset is given up only as far as **the nearest meter towards the transformer and the devices' median agree,** in the mean and in the last round, beyond what wrong powers and loads could explain.
A meter's word goes only away from the source and stops at a transformer, so no tap can loosen a primary, whether or not its transformer is recognised. The bound on X/R fell from 2.5, which the generator's pole transformers have, to 2.
Rounds of another tree, and a correction that a restart inherits, only narrow.

**Never loosening** would be simpler, and was not measured. With a tap that is too low it would curtail as the records do, which is half of the yardstick's seeds.
**Checking the devices against the meter near it,** and then believing the far ones in full, was not built: a few inverters of one make at a street's end would defeat it.

### What each change gained
European feeder at noon, seeds 201 to 204, one run each. Each row adds to the one above.

| | outside, % | overloaded, % | curtailed, % |
| --- | --- | --- | --- |
| the first design | 0.02 | 11.9 | 31.6 |
| two kinds of sensors | 0.01 | 15.3 | 32.3 |
| a mostly reactive current sheds, if that can end its overload | 0.02 | 9.5 | 32.7 |
| buses whose phases have room are spared (beside a gentler return of shed power) | 0.01 | 11.9 | 30.3 |

Seed 204 alone has 30 to 45% in each row. Without it the overloads are 6.0, 8.4, 0.6 and 0.7%. **The reactive ones** had a power factor of 0.45, just under the 0.5 at which a line gave up, with the curves absorbing 135 kvar.
**In seed 204** an inner cable without a meter carries 2 to 4% more than the metered one before it, and the meter reads 98%. Passing the inner cables' room up to the meter was not built.
Sparing a phase ends after 10 s, since its homes may be recorded on another.

**A wrong guess: that doubts should hold the curves back too.** In a winter evening, 20% of the loads and the batteries that shed explained a whole tap. The curves then sat too low, absorbed 110 kvar and overloaded the cable, which shed more.

| overloaded in winter, % | seed 301 | seed 303 |
| --- | --- | --- |
| the first design | 8.7 | 11.8 |
| every doubt shrinks the share | 18.7 | 34.2 |
| shedding is no doubt of it, and sparing ends | 18.3 | 19.4 |
| nor are the loads | **1.4** | **2.6** |

The same took seed 303 at noon from 1.6% outside to 0.4, against the first design's 0.3. Its wrong phases put the model off by 8%. Believing the devices in full gave 1.0 before that mend, and a wider bound on the share 1.0.

### IEEE 2030.5
Clients get volt-var curves, and simulated ones now post readings midway between two polls of 10 s. Each curve is its own resource, which renewals share.
py20305 fetches curves before controls, and silently drops one that it lacks. So a control that has come between the two waits for the next poll.

| European feeder at noon | seed 201: outside, overloaded, % | seed 203 |
| --- | --- | --- |
| fixed setpoints, and readings each second | 11.0, 55 | 8.1, 50 |
| curves, and shedding as for SunSpec | 2.9, 32 | 0.35, 23 |
| one step for each poll, once a voltage is posted; and reactive currents shed | 0.15, 4.1 | 0.01, 6.9 |

Shedding had integrated each stale reading five times, and given power back whenever a new control withheld the readings.
A client that sheds also always had a power left to fetch, so its change in place never ended. Two of twelve winter sessions of seed 301 were applied after 106 and 244 s, and none since.

### Bugs that the sweep showed
- **A corrected curve left its steps.** The share scaled a widening of 0.002 pu to 0.0020002, which no register holds, and the device was left out (730005, 730141).
- **The plant ignored an order's cap** that was in another register than the setpoint, so right sensors showed a miss (730085, 730092).
- **Right sensors set off swings.** An offset of 0.005 pu sheds at the proved point. Behind a weak line the step overshot, and the curves answered. On one feeder of 24 buses, 19 of 24 seeds passed a limit, by up to 0.046 pu.
  With no step beyond what the measured slope asks, four did, by 0.017. With a tenth as the most that this slope may fall at once, one did, by 0.002. The yardstick did not move.
- **Giving way used up its attempts,** since far buses' iterates still sat on their limits when the news came. A limit that is near now goes half of the way.

### The plant under wrong records
`verify` skipped the plant there. The plant now solves the records too, for the same powers, and `unexplained.csv` has each limit as far as *both* networks pass it.
A session without sensors keeps the recorded network within its limits, so that is just the rule that a sensor must not make the feeder less safe.

### Deep trees
With every link slow and a source that is 2.5% high, one balanced tree 100 deep and one 300 deep were each corrected by 2.0% from the second session on. Their worst voltages fell from 0.024 and 0.023 pu over to 0.001 and none.

### On new seeds
Means of seeds 401 to 404, one run each, with no failed session. Seeds 201 to 204 and 301 to 304 are development seeds now. *Clients* is `Simulation(poll_s=10)`.

| street, hour | control | outside, % | worst, V | overloaded, % | curtailed, % |
| --- | --- | --- | --- | --- | --- |
| European, noon | the loop with no model | 0.05 | 3.6 | 2.5 | 32.9 |
| | the first design | 0.07 | 4.4 | 8.0 | 27.3 |
| | **sessions** | 0.09 (to 0.30) | 5.4 | **10.8** (0.4 to 24.2) | **27.2** |
| | clients | 0.21 (to 0.55) | 4.2 | **11.4** | **27.3** |
| LV28, noon | the loop with no model | 0.01 | 2.7 | 2.6 | 16.8 |
| | **sessions** | 0.02 | 3.2 | 0.03 | 8.3 |
| | clients | 0.05 | 4.0 | 0.3 | 8.4 |
| European, winter | **sessions** | 0.20 (to 0.66) | 5.9 | **3.2** | |
| | clients | 0.27 (to 0.87) | 7.8 | **14.9** | |

So the development seeds' gains in overloads did not carry over to the European feeder at noon. Seed 403 went from 6.6 to 17.6%, and was not traced.

`sweep --sensors` failed one of 300 seeds from 7200000, before the changes to shedding: 7200164 has a range that is too wide. With `--mixed`, six of 100 from 7220000 failed, and two of those do without sensors too.
The others are untraced: 7220006 and 7220016 leave a device out, 7220074 passes a limit by 0.007 pu for a second, and 7220076 does not prove its last cost.

On seven real processes, with 150 buses, wrong taps and impedances, and only the devices measuring, the fifth session of 20 s was the first with corrections. The excursion fell from 0.032 to 0.009 pu, and `verify` passed.
Under random faults that twice killed every host, with a late sensor, eight sessions of 30 s had **no correction at all.** No limit was passed that the records do not explain.
`verify` found a device left out, a cost 1.8% over, and a forecast that no bus had received. None was traced.

## What no design could tell
- **A meter and the devices that err alike** give the very readings of a wrong tap.
- **A false but plausible power** gives the very readings of a device that disobeys, and the contract has sessions keep room for that. Only a meter on its own service could tell them apart.
  The limits are still proved for all that it may do, so this costs money, or a session if its sun is too much. `trial` excuses its fallback, and its tree's recovery and costs. `change --sensor` ends it.
- **A false voltage** gives those of a home on another phase, whose inverter must shed. Without margins, that moves the feeder off its proved point: 0.004 pu for 5 s in seed 7941005229 of `--mixed`. Ignoring a sensor that disagrees would end that, and the shedding of every such home with it. That was not measured.

## What stands in the way
1. **Found phases are only proposed.** Moving one in a session takes the parent's tie and the child's angles together, so both votes must name it. Accepting an hour's findings took seed 303 at noon from 32% overloaded and 54% curtailed to 0.0 and 33, before the last mends.
2. A client sheds only after a poll, so each cloud's edge overloads its cable for some seconds. A volt-watt curve in its control was not tried.
3. Unexplained power lowers ratings and is reported, but is no load in the problem. The sweep draws no bad meter on a line together with the plant. A standby's copy of a session does not know later rounds, and the evidence for findings is not saved.
4. Giving way has been run only on a street of 22 buses, and still gives up most of a correction.
