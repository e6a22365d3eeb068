# A lost disk excused every later lapse

**Found.** By reading the narrowed excuses of `verify` against the former ones. For a device that keeps its cap by itself, one lost disk excused any lapse for the rest of the run.

**Cause.** The new condition replaced the old one, that a fault bears on that very second, where it should have been added to it.

**Fix.** Both must hold. The same reading showed that a device which was handed back and left out excused its whole bus's lateness, and that an order yet to be given counted as a second one. A node also let a device that was last measured beyond its cap pass as `unmeasured` after half an hour without readings.

**Test.** `orders::a_fault_excuses_only_the_lapses_that_it_can_have_caused`, and `a_cap_waits_for_a_measurement_of_a_device_that_has_a_meter`.
