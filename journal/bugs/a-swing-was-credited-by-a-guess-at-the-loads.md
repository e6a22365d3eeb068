# A swing was credited by a guess at the loads

Found by holding small random cases with large silent devices against `verify`. It is the rest of [the credit for room](room-was-credited-by-the-linear-circuit.md).

**How it showed.** Commits cost up to 6% more than the optimum with their room, while 1% was counted as proved. Many had no mark at all.

**Cause.** There were three.
1. A bus corrected its linear swings by a formula in which every load holds its power, and moves as the bus does. A load of constant impedance damps a swing, and one nearer the source moves less.
2. The ranges of two unbalanced buses travelled as boxes.
3. Swings lag the iterate. When a device was lost in a session, the source voted on the swing at the former setpoints, and that vote stood.

**Fix.** The messages sweep the exact power flows at two corners of the ranges, and the formula is deleted. Up to ten steps travel whole, from any buses. In the first 5 s of a tree that is not slow, a bus votes only once its swings have stood still for two crossings.

These are cases of 3 to 5 buses, half of them unbalanced, with one or two silent devices. The changes were chosen on the first 4,000, and the wait on the others.

| | over 1% too dear | with a mark | "not converged" | unproved | s to decide, in all |
| --- | --- | --- | --- | --- | --- |
| before | 28 | 831 | 33 | 6 | 12,713 |
| exact corners and more steps, built together | 2 | 830 | 32 | 8 | 12,637 |
| and the wait, with [the mends for balanced ranges](a-wide-balanced-range-was-not-proved.md) | 1 | 852 | 30 | 9 | 13,977 |
| 4,000 others: before | 27 | 910 | 46 | 7 | 13,697 |
| after | 6 | 924 | 38 | 9 | 14,503 |

**Not all of those were the commit's fault.** Where a swing is so wide that `verify` finds no enclosure, or no optimum with the room, it credits none and reports 5 to 38%. That is so for the other three of the seven that are left.

**What failed.** These were single conditions, and were not committed.
- No vote after a step that had moved the bus far. It mended one case, and other commits by chance became too dear. The stale vote is another bus's.
- No commit whose lower bound is well above its cost. It caught none.

As first built, and as in the table, the wait went on for 10 s, and currents that travel as boxes were corrected too. A dark site on 3,000 unbalanced buses was then proved after 11.9 s in place of 9.2.
The shorter wait made that 10.8 s, and leaving those currents alone 8.4 s. Those are single runs, and each further step of a shortfall takes 1.5 s.

**Cost.** An iterate with ranges is about 24 bytes longer on a balanced feeder, and up to 200 on an unbalanced one. Buses that the ranges move now answer towards the source too.
Two regions of 400 buses in the real layout decided about 1.6 s later, and exposed 22 limits in place of 12 in 24 sessions. A tree of 2,000 buses that is 300 deep decided as before. Three more of the small cases fail as unproved, since they are no longer credited too much.

**Still open.** The swings are computed and not proved. Over ten steps travel as boxes. A rating whose room needs a greater current pays for a lesser one, and four commits beside a bound on a flow were up to 2.8% too dear. In the two that were traced, the credit was off by about 1 kW or less.

**Tests.** In `room`: `a_swing_that_the_loads_damp_is_credited_with_no_more`, `a_fall_of_voltage_is_credited_with_its_true_swing`, `nor_are_the_ranges_of_two_buses` and `a_swing_at_former_setpoints_is_not_credited`.
