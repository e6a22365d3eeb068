# A few orders filled a standby's memory

Found by a mock of a faulty host among real processes.

**How it showed.** Twenty orders took 785 MB, and again at each start.

**Cause.** Each spared one kind a million times, and only each copy was bounded.

**Fix.** Kinds are read as a set, lists are cut to the shard, and the entries of a book are bounded.

**Cost.** None.

**Test.** `a_record_yields_no_cap_that_is_a_setpoint_and_no_long_list_of_kinds`, and `another_host_cannot_make_a_book_grow_without_bound`.
