# A mark that was never written was taken for one's own

Found by a tester of the core's promises. A bug of the [fix for a moment of contact](a-moment-of-contact-ended-a-holdover.md).

**Seen.** A home regained its lease for a moment in a split, and was cut off again as it marked a device, so that the write was lost. A standby took over, chose the same mark, and then lost that device.
The home kept session 1 up beside neighbours that applied session 2, and all showed `applied`. That breaks promise 2, with no pause.

**Cause.** A supervisor took a mark for its own from the moment that it asked for the write. Its holdover was still unbroken from before the contact, so the standby's mark continued it.

**Fix.** A holdover counts a mark only if the write was read back, or the lease has been confirmed since the mark was found. With the default timer, two hosts now [never choose the same](a-paused-holder-finds-its-mark-again.md), so there it counts at once.

**Cost.** With a timer of under 30 s, if a mark lands without an answer, and a split begins before the lease is next confirmed, that device falls back.

**Test.** `a_mark_that_got_no_answer_is_one_s_own_only_if_the_lease_has_been_confirmed_since_it_was_found`.

## Beside a standby with a short timer

**Seen.** The tester of that fix found that a standby with a timer of 26 s chose 26, which is the default home's mark, and showed the bug again.

**What failed.** A host that had heard of a timer under 30 s was made to count no mark as its own. But until the next commit, a standby whose timer has just been lowered tells of the longer one that it has found, as the next tester showed.
Another field between hosts would not have been enough: the timer can be lowered while the home is cut off, and that broke promise 2 too.

**Fix.** It no longer depends on what the home has heard. A timer of 30 s or more has marks from 23 s up, so every host whose timer is 23 s or more now goes by its rank. One with a shorter timer cannot reach those lengths.
A host with 23 to 29 s can share its marks with such a one, so it still counts none at once.

**Cost.** The shortest marks of the timers from 23 to 29 s were 21 to 26 s, and are now 16 to 22 s. So a device may survive its host's death for 4 or 5 s less. Other timers are as before, and a home no longer loses its own marks beside a short timer.

**Tests.** In the simulator, `hosts::a_home_does_not_take_the_mark_of_a_standby_with_a_short_timer_for_its_own` and the two after it, and `a_device_outlasts_takeovers_on_the_shortest_marks_of_ranks`.
In the supervisor, `no_host_with_a_shorter_timer_chooses_a_mark_that_another_counts_as_its_own`.
