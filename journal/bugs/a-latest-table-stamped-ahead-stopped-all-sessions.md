# A latest table that was stamped ahead stopped all sessions

Found by tests of the tools on real processes.

**Seen.** `latest.csv` kept its writer's time, which was six minutes ahead. No table served, and `table_refused` was 0.

**Cause.** Each one was replaced before its time came.

**Fix.** It serves from when it got its name, if that is earlier. If the file system's own clock is ahead, that is logged, and sets `table_refused`.

**Cost.** None.

**Test.** `a_latest_table_that_is_stamped_ahead_serves_from_when_it_came_or_is_named`.

The first fix let such a table serve a second time once its stamp had come, over a newer post. It now keeps the time from which it has served.
