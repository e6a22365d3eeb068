# A missing history rewrote the ranges of batteries and loads

Found by checking a record of real processes under faults.

**How it showed.** With `--history` and one standby down, a load that must draw 15 to 25 kW was told 0.8 kW, unmarked.

**Cause.** Every device of the table was planned as a plant, and all those of a silent host were capped near the sun that was known.

**Fix.** Only solar plants are planned.

**Tests.** `access::a_missing_history_changes_only_solar_plants_and_only_if_their_host_keeps_one`.
