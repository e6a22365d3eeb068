# A retry after a later session was committed again

Found by a tester of the agreement and failover, on real nodes.

Sessions 2 and 3 were committed within a minute. Session 2 was then published again with a new time of issue. It got 200 in place of 409, and the whole tree went back to its rows.

**Cause.** A bus looked for a namesake only in its current session and its newest commit.

**Fix.** It looks among all the forecasts that it remembers. A number that had skipped just one is still free again once that session, or a later one with a lower number, is committed.

**Cost.** A client that numbers anew gets 409 for each number that it has used in the last minute.

**Standbys and restarts.** A host saved only the newest forecast, so a standby, or a bus that had restarted in that minute, still took the retry. It now saves the sessions before that one too, which changes the saved record.
It does not know which were committed, so there a number that had skipped just one is free as soon as a lower one has come.

**What failed.** A tester of the core's fixes found two faults in the first fix. A restarted bus that took the retry was not followed, and reported `failed` under a number that every bus had applied.
With its disk it now refuses the retry.
And any later commit freed a number that had skipped one, so after sessions 1, 3 and 4 a retry of 3 was committed.

**A refusal that was committed.** Found by the tester of that fix. After sessions 1 and 3, every host with a standby answered 409 to 3 with a new time, and the tree committed it.
The running buses freed the number, since it had skipped one, but `Forecasts::check` did not for the newest. Now it does.
The cost is that a standby, which does not know what was committed, also keeps such a retry when the running buses refuse it.
The test is `a_standby_takes_the_newest_number_again_if_that_had_skipped_one`.

**A session on a provisional forecast.** Found by the same tester. A host that had missed the real forecast of 2 applied 2 and 3, restarted, took a retry of 2 and reported it as `failed`. So did one after more than eight later sessions.
It had saved only the sessions of real forecasts, and only eight. Now it also saves each session that it has released, and keeps a minute's worth, up to 128. That costs one more write for a session without a real forecast.
The tests are `a_restarted_bus_refuses_the_number_of_a_session_that_it_ran_on_its_provisional_forecast` and `a_standby_remembers_every_number_of_the_last_minute_and_few_others`.

**Left.** A bus that has lost its disk in that minute still takes the retry, and reports it as `failed`, since its neighbours tell only of the newest commit.
Having a bus that had just booted doubt every number below that of a commit of the last minute mended this. But it cannot tell a retry from the correction of a mistyped number, and 8 of 1,000 seeds of the sweep then failed, so it was undone.
The test is `known_issue_a_bus_with_an_empty_disk_disowns_the_commit_before_the_newest`.

**Tests,** in the controller: `a_number_with_a_fresh_time_is_refused_also_after_a_later_session`, `a_number_that_has_skipped_one_is_not_free_once_the_client_has_counted_on`, `a_number_with_a_fresh_time_is_refused_after_a_later_session_also_by_buses_that_have_restarted` and `a_standby_refuses_a_number_of_the_last_minute_unless_that_had_skipped_one`.
