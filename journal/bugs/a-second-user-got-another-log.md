# A second user got another log

Found by following the manual on real processes.

**How it showed.** A second user's lifting went to a private folder, and the first user's `order status` later put the cap back.

**Cause.** The log's folder was chosen by whether `memory.db` could be written.

**Fix.** A log beside the roster is always used. A user who may not add to it is warned, and reads both.

**Cost.** None.

**Test.** `the_shared_log_is_used_although_the_memory_beside_it_cannot_be`.
