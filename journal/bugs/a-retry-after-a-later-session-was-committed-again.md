# A retry after a later session was committed again

Found by a tester of the agreement and failover, on real nodes.

Sessions 2 and 3 were committed within a minute. Session 2 was then published again with a new time of issue. It got 200 in place of 409, and the whole tree went back to its rows.

**Cause.** A bus looked for a namesake only in its current session and its newest commit.

**Fix.** It looks among all the forecasts that it remembers. A number that had skipped just one is still free again once that session or a later one is committed.

**Cost.** A client that numbers anew gets 409 for each number that it has used in the last minute.

**Left.** A host saves only the newest forecast. So a standby, or a bus that has restarted in that minute, still takes the retry. The other buses do not follow it, and only if all have restarted is it committed.

**Test.** `a_number_with_a_fresh_time_is_refused_also_after_a_later_session` in the controller.
