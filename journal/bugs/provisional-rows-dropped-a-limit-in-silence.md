# Provisional rows dropped a limit in silence

Found by fault tests on real processes, with a record of what clients got.

**Seen.** One host got its forecast 5 s late. The commit lacked a new bound of 20 kW, the tree exported 50, and `publish --outcome` exited with 0.

**Cause.** An outcome had no word for provisional rows. And the service let rows stand in whose table it knew to be replaced.

**Fix.** The outcome counts such buses, and is no success if a bound or target of the table does not show in the commit. The service skips the number of provisional rows whose table has been replaced, so those never stand in. With `publish` the numbers are the user's, so [the commit itself](a-provisional-forecast-is-not-the-real-one.md) can still rest on other rows.

**Set aside.** A second session from the service was not built, since a period has only one.

**Cost.** Under the service, a lost forecast fails its session if the table was replaced in the last period.

**Test.** `a_commit_on_provisional_rows_is_named_and_is_no_success_without_the_tables_limit`, `provisional_rows_cannot_stand_in_for_a_table_that_has_replaced_theirs`.
