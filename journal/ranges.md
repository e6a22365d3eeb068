# A device that cannot be commanded is a range

The limits are proved for everything from 0 to a left-out device's preferred power, and for any setpoint that it may still hold. The other devices make room for that, and the cost is held against an optimum that keeps the same room.
[Room at any price](#room-at-any-price) has that design, [a later section](#credit-for-room-that-nothing-needed) the ways in which its cost was wrong, and [the next](#ranges-from-physical-facts) what a range is made of. [The last](#insisting-on-room) says when room is given up. [Marks](marks.md) has what came after. The first sections describe two earlier ones, which gave the room up when it cost too much: the first after 35 s, and the second at once.

## The problem

A left-out device was proved at a point that its bus remembered: its cap, its last published limit, and each cap and curve of any earlier bundle. Seven
known issues were ways for that memory to be wrong, and a dead inverter was not allowed for at all. The proof for several devices put their doubt into an
error term, and was so loose that three limited loads failed safe sessions. An unbalanced feeder did not prove a load's two ends.

## The choices

**What the cost is measured against.** Room for a range costs money, and the 1% is against an optimum that needs no such room.

| option | |
| --- | --- |
| The optimum among setpoints that are safe for the whole range | It is the natural one. But its lower bound needs to know that the ranges move each limit *at least* so far, and an enclosure says only *at most*. Not built. |
| The optimum with each device at whichever end the prices call for | It needs no room where one kind of limit binds. But an outside check knows only the fallback, and would see a cost over 1%. Used only where the fallback is in doubt anyway: an unknown cap, or a published limit. |
| **The optimum at the fallbacks, as before** | Chosen. Promise 5 is unchanged, and a range that costs too much is marked. |

**A spread, and not an error.** Both proofs carry the ranges' effect as a set of directions, apart from their errors. An error can only grow along a line, where
a fall in export also lowers the losses. The balanced proof has a second half for that. The unbalanced one had 3 bytes to spare, so it has one half with two radii,
gives up one of its seven conditions, and grew by 19 bytes.

**Who gives up.** The centre could commit on the main half alone and say so, which would mark nothing in a session that is only slow. That needs both sets of conditions in
every unbalanced summary, and a change of the commit. Instead each bus drops its own ranges at a fixed age, and its vote records that.

**Curves.** A curve that answers a range is a feedback with a gain of 3, so it cannot be one more independent disturbance. Switching curves off, as was done for an unknown
cap, would do so on any feeder with a silent device. Their dead bands are widened by the spread instead, and on a balanced feeder only on the side that needs it.

## Figures

How far a limit must lie beyond the worst corner's exact power flow to be proved, from the certificate's tests:

| feeders | spread of the voltage | voltage | current |
| --- | --- | --- | --- |
| balanced, 150 buses, 5% silent, 12 seeds | up to 0.025 pu | 0.00006 to 0.00044 pu | 0.03 to 1.1% |
| the same, a third silent | up to 0.064 pu | 0.00006 to 0.00094 pu | 0.06 to 3.8% |
| unbalanced, 24 buses, a fifth silent | up to 0.01 pu | 0.00006 to 0.0015 pu | 0.2%, in one case |
| the same | 0.026 to 0.052 pu | 0.004 to 0.015 pu | 5.8%, in one case |

Moving the wider region's errors into the spread made the unbalanced limits a little looser, as from 0.0075 to 0.0097 pu in one case, since a square holds their disc.

In the simulator, 5% of the devices are silent: half of them throughout, and half drawn anew every two sessions. The first session has none.

| case | unmarked commits | applied after |
| --- | --- | --- |
| the reference case at 12:00, seed 1 | 3 of 3 | 31 to 32 s |
| the same at 12:30, seed 7101, which was not used in development | 8 of 8 | 31 to 41 s |
| the same at 16:30, seed 7102, likewise | 8 of 8 | 31 s |
| 300 buses at 09:00 and 12:00, seeds 2 to 4 | 30 of 30 | 3 to 4 s |
| unbalanced, 150 buses at 09:00, seeds 2 to 4 | 5 of 9 | 3 to 13 s, and 38 to 41 s if marked |
| the same at 12:00 | 1 of 9 | 13 s, and 38 to 42 s |
| unbalanced, 1,200 buses, seed 7103 at 12:00 and 7104 at 15:30, not used in development | 2 of 4 | 16 to 17 s, and 40 to 42 s if marked |

Two further sessions of seed 7103 failed, as they do without ranges. The runs on 150 buses were made before a source allowed for its feeders' ranges.
Sixteen commits cannot show a share of 99%. The small cases had no solution at 18:30 even in their first sessions, so they say nothing of the evening.

In one marked unbalanced session the bound on the optimum was 12.44 an hour. With just the room that the linear circuit calls for, the iterate cost 12.56 to 12.61, and the
limits were not yet proved. When they were, the proved gap was 4.5%. So a perfect proof would only just have made it. A dead inverter raises the voltage of another
phase, and so takes room from the upper limits too, which on a balanced feeder it does not.

## What failed, and wrong guesses

- **One caution for all sessions,** of 10% more than the linear estimate and 5% of the whole spread, with more for late sessions. Three tests with one large load were marked, since
  room that was not needed cost over 1%. Sessions now begin with none, and try two more.
- **Solving a limited load at its limit.** It may also be dead, and the 5 kW between the two cost over 1%. A doubtful device is now solved at the end of its range.
- **Expecting a battery at the end of its forecast range,** where it prefers more. Such sessions used to fail. They were then marked, and the plant, whose battery gave
  what it preferred, was 25% over a rating. The test had stopped running `verify`. That fallback now counts as doubtful too.
- **Assuming the case's cap after any session that was not proved.** A new inverter that had never been given its cap then took a bus to 1.065 pu, marked, where
  curtailing the others would have held 1.05. It is now assumed only when the prices have run away.
- **The errors of the wider region in the unbalanced cost.** They count only away from the expected point, and are now part of the spread. That was guessed to be why a
  session with wide limits was marked, and was not: the source allowed for no spread in what its feeders draw.

## A battery with two rates in VA

Its two half circles are not convex. A box inside the smaller one was convex, but the cost was then proved against less than the battery can do, unmarked. The bound now takes
the larger circle, cut off where the smaller ends. The vote takes the nearest point that the battery can give, and after 15 s the solver keeps to that point's convex part. Where
the outer set's optimum wants much reactive power on the smaller side, the session now fails as unproved.

## An upper limit of zero

`p_max_kw` equal to `p_kw` says that only the sun limits an inverter with a curve, so 0 and 0 lifted its cap. Holding every `p_max_kw` would curtail each inverter of every existing
forecast whenever the sun is above its forecast. So a limit under 1% of the rating always holds, which costs at most one session's dawn.

## Exposed limits

The target has 5% of its devices silent throughout, on unbalanced trees. At binding limits nearly every such session took 40 s, and then proved nothing of the ranges.

### What the 1% compares with

| option | |
| --- | --- |
| A central solver that must be safe for the same ranges | Safety would never be given up. But the outside checks put a left-out device at its fallback and keep no room, so to them promise 5 would be broken. |
| Mark the devices that make the room dear | Every device of a feeder moves its trunk, and so every limit that binds. All would be marked, as before. Dropping a range also changes everybody's room, which takes a crossing. Not built. |
| **Mark the limits that lack room** | Chosen. A bus decides that for itself, and the solver then has the problem without ranges. All other limits stay proved for all ranges, and the marked ones to a declared excess. |

So the promise of the cost wins where the two conflict, as it did, but far less is given up. An operator who wants the opposite sets margins, which the 1% does not count.
Room is kept whole or not at all. A share of it would spend the tolerance and still need the mark.

### Why the proof failed, and each change's own gain

Twelve settled trees of 600 unbalanced buses, at 09:00, 12:00, 15:30 and 17:00, with 5% of the devices silent. All twelve were proved at the expected point.

| change | ranges proved |
| --- | --- |
| exposure, and nine conditions in the bytes of six | 7 |
| a phase's disc is no longer shrunk for a bound that it hardly bears on | 9 |
| the solver's caution grows with the square of the spread | 12 |

- The first guess was that merging conditions made the proof loose. With 60 conditions the two trees that were tried failed just the same. They passed once the tangents' errors in the wider region were switched off.
- Any coupling at all used to give every phase the smallest radius, so one lateral with a small spread failed its neighbours on other phases.
- With a fifth silent, widening the discs by 1.5 spreads in place of 2 proved 7 in place of 5. It is now 1.6. Twice the caution proved no more, and exposed a fifth more buses.
- Of the five left, three had not settled at the expected point either, and two have spreads of 0.1 pu. So beyond 0.07 pu a bus assumes its own devices, and only those.

At noon the room was too dear in all three trees, and 47, 54 and 92 of their 600 buses were exposed. At 09:00 it was 0, 3 and 7.

The declared bounds are generous, since that costs nothing and spares a second vote. With 4 of 25 sites dark on 3,000 buses, 1,615 buses declared up to 0.174 pu, and the plant saw 0.004. Nothing checks that they are tight.

### Caps that age

A cap that had not been read for 15 minutes turned its inverter to full sun, and with 30% silent such sessions failed as inexact. The cap is now still expected, and only the range grows.
An inverter that has *never* answered is still solved at full sun, since the outside audit requires that room be made for it. An outside check that puts it at its cap may find the cost over 1%. The two cannot both be met.
A restart forgets that a cap was read, once it has aged.

A doubtful device used to turn to its other end at 15 s. A session now commits long before, so it turns as soon as its price says so, and stays there. The first version missed the turn twice: the room was given up in the same step, and the price went with it.

## The cost of an unbalanced vote

Allocation and products of matrices with varying sizes led the profile. The primal half now pads everything to three phases, and the lower bound's products skip their zeros.
On 600 buses a vote takes 22 µs in place of 65, and with ranges 41 in place of 73. Those are single runs on a busy machine. Conditions take 29 bytes in place of 41. What is left is mostly the lower bound's allocations.

## Room at any price

Giving room up for money broke limits in earnest. With sites cut off but alive on 600 buses, the plant was outside its limits for 2,119 s of 3,900. After `Keep room for silent devices whatever it costs` (`308cf1c3`) and the mend below, it was for 61 s.

Unless they say otherwise, the figures below are from the real solver and certificate in ordered sweeps, without links, around noon. The constants were tuned on those same draws. That harness was scratch, and so was the code of the attempts that lost.

### What the 1% compares with

No safe solver can always meet the optimum at the fallbacks. These are mean costs above it, of the linear room alone and before the boxes below were tightened:

| silent | balanced, 600 buses | a region's tree of 1,000 | a feeder of 2,905 |
| --- | --- | --- | --- |
| 5% of the devices, with caps that were lately read | 0.1% | 0.1% | 0.5% |
| the same after 15 minutes, when each inverter may give all its sun | 2.3% | 1.4% | 4.6% |
| also 7 or 13% of the buses cut off | 2.4% | 2.7% | |

| option | |
| --- | --- |
| The optimum at the worst corner | One corner cannot serve three phases, since a dead inverter raises the other two. A dark site's worst corner is also often infeasible. Not built. |
| Credit all the room that the solver keeps | It marks least. But what the proof gives away was up to 3% of the cost, and no central solver pays that. Built, and dropped. |
| **Credit only the room of the linearised circuit** | Chosen. The proof's allowance comes out of the 1%, and what that cannot pay for is declared. |

The first version of that credit was wrong, and `verify`'s own enclosure showed it: a commit on 3,000 buses was 7.5% over the optimum with room. A box about each phase forgets that a current through a delta winding has no zero sequence,
and so doubled the spreads of the trunk. With a box for each way in which phases move together, the widest spreads fell from 0.075 to 0.044 pu, and that session cost 0.5% more than the plain optimum in place of 8.6%. It exposed 97 limits in place of 2,636.
Weighted by the multipliers, the credit was then between 92 and 101% of the enclosure's, wherever it exceeded 0.4% of the cost.

Spreads outlast a session, so an early vote would have been credited for a site that had since returned. Each message now says how much of it is stale. A device that answered its probe just after the forecast was still credited, and the short sweep found that commit 2.6% over the optimum.
So its range now counts as stale for one second, after which the device stays out. That alone failed 3 seeds in 1,000 for want of the device, so a session that is stuck takes it in after all. A range that shrinks later, as when a setpoint stops lingering, could still be credited, until [withdrawals](#credit-for-room-that-nothing-needed) replaced that second.

### When there is no room

A dark site's limits bound at its held setpoints. So no room can be made for the mix in which its loads stop and its inverters go on.

| a limit that lacks room | 600 buses in the simulator, 12 sessions with sites cut off |
| --- | --- |
| goes on pressing for all of it, at a price that adapts | outside for 969 s; 9 sessions took over 10 s, and 3 over 35 s. The upper and lower limits fought, and prices fell until losses paid |
| **keeps room for the one case in which all hold** | outside for 47 s; 1 session took over 10 s. Other changes came with it |

That case is one phasor, so it costs two numbers a phase. Nothing proves it, and a session once committed while it was still 0.002 pu short. So such a limit declares nothing until it has that room.
Tuning in sweeps then spoilt that hour unseen: as first merged, three of its sessions took 35 s and assumed, and the plant was outside for 989 s. In sweeps, such draws missed the 1% narrowly, since
exposed limits' prices left the relaxation slightly inexact while the allowance took 0.65 of the tolerance. Those limits are now charged to the same budget, and press less after 22 s. That gave 61 s, with two sessions of 22 s. Two new draws of the outages gave 71 and 343 s, of which 236 s were 0.6% over a rating.
The slanted range came with the first row, and its own gain was not measured.

### Why large trees were always assumed

- A cold iterate turned the box at every hop, so it grew to thousands of pu, and each bus gave its devices up for good. An implausible iterate now lends no axes.
- Six legs with an upper limit and a rating each are twelve directions, and a summary had nine conditions. Of 24 draws with a dark site, 9 conditions proved 15, and 12 or 60 proved 21. A floor of 2.5 tolerances under the allowance proved 15, and so did merging for a longer offset.
  The boxes then took the bytes of the twelfth.

A cold session of 40,000 buses with 5% of its devices offline was then decided after 18.5 s in the real layout, with no mark. It had taken 45.6 s, and takes 13 s with none offline.

A new region of 2,000 buses with 5% offline (`--start 11.5 --seed 39417`) committed 8 of 8 sessions unmarked, within 0.01% of the plain optimum.

### Still open

- **A large dark area is often not proved.** With 15 adjacent sites dead on 12,000 buses and 100 real processes, both sessions assumed after 35 s; that was before the last mend. In sweeps of one of its feeders, with 1,500 of 3,898 buses cut off, none of 4 draws was proved at the first caution, and 2 at the last.
  They lacked 2 to 8 tolerances. An exposed limit takes two conditions, so merging is the likely cause. Next: declare more from the start wherever a tree is exposed anyway.
- One draw in eight of the feeder with aged caps was not proved at the first caution, even with 15 conditions. It was not traced.
- With aged caps, 4 of 5 draws of that feeder had some exposed limit, and 14 of 30 on the balanced one. Those that were looked at on the latter had a large inverter on a weak lateral.

## Credit for room that nothing needed

Eight of [24,000 seeds](releasing-0.3.md#24000-new-seeds) committed at 1.4 to 30% over the optimum. We took them for one bug, a range that shrinks in an open session. They were four.
Two of those showed only because a change of a few bytes in a vote moved the timing, and a seed that had begun to pass failed again. So a seed that passes is weak evidence. All of this was tuned on those eight and 39200087.

| cause | mend | its own gain |
| --- | --- | --- |
| A range shrinks, and an earlier vote that kept room for it is committed. | Votes name the *withdrawals* that they know of, as a sum of hashes that travels with the spreads (`bb09ed4e`). | Seven seeds passed, two of them by chance. |
| The centre restarts with a narrower range. Its neighbours withdraw for it, but only in their next votes, and it commits their former ones. | A vote from before a neighbour's restart is offered as unsure (`7e8aba7b`). | 472006224, which was 1.84% over. |
| An exposed limit is credited for the room that its bus *estimates* to leave. In an iterate that swung, a bus took itself for 1.043 pu and was at 1.050. | Such a limit proves that room at the expected point, within two tolerances, if it has a price. | 473002076, 1.50%. |
| At 35 s some buses assume their devices, while a branch that cannot vote anew still offers votes with room. | Assuming counts as a withdrawal. | 474002048, 2.97%. |

For the third, charging the shortfall at the limit's multiplier would have needed no new condition. But the summaries carry only parabolas, which also charge a limit that leaves more room than it thought. It was not built.
A limit that is not exposed still takes its linear swing on trust, and a current's swing depends on the estimated flow.

### What withdrawals cost a deep tree

News of one must reach the source, then every bus, and then the centre. As first written, every restart counted as one, since a bus cannot know what it had told of. Now its neighbours compare its new sums with the former ones.
These are the times to the decision of warm sessions, on 2,000 buses that are 300 deep, with `field` links (`generate --start 12.5 --seed 7 --fallback-kw 1.5`). The first row has 3,000 buses.

| faults | without withdrawals | every restart is one | sums are compared |
| --- | --- | --- | --- |
| 4% of the devices are silent, and some come and go | 16.1 to 19.6 s | 16.2 to 19.7 s | not run |
| another tenth is lost at each forecast | 17.4 to 17.9 s | 17.7 to 17.8 s | not run |
| 5% are silent, and 0.04% of the buses are killed for 2 s | 16.2 to 16.7 s | 16.3, 35.6 and 35.2 s | 16.2 to 16.4 s |
| the same with 1% killed | 16.2 to 16.4 s | 37.5 to 39.3 s | 16.4 to 16.9 s |

A range that really shrinks still costs such a tree those 35 s. So a device that it had lost stays out even if it answers the session's probe. In the second row, where a tenth return one second before each forecast, sessions leave out 285 to 290 devices in place of 150.

### Two tests that turned red

`slow_devices_get_their_setpoints` had passed by luck. A change of a device was extended as the lease was renewed, but a renewal kept the 3 s or so that it began with. At 600 ms a request that was often too little, and three cuts in a row
reported the device as out of reach. Renewals are now extended too, for as long as their reading lasts (`3c54136d`).

`a_session_without_a_solution_names_the_least_excess_and_spoils_no_other` has no range. Two more bytes in each vote made one of its sessions end as "not converged". Such votes now have their former bytes (`b6fc7088`), but that reason is as fragile as it was.

### The widths in `verify`

It took them from the record, so a needlessly wide range excused any cost. It now bounds each by the device's cap, curve and last setpoints. The record does not show what a controller has forgotten or measured.
So after a fault of its host, and until the device's next setpoint, only the rating and the sun bound it. That includes dark sites.

### On new seeds

With these mends, and before the other changes of that day, 1,400 new seeds had no finding: 550 with `--failover` (from 572000000 with curves and caps, and 572001000), 450 with `--sites --layout real` too (573000000, 573001000),
220 of those unbalanced (574000000, 574001000), and 180 with untimed devices (572100000, 572200000). The bugs struck about one seed in 1,750 with standbys, so that cannot show them gone.

The reference case at noon with 5% of its devices silent (`--seed 572001`) committed 5 of 5 sessions without a mark, and applied them after 30.5 to 34.0 s. Five commits cannot show a share of 99%.

## Ranges from physical facts

A forecast's row said both what a device may be told and what it can do. Unmarked commits loaded lines to between 131 and 165% that way, and the plant agreed with each, since it read the row likewise.

A range is the hull of 0, the preferred power or the clear sky, measurements, curves, and any setpoint that has not run out, with all that a cap makes of that. Only a cap that was lately read back narrows it.
The plant has its own physics, and every simulated run checks at each change of a left-out device that it is within its committed range.

| choice | taken | not taken |
| --- | --- | --- |
| a setpoint that ends within 50 s | in the range for the session | holding the vote until it has ended, which leaves a deep tree no time |
| a capped setpoint | always in the range | only under a known order. A standby can lack one, or know only of its lifting |
| its shape | the slanted step, and the reactive power once more | a box, which has all the sun without its absorption, and so takes room from just the limit that binds |
| the expected point | the likeliest | the end that the prices call for, which misses targets |
| a fallback curve | in the range beside a declared excess | 44% of the rating for every silent inverter |

Only the choices that were taken were built. The files in [bugs](bugs) have what each cost.

These are six sessions on 300 buses (`generate --depth 25 --start 11 --fallback-kw 1.5`), with `devices-lost-at-each-forecast.toml`. That is the worst case for held setpoints.

| seeds 8151 and 8152 | money | curtailed, in kWh | seconds outside the limits | devices served under a mark, of 1,113 |
| --- | --- | --- | --- | --- |
| 0.3.0 | 18.62, 17.39 | 78, 80 | 206, 219 | 0, 0 |
| physical ranges | 18.90, 17.65 | 80, 84 | 134, 172 | 362, 911 |

All sessions were applied in time. The new marks are mostly on voltages beside a held setpoint, which no commit used to cover. Whether each is needed was not checked. The two rows also differ in their plants.

### Still open

- **A tree without any commit** takes a device that has been silent since the start to hold nothing. That is wrong for one timer's length, if every disk was just lost too. Such a tree looks like a new fleet, whose first session would otherwise keep room for whole ratings.
- **The buses that wait for a silent device** are released for up to 50 s, while the commit counts on their setpoints. As buffers they would lose a whole period.
- **A battery runs empty while sessions fail.** Any power but 0 empties it in some time, and a failed session may change nothing. Ramping it down first would only bring the same unproved state sooner.

## Insisting on room

Room was [given up on a guess](bugs/room-was-given-up-on-a-guess.md), and [for want of time](bugs/a-late-forecast-dropped-all-room.md). Failing such sessions is no answer, since old setpoints then meet a new forecast.
So the candidates were judged by the plant's seconds outside its limits, beside their marks.

A row is 60 sessions: two unbalanced regions of 400 buses (`generate --region --trees 1`, from 11:30 and 12:30), each under its three scripts of outages. Each was run once.
The first rows have the real layout and seeds from 942000, on which the choice was made. The last two have slow links and seeds from 943000, which were run afterwards.

| rule | applied | exposed limits | s outside | s to decide, in all |
| --- | --- | --- | --- | --- |
| before | 60 | 364 | 264 | 99 |
| never assumed | 57 | 370 | 265 | 293 |
| and for 10 s a price of 30, up to twice the estimate of waste | 57 | 352 | 257 | 320 |
| and a limit that gives up keeps 90% of the room that it had reached | 57 | 635 | 260 | 346 |
| never assumed, and for 10 s a price of 100, whatever the waste | 57 | 1,088 | 271 | 418 |
| **the third row, but a very wide unbalanced range is assumed** | 60 | 346 | 257 | 123 |
| slow links: before | 60 | 352 | 171 | 395 |
| slow links: **as chosen** | 60 | 347 | 163 | 400 |

A failed session counts as 60 s. We expected harder pressing to expose fewer limits, and it exposed three times as many. The cause was not traced.
The gain on these regions is small. It is large on the small feeders of the tests, whose room can be made. The fourth row is the commit `Keep the room that a limit had reached`.

## True swings, and nothing assumed

The strict policy still [assumed wide unbalanced ranges](bugs/a-wide-unbalanced-range-was-assumed.md), and [room was credited by the linear circuit](bugs/room-was-credited-by-the-linear-circuit.md).

These are 800 random cases of 3 to 5 buses with one large silent device, half of them unbalanced. Each commit was held against a separate optimum whose worst corners are no worse.
About 93 have no solution under any rule. The constants were chosen on these cases.

| | assumed | not converged | over 1% too dear | the dearest but one | a limit broken that could be kept |
| --- | --- | --- | --- | --- | --- |
| before | 16 | 12 | 14 | 4.5% | 20 |
| tighter errors of a leg, and exact swings | 15 | 1 | 10 | 4.7% | 7 |
| and never assumed | 0 | 7 | | | |
| and currents at their real corners, less allowance, and several widths of region | 0 | 3 | 12 | 2.3% | 5 |
| and one bus's steps travel whole | 0 | 2 | 6 | 1.5% | 6 |

The dearest costs 15% throughout. The first two changes were built together, so their own gains were not measured.
On 800 further cases, which were not used for that, the same five columns went from 7, 9, 22, 5.8% and 18 to 0, 3, 8, 3.4% and 6. There the fourth is the dearest of all.

These are unbalanced regions in the real layout, each under its three scripts of outages, as in [the last section](#insisting-on-room). Each was run once.

| | applied | assumed | exposed limits | s outside | s to decide, in all |
| --- | --- | --- | --- | --- | --- |
| 400 buses, seeds from 942000: before | 120 of 120 | 7 | 358 | 278 | 202 |
| never assumed, with one width of region | 119 | 0 | 437 | 284 | 282 |
| and allowances follow the swing at the devices | 120 | 0 | 412 | 283 | 217 |
| 2,400 buses, seed 920000: before | 30 of 30 | 0 | 895 | 241 | |
| as the row above that | 30 | 0 | 914 | 332 | 109 |
| with twice that allowance | 30 | 0 | 814 | 323 | 99 |
| 2,000 buses with every link slow, seeds from 930000: before | 59 of 60 | 8 | 5,315 | 1,795 | 868 |
| as chosen | 59 | 0 | 5,823 | 1,716 | 799 |

Both slow runs failed the same session, for [an aged cap](bugs/an-inverter-with-an-aged-cap-failed-every-session.md), and that has since been mended.
Of the further seconds outside on 2,400 buses, 77 were one line 0.6% over its rating after a site was lost in a session without ranges. The allowance is now doubled for the first 0.05 pu, since doubling it throughout failed 5 of the small cases.

**What failed.** These were changes of one condition or constant, and were not committed.
- A limit that lacks only the proof's allowance could wait 10 s before it declares that. Of the small cases, 95 then had a mark in place of 120. But regions had up to twice as many exposed limits, and two tests on balanced feeders lost all their room, since a session that is unproved at 10 s stops insisting.
- Half the balanced allowance exposed 451 limits in place of 395, on 30 generated feeders.
