# An uneven generator was cut

Found by tests of the importers on hand-made networks.

**How it showed.** An `asymmetric_sgen` of 750 kVA gave 500, 100 and 100 kW. The case had 250, 100 and 100, and no note.

**Cause.** Each phase got a third of the rating and of the limits. As for [reactive power](a-generators-own-reactive-power-was-dropped.md), the comparison could not show it. `sn_a_mva` and its like were not read.

**Fix.** Where equal shares would cut a phase, the phases share by their powers. Each also keeps its own rating.

**Cost.** None.

**Test.** `test_an_uneven_generator_keeps_the_power_of_each_phase_within_its_rating` and `test_a_random_network_keeps_its_voltages_in_every_session`.
