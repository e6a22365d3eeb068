# What a generator draws was imported as 0

Found by tests of the importers on hand-made networks.

**How it showed.** A generator's loadshape was -1. The case had 1.027 pu for 1.013.

**Cause.** Its power was cut off at 0. As for [reactive power](a-generators-own-reactive-power-was-dropped.md), the comparison could not show it.

**Fix.** A negative power is kept, as a range of one point.

**Cost.** None.

**Test.** `test_a_battery_prefers_what_it_does_and_a_generator_may_draw` and `test_a_random_circuit_keeps_its_voltages_in_every_session`.
