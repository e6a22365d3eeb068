# Close sessions went unreported in a split

Found by fault tests on real processes. Hosts without a majority confirmed forecasts 45 s apart, and showed only the last as `in_doubt`.

**Cause.** A bus without a controller kept one session to report, and each forecast replaced that before it was due.

**Fix.** It keeps each until a newer one is due or has an outcome.

**Test.** `holdover::a_host_without_a_majority_shows_each_of_several_close_sessions_in_doubt`.
