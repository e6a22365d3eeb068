# Ranges that were too wide, and steppers that could not be read

**One silent device, regulator or capacitor no longer fails its unbalanced tree.** A stepper is proved for all its positions. A bus whose ranges no tangent can follow bounds its currents by their powers alone.
The price is marks that are several times too wide near such a range. [The manual](../docs/develop/unbalanced.md#very-wide-ranges) says how it works.

All figures are single simulated runs in the real layout with `bursty` links. *From outside the repository:* the script that cuts a feeder out of a region, and the one that draws small weak feeders.

## Steppers

A capacitor that had never been read caused the only failed session of 120 in three regions, and 99% of the devices that they did not serve.

| option | |
| --- | --- |
| A capacitor as a range of reactive power | Its current follows the voltage, so it would need a leg and a wider range. Not built. |
| A regulator within the band of its own control | The case has no such band, and the control may be off. Not built. |
| **Both as disturbances of the linear network** | Chosen. No summary or message changes. |

A regulator's series voltage and the current that it adds at the parent share one generator, since they cancel for loads of constant power. A step that got no answer gives a range of that one step.

| case | decided after, s | marks in a session |
| --- | --- | --- |
| the feeder of bus 54077, cut from region 927102, whose site is dark from the first start | 3.9, where its tree had failed | 3 |
| 1,500 buses at noon, with a regulator of ±10% that has never answered (seed 5101) | 2.5, 2.6 | 167, 166 |
| the same in the evening (5102) | 2.1, 2.1 | 1,020, 1,022 |

Those marks are due: nobody knows the voltage behind such a regulator to better than 10%. The session is solved for the position in the case, and the stepper is moved there once it answers.

## Wide ranges

A leg's error is bounded for its whole region, and the region must hold that error times the impedance. The loop has a gain of about twice the spread, and more for boxes, so it closed only up to 0.15 to 0.25 pu.

The small feeders have 4 to 14 buses, inverters of 5 to 15 kW that can move their voltages by up to 0.5 pu, and one to three silent devices. Each row adds to the one before, on the same 120 or 160 draws, so these are development seeds.

| | "too wide", of 120 | of 160 |
| --- | --- | --- |
| before | 24 | 36 |
| floors at half the voltage are no conditions, errors grow only linearly, wide buses take advice, and a bus can ask itself to widen | 13 | |
| a failure is blamed on the region that it was found in | 10 | |
| flat summaries | 4 | 9 |
| a flat region does not depend on the spread alone, and there are six steps, of which the last makes all flat | | 3 |
| the discs of current widen too, and the timetable's widths are deleted | | 0 |

On 300 draws that were not used for any of this, 93 second sessions failed before and 5 fail now, none as too wide. Of the commits, 18 took over 12 s, and `verify` finds one too dear. Of the 160 development draws one fails again with the final constants, and `verify` finds one or two marks overstated.

- **The first guess was that saturated errors would do.** They keep the tangent's slope, whose error is the power times the radius. With several inverters behind one weak line that loop exceeds 1, and no radius helped: from 0 to 5 more spreads, 10 of 120 failed.
- Boxes of conditions about each wide leg, and errors in proportion to the input, were worked through and not built. The first seemed to reach only 0.3 pu, and the second needs three numbers in every summary.
- The timetable's eight widths gained nothing beside the advice (3 of 160 failed with them and without), so they are gone.
- Conditions at the expected point were merged for an offset of a tenth of the *widest* radius. They now use their own. Its gain was not measured alone.

The feeder of bus 116868 in region 811002, with its site cut off after a commit, had failed, and was decided after 4.7 s. Its single wire was marked at 229% over, and one voltage at 0.48 pu over. Both runs here were made before the last tuning.
`generate --buses 200 --depth 20 --unbalanced --curves --start 11.5 --seed 771` with a tenth of its devices silent had failed every session, and was decided after 8.2 and 1.7 s. There a silent curve's bus had declared first, which it now does only if its range holds a part of the curve.

An inverter that has never been read is first expected at its sun. With 45 kW behind 10 + 16j pu the session failed as infeasible, since no premium told against that guess. It is now also taken back where a session has no solution and the ranges are wide.

Four real nodes ran 420 buses with a regulator and two capacitors that never answered, and a host killed in session 2. Two others ran a flat spur. All sessions were committed, and `verify` passed.

**Promise 1 has a new sentence.** A constant power can collapse a voltage, and there is then no power flow to bound. A mark that reaches 0 says so, and all else is proved for whatever leaves those buses half of their voltage. About a quarter of the small feeders get such a mark. How many of those can really collapse was not counted.

`verify` had no enclosure for such a tree, so it credited no room anywhere, and judged no mark. It now shrinks the widest ranges until it has one, and leaves only their feeders' marks unjudged. With curves, that took the small feeders' false findings on the cost from 9 to 1.

## An inverter that has never been read

It may keep its installer's power factor. These are two sessions each of the feeders of buses 62100, 117248 and 54077, cut from regions 927101, 927103 and 927102.

| its reactive power | marks | s outside the limits |
| --- | --- | --- |
| none, as before | 17, 30, 5 | 12, 6, 13 |
| ±44% of the rating, for batteries too | 47, 54, 61 | 12, 5, **296** |
| absorbing, at a power factor down to 0.9 | 43, 48, 18 | 13, 8, 14 |

The whole curve left a line really 1.1% over its rating for a period, presumably since room that is too dear is given up whole. The last row's box lets a dead inverter absorb. On a feeder of three buses that cost 13% more, and `verify` found the commit 5% too dear. So neither is taken. The last is the commit `Allow for the power factor of an inverter that has never been read`, which is reverted. A range with a slant of its own would halve that corner.

## A window that is just out of reach

`verify` found lines exposed by 21 to 67% although other setpoints protect them. Both were windows that had been given up whole.
At bus 117248 the last 0.2 kW needed every device at its end, and a toll of about two typical prices, which counts as wasteful. At bus 62100 one step of a swinging iterate had such a toll, and one step can last longer than the patience.
A window now retreats by 4, 16 and 48% of the rating before it is dropped. `verify` passes on both feeders, whose sessions took no longer. It credits a part of a window too.

## Still open

- **Flat marks are far too wide,** because the floor at a half lets a current double and turn by 45 degrees. A flat bus with a proved floor and proved angles would be tighter.
- A bound on a flow declares its mark first, and allows nothing for a flat proof. Adding twice the swing at the greatest shortfall proved one session of two in the kept case, with a mark of 1,164 kW, and was taken out.
- Loads that grow with a high power of the voltage have no ceiling in a flat region. Of 64 random trees with ranges of up to 15 ratings, 11 had no proof, most of them with such loads.
- Balanced feeders have no flat summaries.
- The room of a rating without a window is still kept whole or not at all.
- The kept case `widest-range` fails even without its bound on export, since its iterate does not come to rest. That is not traced.
- **Marks were not tightened.** On three new trees of 2,400 buses (seeds 6301 to 6303; the first two with an area of sites dark), 160 were real, 105 slack and none missed. A mark said 9 and 14 tolerances too much in the two medians.
  A held setpoint's step is slanted, and the boxes on the wire lose that. A shear for each summary might keep it. How much is due to that and how much to the legs' errors was not measured.
- In the kept case `dear-losses` the commit is 1.5% too dear. It burns power to make room at a bound on export, so a small error in the credited swing probably costs that much. A credit that is proved needs an inner bound on the swing.

## A regression under best effort

A flat proof succeeds within 5 s, so best effort stopped assuming the widest ranges. But only a load that is assumed to be idle stays at 0 when its cap is lifted.
In seed 6400004665 of `sweep --mixed`, the load came back under a mark to 0, and the plant had no power flow for 132 s. Best effort now assumes a bus's devices as soon as its spread would make it flat.
That changed no total of `sweep --unbalanced --strained --caps --orders` for 150 seeds from 8200000. Under the other policies a lifting frees such a load at once, as it did when the session failed.

## What the tests notice

Each bug was planted alone, and only the tests nearest to it were run.

| planted | noticed |
| --- | --- |
| a silent capacitor draws nothing more; a flat leg ignores its floor; an unread stepper has no range | yes |
| a voltage that may collapse is not marked to 0 | only by the simulation, since the certificate's tests have marks that wide anyway |
| a vote's credit lacks its voltages, or its bound on a flow | yes, the second by a test that was added for it |
| a regulator's range moves no current at the parent (`Taps::drawing`) | **no** |
| the centre keeps the credit of votes that know other ranges (`assess`) | **no** |
