# A bad sector in the store's log kept the node down

Found by the review of 0.2.0's storage.

S14.

**Seen.** Each start ended with `disk I/O error` and exit 3. The same fault in `state.db` was handled.

**Cause.** Every I/O error counted as a disk that refuses, whose store may be good and must not be set aside.

**Fix.** A read that fails is damage, so the store is set aside and the node catches up from its neighbours. `validate` says the same. Failed writes and locks are as before.

**Test.** `a_sector_that_cannot_be_read_is_damage_and_a_write_that_fails_is_not`.

**Cost.** A read error that would have passed now costs the store, as a lost disk does. Its files are kept.

## A file that ends too soon

Found by the outside audit, in `gale 8461710 mtcpa 3 400`, which cuts both files of a store at random lengths. Its record is lost, so this is the likely cause of that exit, and not a traced one.

**Cause.** SQLite usually reads past the end of a file as zeros, and then finds the store corrupt. But it can also pass on `SQLITE_IOERR_SHORT_READ`, which still counted as a disk that refuses.
A test that cuts, tears and mixes the two files had `disk I/O error` in 61 of its seeds 0 to 9,999, and no other failure.

**Fix.** That code is damage too. The kernel has answered such a read without an error, so no good store is thrown away for it. The first 1,000 seeds had 8 failures, and now have none.

**Test.** `store::torn::a_node_starts_on_any_torn_store_and_keeps_what_it_then_saves`. An exclusive lock needs no `-shm` file, so there is none to tear.
