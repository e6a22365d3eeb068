# A client's least power factor was ignored

Found by tests of the drivers on real processes.

**Seen.** An inverter with a least factor of 0.95 was told 0.79. Rates in VA and a barred mode of charge were passed over too.

**Cause.** They were not read.

**Fix.** Both drivers share the code for these limits. The new ratings follow the old ones in the memo, where release 0.3.0 passes over them.

**Cost.** A client that sent its ratings to an older release must send them again before these count.

**Test.** `power_factors_rates_in_va_and_barred_directions_count_also_after_a_restart`.
