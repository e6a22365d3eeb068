# An idle generator crashed the import

Found by imports of public circuits.

**How it showed.** A `Generator` with `kw=0` and no `kva` gave a `ZeroDivisionError`.

**Cause.** Its typical costs were divided by its rating, which OpenDSS makes up from its kW.

**Fix.** A device without a rating is left out with a note, and refused by name if a loadshape gives it power. A generator that has only kvar, or negative kW, is rated by that.

**Cost.** None.

**Test.** `test_a_generator_without_a_rating_is_left_out_unless_a_loadshape_runs_it` and `test_a_random_circuit_keeps_its_voltages_in_every_session`.
