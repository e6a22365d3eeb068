# The import dropped more limits of OpenDSS

Found by a tester of the clients and connectors.

| seen | cause | fix |
| --- | --- | --- |
| A battery was told 259 kW and gave 0, which left a voltage 0.007 pu under its limit | Its `%CutOut` was not read. A range with a gap is not convex, so no case can hold it. | It is a mismatch. `%CutIn` alone stops nothing. |
| With `ratings=True`, about 42 A went through a series reactor with `normamps=10` | Only lines and transformers were rated. | It is rated if the file gives that property. The default of 4.6 A means nothing. |
| A plant with a `%Pmpp` of 1,800 kW was offered at 4,000 kW | A profile was cut only to the rating. | It is cut to the limit on export. |
| No note said that a device's `model`, `Vminpu` and `Vmaxpu` are overridden | A device under a setpoint is taken to have constant power, also in the comparison. | A note names those for which that matters inside the band. |

**Cost.** A circuit with such a battery needs `accept`.

**Tests.** `test_a_battery_that_cuts_out_at_low_power_must_be_accepted`, `test_a_series_reactor_has_the_rating_that_the_file_gives_it`, `test_a_profile_does_not_lift_a_limit_on_export`, `test_a_device_whose_power_depends_on_its_voltage_is_noted`.
