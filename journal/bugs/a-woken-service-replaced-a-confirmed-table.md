# A woken service replaced a confirmed table

Found by fault tests on real processes, with a record of what clients got.

**Seen.** A forecaster gave up on a paused copy, and got 200 for a newer table from the other. The first woke, and its table served. A line was 47% over its rating.

**Cause.** A post was dated when it was handled.

**Fix.** The service watches its own stalls, and so knows the earliest at which a request can have come. A post gets 409 if another good table has come since. That is measured by the file system's clock, which both copies share.

**Set aside.** Requiring `from` breaks clients, and does not help if both posts have the same. Dropping a post whose client has hung up fails behind a proxy. Neither was built.

**Cost.** Of two different posts that overlap by over 0.1 s, one must be repeated.

**Test.** `a_post_that_has_waited_for_a_paused_copy_replaces_no_confirmed_table`, `a_post_that_has_waited_replaces_no_table_that_came_meanwhile`.
