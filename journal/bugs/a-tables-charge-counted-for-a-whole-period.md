# A table's charge counted for a whole period

Found by tests of the service on real processes.

**Seen.** With a period of 15 minutes, a battery was told 9.6 kW on a `soc` that was 13 minutes old.

**Cause.** Its lifetime grew with the period.

**Fix.** It is five minutes, as the manual says.

**Cost.** None.

**Test.** `a_tables_charge_counts_for_five_minutes_whatever_the_period`.
