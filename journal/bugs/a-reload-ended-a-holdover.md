# A reload ended a holdover

Found by fault tests on real processes. A host without a majority reloaded with another `rate_bit_s`, and its devices dropped their setpoints 32 s into the split.

**Cause.** Any change of the settings or the site stopped the bus's supervisor, and a new one starts only with the lease.

**Fix.** A supervisor that holds over stays, unless its devices have changed or its bus has a new neighbour. It keeps its timers and its count of renewals.
The host goes on announcing those timers meanwhile, and the holdover ends by the shorter of the old and the new `holdover_s`.

**Test.** `holdover::a_reload_of_other_settings_does_not_end_a_holdover`.
