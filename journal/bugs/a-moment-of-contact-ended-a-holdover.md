# A moment of contact ended a holdover

Found by a tester of the core's promises. A bug of the [fix for split networks](a-split-network-dropped-every-setpoint.md).

**How it showed.** In a split of 70 s, the links worked for 0.5 to 4 s. Up to all twelve buses fell back within 30 s. With random cuts before a split, that happened in 5 of 15 rounds.

**Cause.** A holdover ended for good before anybody else could begin one, in two ways.

1. The host regained the lease and began with new supervisors, which may mark a device only after the lease has been confirmed again. If the split was back by then, they had no mark of their own to renew.
2. The host heard a rival's claim in its second round, and the rival never won, or never marked the devices.

**Fix.**

1. The new supervisor takes the old one's mark, its values and its count of renewals, and nothing else. That mark is its own for as long as it has been found without a break. Any holder in between has either changed it or had to wait the holdover out.
2. A rival ends a holdover only when one claim of its has been heard for 5.75 s, so that a majority has renewed it. A mark still ends the renewals of that device at once.
   A grant therefore no longer shows that a holdover has ended. Each message lists the granted shards whose devices its sender still keeps, and the successor counts only a grant without that.

The first version took the mark without its values. The fix's tester paused a home as it regained the lease, until five successors had brought the mark round, and it then held over *their* session (`an_earlier_mark_counts_only_with_the_values_that_it_was_left_with`).
The second took the values from the last read, and so none if that had failed, which the next tester found (`an_earlier_mark_counts_although_the_last_read_before_the_new_lease_failed`).

**Cost.** A byte in each message between hosts. A successor that hears a host in a holdover waits about 6 s longer for a device that it cannot mark, and for the whole 500 s if the contact is shorter than that.

**Tests.** `hosts::a_lease_that_is_regained_for_a_moment_does_not_end_a_holdover` and `nor_does_a_rival_that_is_heard_for_a_moment` in the simulator. `a_successor_waits_out_a_holdover_unless_it_has_heard_of_its_end` guards promise 2.

## A split during a handback

The tester of that fix found that nobody held over after a handback until the new holder had marked the devices. It reads each, has its lease confirmed, and then writes. A split that came first dropped the shard's setpoints.

**Fix.** A host that hands a shard over now holds over, as if its lease had run out. Writes that it has under way are ended before the datagram leaves that gives the lease up. One that yields to a higher epoch still stops at once.
It makes no renewal in an ordinary handback, since a holdover's first is due after 15 s or so.

That was not enough for slow devices, since a rival that had been heard for 5.75 s ended the holdover before its first mark. So each message also lists the shards whose devices its sender is still marking, and such a rival does not count yet.
A device that fails is not waited for, or one that is lost would keep its predecessor for the whole six minutes.

**Cost.** Another byte in each message between hosts. After a handback, a release is confirmed up to 2 s later, as after a takeover from a silent host.
A device that the new holder cannot mark is waited out about 6 s longer, or as much longer as the other marks take. If the former holder falls silent in that time, the wait is the whole 500 s.

**Tests.** `hosts::a_split_during_a_handback_drops_no_setpoint` and `nor_does_it_if_the_devices_are_slow`. `a_home_waits_for_the_standby_to_leave_a_device_that_only_that_reaches` guards promise 2.

## What is left

After a host has died, nobody holds over until its standby has marked the devices.

If the split comes first, the standby cannot keep up the mark that it found. In another run its machine is paused with its clocks as it gains the lease, a successor marks the device, and it wakes cut off and reads that mark. It sees the same in both.
To renew is right in the first. In the second it breaks promise 2, since a successor that has marked a device waits for no holdover. Nor does it help that [marks name their hosts](a-paused-holder-finds-its-mark-again.md): the successor can be the dead host, once it is back.
The test is `known_issue_a_split_just_after_a_takeover_drops_the_setpoints`.

A mark is one write for each of a device's timers. If a slow device has had only some when the new lease ends, 5 s into a split, its setpoint is not whole, and the former holder stops too. It also stops if all have landed, and the new holder reads that back too late.
To go on would keep promise 2, since the timer of real power is written last. But a late renewal could then come after the other timers have run out, and leave real power without the reactive power that makes room for it. That was not built.
The test is `known_issue_a_successor_s_mark_that_is_cut_short_ends_a_holdover`.
