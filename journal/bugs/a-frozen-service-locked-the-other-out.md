# A frozen service locked the other out

Found by a reading of the manual for admitted faults.

**Seen.** A copy that froze as it wrote `service.db` stopped all sessions until it woke.

**Cause.** SQLite's locks have no lease.

**Fix.** After 4 s of a lock, a copy takes the file and its journal as a crash would have left them, recovers those under a new name, and makes `service.db` a link to that. A copy sends a session only if the file that it wrote is still the one. 0.3.0 follows the link.

**Set aside.** A ledger of linked files needs no lock, but a copy of 0.3.0 beside it would issue every session a second time. A new file under the old name would share its journal's name with the frozen copy. Neither was built.

**Cost.** None.

**Test.** `a_copy_that_is_frozen_while_it_writes_holds_up_no_other_and_its_write_is_undone`.
