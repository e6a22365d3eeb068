# A bound on import had no room for loads that jump

Found by judging a run on real processes by OpenDSS.

**How it showed.** OpenDSS imported 1,032 kW under a bound of 1,000.

**Cause.** The import left room for a load's change of law only at voltages and ratings.

**Fix.** It gives every bus the further current in `jump_i_pu`, and a bound keeps room for that. The column was there for rated lines, so bundles keep their format. A target has no side on which to keep room.

**Cost.** The room is for all loads at the end of the band at once, and above their peaks. With a band that ends 0.05 pu beyond their `Vmaxpu`, that took over a third of this bound. Loads whose law holds throughout the band take none.

**Tests.** `physics::a_bound_on_import_keeps_room_for_loads_that_jump` and `test_the_source_knows_what_loads_that_change_their_law_can_add_to_its_flow`.
