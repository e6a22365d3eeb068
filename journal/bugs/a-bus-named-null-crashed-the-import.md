# A bus named `null` crashed the import

Found by imports of converted circuits.

**How it showed.** An OpenDSS bus named `null`, `nan` or `n/a` gave a `KeyError`.

**Cause.** The import reads the case that it has written, and pandas took those names for missing values.

**Fix.** [Names are text](reading-and-writing-a-case-changed-its-names.md).

**Cost.** None.

**Test.** `test_elements_of_any_name_are_scaled_and_get_their_setpoints` and `test_a_random_circuit_keeps_its_voltages_in_every_session`.
