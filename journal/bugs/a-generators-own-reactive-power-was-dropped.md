# A generator's own reactive power was dropped

Found by tests of the importers on hand-made networks.

**How it showed.** A generator ran at a power factor of 0.95. The case had 1.048 pu for 1.056. Its safe cap gave 1.056 pu, and its hosted power 1.060, against a limit of 1.05.

**Cause.** The import compared the two power flows with each device set to the original's power, and then wrote another power into the case. A case had no place for a device's own reactive power, nor for a real power outside its range.

**Fix.** A device's row may have `q_kvar` and `own_share`, which both importers fill in for every session. The power flow without control uses them, `hosting` grows them with the plant, and `fallbacks` proves anything from no reactive power to the device's own. The finished case is then compared with the original, without setpoints, in up to 24 sessions.

**Other ways.** These were not built. Refusing the import would refuse every OpenDSS generator without a `pf`, whose default is 0.88. `q_per_p` would take the device's reactive power away from the sessions.

**Cost.** Up to 24 more power flows in each tool. Caps allow for all of a plant's reactive power even where a fixed power factor would lower it with the cap. Release 0.3.0 opens such a case, and warns of `own_share`.

**Test.** `test_a_random_network_keeps_its_voltages_in_every_session`, `test_a_random_circuit_keeps_its_voltages_in_every_session`, `test_a_safe_cap_holds_with_a_plants_own_power_factor_and_without` and `a_plants_own_reactive_power_counts_and_survives_writing`.
