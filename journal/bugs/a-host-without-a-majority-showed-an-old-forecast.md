# A host without a majority showed an old forecast

Found by checking a record of real processes against the promises. A host confirmed a forecast, and its buses went on showing the one before.

**Cause.** [Showing each session in doubt](close-sessions-went-unreported-in-a-split.md) kept the older session's status up, and that status took its `forecast` from its session. It showed no provisional one either.

**Fix.** Both come from the forecasts that the host holds.

**Test.** `holdover::a_host_without_a_majority_shows_each_of_several_close_sessions_in_doubt`.
