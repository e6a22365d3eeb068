# A load with a space in its name was not scaled

Found by tests of the importers on hand-made networks.

**How it showed.** With `load_scale=0.4` a case had 2,120 kW of load for 920. Its verified commit gave 1.067 pu in OpenDSS. Random circuits then showed that a capacitor with such a name crashed the import.

**Cause.** Names went into the engine's commands bare. It cuts a word at a space, a comma or `=`, and reports no error.

**Fix.** `quoted` puts every name of an element or a bus between marks that the name lacks, in the import and in `OpenDssPlant`.

**Cost.** None.

**Test.** `test_elements_of_any_name_are_scaled_and_get_their_setpoints` and `test_a_random_circuit_keeps_its_voltages_in_every_session`.
