# A discharging battery was imported as idle

Found by tests of the importers on hand-made networks.

**How it showed.** A battery gave 1 MW in OpenDSS. The case had 1.056 pu for 1.069.

**Cause.** Every `Storage` preferred 0, and its loadshape was not followed. As for [reactive power](a-generators-own-reactive-power-was-dropped.md), the comparison could not show it.

**Fix.** It prefers what it injects in OpenDSS, in each session, unless a `StorageController` orders that.

**Cost.** An idle battery prefers to draw its `%IdlingkW`.

**Test.** `test_a_battery_prefers_what_it_does_and_a_generator_may_draw` and `test_a_random_circuit_keeps_its_voltages_in_every_session`.
