# A retry after a later session was committed again

Found by a tester of the agreement and failover, on real nodes.

Sessions 2 and 3 were committed within a minute. Session 2 was then published again with a new time of issue. It got 200 in place of 409, and the whole tree went back to its rows.

**Cause.** A bus looked for a namesake only in its current session and its newest commit.

**Fix.** It looks among all the forecasts that it remembers. A number that had skipped just one is still free again once that session or a later one is committed.

**Cost.** A client that numbers anew gets 409 for each number that it has used in the last minute.

**Standbys and restarts.** A host saved only the newest forecast, so a standby, or a bus that had restarted in that minute, still took the retry. It now saves the eight sessions before that one too, which changes the saved record.
It does not know which were committed, so there a number that had skipped just one is free as soon as a later session has come.

**Tests,** in the controller: `a_number_with_a_fresh_time_is_refused_also_after_a_later_session`, `a_number_with_a_fresh_time_is_refused_after_a_later_session_also_by_buses_that_have_restarted` and `a_standby_refuses_a_number_of_the_last_minute_unless_that_had_skipped_one`.
