# A bound on import had no room for loads that jump

Found by judging a run on real processes by OpenDSS.

**How it showed.** OpenDSS imported 1,032 kW under a bound of 1,000.

**Cause.** The import left room for a load's change of law only at voltages and ratings.

**Attempt.** 867fe0b6 gave every bus the further current in `jump_i_pu`, and had each bound keep room for that. The room is for all loads at the end of the band at once, which took over a third of this bound.
It came off both bounds and not off a target, so an import of 0 to 600 kW became a contradiction, and every session failed on a feeder that stays near 1 pu. That is worse than the bug, so it was undone.

**Still open.** The room must follow from the voltages that a session proves, and not from the band.

**Test.** `physics::known_issue_a_bound_on_import_keeps_no_room_for_loads_that_jump`.
