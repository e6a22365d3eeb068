# A silent inverter's room was given away while it used that

Found by fault tests on real processes.

**How it showed.** An inverter fell silent a second before a forecast. Another took its room at once, and their line was 65% over its rating for 25 s, unmarked.

**Cause.** A held setpoint entered the range only if it could outlast the neighbours' wait of 50 s. But only the neighbours wait.

**Fix.** The supervisor tells of a held setpoint until the device has lapsed, and the 50 s decide only about buffers. The setpoint stays in the range while the session is open, since a range that shrinks is news that must cross the tree.

**What failed.** At first it stayed until the next forecast. A tree 300 deep then began with the room of setpoints that had long ended, and 5 of 6 runs with restarts took over 35 s in place of under 19.

**Cost.** The room is kept for a period, although the setpoint ends within a minute. Holding the vote until then would cost nothing, but a deep tree would miss its deadline, so that was not built.

**Tests.** `physics::a_silent_inverter_keeps_the_room_of_the_setpoint_that_it_still_holds`. Every simulated run also holds each left-out device to its range.
