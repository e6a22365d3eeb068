# A bound on import had no room for loads that jump

Found by a comparison with OpenDSS, on real processes.

**Seen.** Under a limit of 1,000 kW, OpenDSS imported 3% more. A battery had lifted the loads above their `Vmaxpu`.

**Cause.** The import leaves room for such changes of law in the limits of voltage and current. A bound on a flow comes only with a forecast.

**Fix.** The import gives `jump_i_pu` to every bus, and not only to rated ones. A bus narrows its bounds on import and export by that current, on all its phases, at the top of its band. So do the central solver and `verify`. No format changes.

**Still open.** Loads far above their peaks get more room only if a voltage or a rating needs a jump factor. A target has no room.

**Cost.** The room is for the worst voltage, both ways: about 12% of the loads behind the bound, with a band of 0.9 to 1.1 and OpenDSS's defaults. In the case above, OpenDSS now imports 735 kW. The default band needs none. Widening `Vminpu` and `Vmaxpu` takes it back.

**Test.** `a_bound_on_import_keeps_room_for_loads_that_jump` and `test_every_bus_is_told_what_such_loads_can_add_to_its_flow`.
