# A dark site's marks were counted nowhere

Found by fault tests on real processes, with a record of what clients got.

**Seen.** Its line was 47% over its rating, and exposed by the commit. `exposed_limits` was 0 in every status and metric.

**Cause.** Marks were read from `applied`, which a buffer lacks.

**Fix.** Every status, metric and note reads the bus's part in the commit. `LimitsExposed` waits five minutes, since a site lingers for eight.

**Cost.** None.

**Test.** `the_marks_of_a_bus_that_cannot_apply_its_commit_are_counted_and_named`.
