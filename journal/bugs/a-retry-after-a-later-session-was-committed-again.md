# A retry after a later session was committed again

Found by a tester of the agreement and failover, on real nodes.

Sessions 2 and 3 were committed within a minute. Session 2 was then published again with a new time of issue. It got 200 in place of 409, and the whole tree went back to its rows.

**Cause.** A bus looked for a namesake only in its current session and its newest commit.

**Fix.** It looks among all the forecasts that it remembers. A number that had skipped just one is still free again once that session, or a later one with a lower number, is committed.

**Cost.** A client that numbers anew gets 409 for each number that it has used in the last minute.

**Standbys and restarts.** A host saved only the newest forecast, so a standby, or a bus that had restarted in that minute, still took the retry. It now saves the eight sessions before that one too, which changes the saved record.
It does not know which were committed, so there a number that had skipped just one is free as soon as a lower one has come.

**What failed.** A tester of the core's fixes found two faults in the first fix. A restarted bus that took the retry was not followed, and reported `failed` under a number that every bus had applied.
With its disk it now refuses the retry.
And any later commit freed a number that had skipped one, so after sessions 1, 3 and 4 a retry of 3 was committed.

**Left.** A bus that has lost its disk in that minute still takes the retry, and reports it as `failed`, since its neighbours tell only of the newest commit.
Having a bus that had just booted doubt every number below that of a commit of the last minute mended this. But it cannot tell a retry from the correction of a mistyped number, and 8 of 1,000 seeds of the sweep then failed, so it was undone.
The test is `known_issue_a_bus_with_an_empty_disk_disowns_the_commit_before_the_newest`.

**Tests,** in the controller: `a_number_with_a_fresh_time_is_refused_also_after_a_later_session`, `a_number_that_has_skipped_one_is_not_free_once_the_client_has_counted_on`, `a_number_with_a_fresh_time_is_refused_after_a_later_session_also_by_buses_that_have_restarted` and `a_standby_refuses_a_number_of_the_last_minute_unless_that_had_skipped_one`.
