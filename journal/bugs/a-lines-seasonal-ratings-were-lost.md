# A line's seasonal ratings were lost

**Found.** By importing circuits as a planner would. A line with `ratings=[100 120]` and no `normamps` got no limit, and was counted among those with OpenDSS's default.

**Cause.** The import read only `normamps`, which `ratings` leaves at 400 A.

**Fix.** Such a line gets the least of its ratings, since a case has no seasons. A stated `normamps` comes first, as in OpenDSS without `SeasonRating`.

**Test.** `test_a_line_has_the_rating_that_the_file_states`.
