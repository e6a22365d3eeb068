# An unreadable archive was passed over

Found by tests of the history on real processes.

**Seen.** A user outside the service's group got 0 rows, with exit code 0.

**Cause.** Any error counted as there being no archive.

**Fix.** It is named as missing. A `--memory` that is not there is refused.

**Cost.** None.

**Test.** `without_any_one_source_the_answer_is_the_same_or_names_the_gap`.
