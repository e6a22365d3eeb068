# A mark that was never written was taken for one's own

Found by a tester of the core's promises. A bug of the [fix for a moment of contact](a-moment-of-contact-ended-a-holdover.md).

**Seen.** A home regained its lease for a moment in a split, and was cut off again as it marked a device, so that the write was lost. A standby took over, chose the same mark, and then lost that device.
The home kept session 1 up beside neighbours that applied session 2, and all showed `applied`. That breaks promise 2, with no pause.

**Cause.** A supervisor took a mark for its own from the moment that it asked for the write. Its holdover was still unbroken from before the contact, so the standby's mark continued it.

**Fix.** A holdover counts a mark only if the write was read back, or the lease has been confirmed since the mark was found. With the default timer, two hosts now [never choose the same](a-paused-holder-finds-its-mark-again.md), so there it counts at once.
That was false beside a standby with a timer under 30 s, as the tester of that fix found. A host that has heard of one now has no marks of its own (`a_home_has_no_marks_of_its_own_beside...`).

**Cost.** With a timer of under 30 s, if a mark lands without an answer, and a split begins before the lease is next confirmed, that device falls back.

**Test.** `a_mark_that_got_no_answer_is_one_s_own_only_if_the_lease_has_been_confirmed_since_it_was_found`.

**What is left.** Until the next commit, a standby whose timer has just been lowered tells of the longer one that it has found, so the home still trusts its marks. The next tester showed the first bug again that way (`known_issue_nor_should_it_while...`).
Telling the two timers apart needs another field between hosts. That was not built.
