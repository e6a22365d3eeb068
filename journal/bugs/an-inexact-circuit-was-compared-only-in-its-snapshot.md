# An inexact circuit was compared only in its snapshot

Found by a tester of the clients and connectors.

**How it showed.** A four-wire feeder with a neutral earthed at every pole was imported as within 0.00087 pu of OpenDSS. Under its own loadshapes it was 0.01 pu off, and a commit 0.0042 pu over the limit.

**Cause.** The error grows with the current in the neutral. The comparison used the snapshot's light and even loads, and moved all the devices together.

**Fix.** Such a circuit is also compared under the loads of the sessions in which a connection has most or stands out most, and with each connection's devices alone, with and without reactive power. These are samples, and no bound.

At first that applied a file's load growth twice, and so refused exact circuits, as the tester of the fix found.

**Cost.** More such circuits raise `ImportMismatch`, some for a state that no commit would reach. Their import runs OpenDSS once more.

**Test.** `test_such_a_neutral_is_refused_although_only_a_later_session_or_one_phases_plants_load_it`.

## Totals hid a session

Found by the tester of that fix. Three streets each had their cars on another phase, so the totals were balanced, and another session was heavier. The import passed, although that session was 0.008 pu off.

**Fix.** Up to 288 more sessions are compared, spread evenly over the run: all of a day for up to 139 buses, and fewer for more.

**Cost.** Comparing a day of 133 buses took 18 s on a busy machine. An exact circuit costs nothing.

**What is left.** Comparing every session was tried: a day of 908 buses had not ended after a minute, and a run can have a year's. The sessions are also compared only with idle devices, since their setpoints are not known yet.

**Test.** `test_such_a_neutral_is_refused_although_the_totals_hide_the_session_that_loads_it`, which was expected to fail for a longer run until [probes replaced the samples](../inputs.md#inexact-circuits).
