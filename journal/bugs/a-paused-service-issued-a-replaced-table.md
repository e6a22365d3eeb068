# A paused service issued a replaced table

Found by tests of the service on real processes.

**Seen.** A lone copy woke, issued the session of two periods ago, and then a second one.

**Cause.** It did not look at the clock or the tables again after it had waited for the hosts.

**Fix.** The hosts are asked first, and the table is chosen afterwards. A session belongs to the period in which it is issued. It is made anew if that period has ended, if it took over 75 s, or once if a newer table has come.

**Set aside.** Dropping every session whose period began after its preparation did. With a dark host and a period of 5 s, that would issue none.

**Cost.** None.

**Test.** `a_table_that_comes_while_the_service_waits_for_a_host_is_the_one_issued`.
