# A logged forecast was answered a minute late

Found by the sweep: seeds 101015548 and 101046715 with `--failover`, and 101068735.

A restarted bus logged a forecast, and reported it as `in_doubt` only up to 42 s after the deadline.

**Cause.** The bus logged the forecast while it still knew too little, and so owed an answer at the deadline. It then learnt that its whole tree had restarted since the issue.
That began a wait for earlier boots to come to light, which takes a minute without a majority of clocks, and which took the deadline's place.

**Fix.** If the forecast is on record already, that wait ends at the deadline.

**Cost.** None was found. Without the news of the restart, the bus would have reported the same at the deadline.

**Test.** `kept::a_forecast_on_record_is_answered_in_time_although_the_whole_tree_turns_out_to_have_restarted`.
