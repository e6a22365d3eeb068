# A nameplate's power factor was ignored

Found by tests of the drivers on real processes.

**Seen.** An inverter was told 11.9 kvar at 5 kW, against a factor of 0.9.

**Cause.** Only the optional settings of model 121 were read.

**Fix.** Model 120's count where those are absent.

**Cost.** Such an inverter gives no reactive power at night.

**Test.** `a_nameplate_s_least_power_factor_counts_where_the_settings_have_none`.
