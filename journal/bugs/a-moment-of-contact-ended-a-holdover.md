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

## What is left

After a handback, or a takeover from a dead host, nobody holds over until the new holder has marked the devices. It reads each, has its lease confirmed, and then writes.

If the split comes first, it cannot keep up the mark that it found. In another run its machine is paused with its clocks as it gains the lease, a successor marks the device, and it wakes cut off and reads that mark. It sees the same in both.
To renew is right in the first. In the second it breaks promise 2, since a successor that has marked a device waits for no holdover.

A predecessor that hands back could hold over until it finds the new mark. That was not built: it would have to drop its writes and go on renewing at once, and every handback would then delay a release as a silent host does.
The test is `known_issue_a_split_just_after_a_takeover_drops_the_setpoints`.
