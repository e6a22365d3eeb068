# A paused holder finds its mark again

Found by a tester of the fixes to the holdover. It is open.

**Seen.** A home was paused with its clocks while it held the lease. Its shard was started five times elsewhere, with no commit, and it woke cut off. It renewed the setpoint, the holder lost that device, and the next commit was applied beside it. That breaks promise 2.

**Cause.** A mark is the length of the revert timer, and there are five by default. After five starts the device has the home's mark and values again, and the home's clocks show no gap.

**Why it is not mended.** The home reads just what it would after no pause at all, when it is right to renew. More marks only raise the count, and shorten the timer.
A successor could trust no mark once five holders have passed since it last heard some candidate, but that needs a count of holders which outlasts lost disks. That was not built.

**Test.** `known_issue_a_paused_holder_takes_its_mark_for_unbroken_once_the_marks_have_come_round`.
