# A clock far ahead wiped the archive

Found by tests of the history on real processes.

**Seen.** The service was two years ahead for 10 s, and the archive was empty.

**Cause.** Hours, and posted tables, were deleted by one clock.

**Fix.** An hour also needs `--keep-days` of newer hours with rows before it goes, and a leap makes none of those. A post is deleted by the time of a session that a host has taken.

**Set aside.** Asking for the hosts' agreement fails if all share one time server. A bound on each round only slows the loss. Neither was built.

**Cost.** After a time without any rows, hours are kept that much longer.

**Test.** `old_hours_go_as_new_ones_come_and_not_as_a_clock_leaps`, `a_clock_that_was_ahead_neither_deletes_a_post_nor_brings_a_replaced_one_back`.
