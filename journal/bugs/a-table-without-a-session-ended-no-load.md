# A table without a session ended no load

**Found.** By testing on real processes. A table ended a load with a row of 0, and the next one in the same period left that row out. Both got 200. The second was refused when it was due, and an inverter stayed at 7 kW where it allowed 1.

**Cause.** A post was judged by the table before it, and a session by the sessions before it. Those differ whenever two tables fall into one period.

**Fix.** Both now go through one function. For each load that a table lacks, it looks back through the tables since the last session's for the nearest one that names that place.

**Dropped.** Reading all earlier tables in order is quadratic for a forecaster that posts a day ahead. Refusing a post that adds a load which a later table lacks would stop a forecaster that replaces its tables in order, so that post gets a warning.

**A regression, found by trying to break the fix.** A `latest.csv` that was good only thanks to the kept copy of its predecessor replaced that copy, and every session was refused from then on. A copy is now kept only of a table that is good by itself, and the question is asked again after each session.

**Cost.** None for a table that lacks no load. The ledger's newest session has one more optional field.

**Test.** `service::a_load_that_is_ended_by_a_table_without_a_session_stays_ended`.
