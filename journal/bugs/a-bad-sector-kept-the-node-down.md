# A bad sector in the store's log kept the node down

Found by the review of 0.2.0's storage.

S14.

**Seen.** Each start ended with `disk I/O error` and exit 3. The same fault in `state.db` was handled.

**Cause.** Every I/O error counted as a disk that refuses, whose store may be good and must not be set aside.

**Fix.** A read that fails is damage, so the store is set aside and the node catches up from its neighbours. `validate` says the same. Failed writes and locks are as before.

**Test.** `a_sector_that_cannot_be_read_is_damage_and_a_write_that_fails_is_not`.

**Cost.** A read error that would have passed now costs the store, as a lost disk does. Its files are kept.
