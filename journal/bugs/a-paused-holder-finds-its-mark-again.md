# A paused holder finds its mark again

Found by a tester of the fixes to the holdover.

**Seen.** A home was paused with its clocks while it held the lease. Its shard was started five times elsewhere, with no commit, and it woke cut off. It renewed the setpoint, the holder lost that device, and the next commit was applied beside it. That breaks promise 2.

**Cause.** A mark is the length of the revert timer, and all hosts went through the same five. After five starts the device had the home's mark and values again, and the home's clocks showed no gap.
It read just what it would after no pause at all, when it is right to renew.

**Fix.** With standbys, each of a shard's candidates has marks of its own, by its rank: 30 and 26 s at the home, 29 and 25 s at the first standby, and so on. It has two, so that every start still changes the mark.
They go by the remainder of the length by four, so hosts whose timers differ share none either. That needs nothing on a disk or in a message.

A tester of that fix found that a holder no longer knew its own mark when that was cut short, since it still expected the next length down. A split with a moment of contact then dropped that setpoint.
So did a mark that landed without an answer, by [another fix](a-mark-that-was-never-written-was-taken-for-ones-own.md). Both now go by the rank (`a_mark_that_no_other_host_can_choose_is_held_over_although_it_got_no_answer`).

**What was not built.** A successor could count the holders since it last heard each candidate, and trust no mark after five. But it would then only wait 500 s, and that bounds a holdover only if nobody else renews the setpoint.
Here the successors do, so the paused host can begin its six minutes at any time. The count would also have to outlast lost disks.

**Cost.** The default's shortest mark was 26 s. It is now 25, 24 and 23 s under the three standbys, so a device may survive their deaths for up to 3 s less. A home is on 26 s after every second start, and not every fifth.
A machine that replaces a paused one has the same two marks, and brings that one's back after two to four starts, where it took five.

**Tests.** `hosts::a_paused_holder_never_finds_its_mark_again` in the simulator, and `no_other_host_brings_a_paused_holder_s_mark_round` and `every_start_changes_the_mark_and_no_two_candidates_share_one` in the supervisor.

## What is left

In each case the woken host reads what it would after no pause.

- A timer of under 23 s cannot spare eight lengths, since a device must survive a takeover on the shortest. Such hosts share two or three marks, as before. That was 30 s until [another fix](a-mark-that-was-never-written-was-taken-for-ones-own.md#beside-a-standby-with-a-short-timer).
  The test is `known_issue_with_a_short_revert_timer_a_paused_holder_finds_its_mark_again`.
- Another machine can get the paused one's rank: its replacement, or another standby if a host of the group is retired meanwhile. The test is `known_issue_a_machine_that_replaces_a_paused_one_brings_its_mark_round`.
- A new holder can be paused between reading a device and marking it. If its predecessor's mark has come round when it wakes, it marks the device and holds over. The true holder undoes that within a second, unless it has lost the device.
  To count a mark only once the lease has been confirmed again would drop the setpoints in a split that begins just then, which needs no pause.

A [register](../register.md#a-paused-holders-mark) rules out the first. That entry tells of an attempt at each of the others.
