# The live view missed sessions that were replaced

Found by using the pages in a browser.

**How it showed.** With a forecast every 5 s, it showed "running, 100%" through 20 sessions that never committed.

**Cause.** It judged only a session that ended while it was the newest.

**Fix.** One that is replaced while it runs is a failure, and counts as unserved. That is a problem until a later one is applied.

**Cost.** None.

**Test.** `test_a_session_that_is_replaced_before_it_commits_is_a_failure`.
