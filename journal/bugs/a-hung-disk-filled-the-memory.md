# A hung disk made the memory grow without bound

Found by the review of 0.2.0's storage.

S11.

**Seen.** With a sync that never returned, a host grew from 14 to 110 MB in 300 sessions.

**Cause.** The batches for the store's thread queued without a bound, and were merged only by the thread that hung.

**Fix.** There is no queue. The event loop merges each batch into the one that waits, where a slot has only its newest record.

**Test.** `a_disk_that_hangs_leaves_only_the_newest_record_of_each_slot_waiting`.
