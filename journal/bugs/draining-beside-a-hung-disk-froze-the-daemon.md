# Draining beside a hung disk froze the daemon

Found by fault tests on real processes. A host with a hung disk still granted leases. After `drain` it answered nothing.

**Cause.** The event loop created and synced the file `drained` itself. It also read the broker's refused forecasts at each reload.

**Fix.** The drain takes effect in memory, and a thread of its own writes the file, again and again if need be. The answer waits 3 s for that, and otherwise says that a restart may undo the drain.
The mark stays a file, since an earlier release would miss one in the store.

**Test.** `store::mark::a_mark_holds_at_once_and_counts_as_saved_only_when_the_disk_has_it`.
