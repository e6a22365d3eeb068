# A host without a history had its plants capped for good

Found by checking a record of real processes under faults.

**How it showed.** With `--history`, a plant with 35 kW of sun was held at 1.4 kW in every session.

**Cause.** A host that keeps no history counted as one whose readings had been missed.

**Fix.** It does not, so its plants keep a clear sky.

**Tests.** `access::a_missing_history_changes_only_solar_plants_and_only_if_their_host_keeps_one`.
