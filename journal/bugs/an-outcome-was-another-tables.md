# An outcome was another table's

Found by tests of the publisher on real processes.

**Seen.** A correction with the same `--issued-unix-s` failed, and `publish --outcome` exited with 0. So it did for a table that every host had refused.

**Cause.** A session was known by its millisecond alone.

**Fix.** A briefing tells of the newest session with that time, and gives its number and edition, which the publisher compares. They are in the answer, since 0.3.0 refuses unknown fields in a query.

**Cost.** None.

**Test.** `another_tables_commit_under_the_same_time_of_issue_is_no_success`.
