# Room was credited by the linear circuit

Found by sweeps, and by holding small random cases against a separate optimum that is safe at every corner of the ranges.

**How it showed.** Commits cost up to 4.5% too much with the cost counted as proved. Others lacked room that could be made: a rating was passed by 1.3% under a mark.

**Cause.** The solver kept the room of the linear circuit, and the lower bound was credited with it. A voltage truly rises by less and falls by more, a current follows its voltage, and the losses take a part of an export. On an unbalanced feeder the boxes add to that.

**Fix.** Each bus estimates its exact swings. The few numbers for that follow those for the held setpoints, in a unit so small that a host of 0.3.0 takes them for no change. Where one unbalanced bus has all the ranges, its steps travel whole.

**The check was wrong too.** For five of these cases `verify` found no optimum with room, and so reported up to 62%. A commit within the tolerance of one limit left it an empty band of voltages, and a bound on a flow had no slack. Both now credit a little less room, and so does a second or third try if the room pins several limits at once. Starting the central solver from the commit did not help, and was undone.

**Cost.** Iterates with ranges are up to 130 bytes longer.

**What was left** is in [the exact corners](a-swing-was-credited-by-a-guess-at-the-loads.md), which replaced that estimate.

**Tests.** In `room`: `a_voltage_is_credited_with_its_true_swing_although_the_linear_one_is_more`, `a_bound_on_export_is_not_credited_with_what_the_lines_would_lose`, `a_rating_keeps_room_for_the_voltage_that_a_range_lowers` and `one_unbalanced_range_is_not_credited_as_a_box`. The check has `an_optimum_is_found_where_the_room_leaves_no_interior`.

**A test that expected too much room.** `the_room_that_a_silent_inverter_may_take_is_not_told_as_free` expected 50 kW of room to import. Its inverter may still hold 1,400 kvar from before the start, as the code before also proved, and those lose 7.6 kW in the line. Half the rating gave 48 kW, and a fixed power factor or a later session 50.
The linear swing left that out. The test now expects 42 kW.
