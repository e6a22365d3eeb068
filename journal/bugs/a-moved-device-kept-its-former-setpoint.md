# A moved device kept its former setpoint

Found by a tester of the operator's tools.

**How it showed.** `change` moved a battery to a bus on another host, which could not reach it yet. That host reloaded first, and the former one 50 s later.
The battery showed `lapsed` and was left out. Its bus and the next applied session 2 while it held session 1 for 21 s, at 1.061 pu against 1.05, and no bus showed `proof_void`.

**Cause.** The new bus counted the device's timer from its own reload, while the former host went on renewing the setpoint. Only the former bus and its neighbours waited for the right time.

**Fix.** `change` notes in `sites.json` the revision in which a device has come from another bus. The device may have got another number, or have been removed by a change that is not installed yet,
so any device counts that is new to its bus within a day of another bus's losing one. Until its bus has released for a commit under that revision, the device does not show `lapsed`, and its timer is counted from each order to release.
The last of those follows the commit, and no tree commits while a bus has an old bundle. If the former bus is in another tree, that rests on the procedure, which publishes nothing until all hosts have reloaded.

At first every later commit began the count again, so that with a long timer or frequent sessions the bus never applied. The tester of the fix found that (`commits_in_quick_succession_do_not_begin_that_wait_again`).

**Cost.** If such a device does not answer, its bus and the adjacent ones apply the first commit a revert timer late. So they do after a later start with an empty disk. One that answers costs nothing. `sites.json` has a new field, `moved_in`.

**Tests.** `hosts::a_moved_device_is_waited_out_...` in the simulator, and `bundles_remember_that_a_device_has_come_from_another_bus` in `provision`.

## Provisioning anew

The same tester foresaw this for a bus that goes to another host as a fleet without standbys is provisioned anew, and the simulator showed it, with a former host that is not adjacent to the new one.

**Fix.** `provision` notes in `moved_in` each device that the replaced bundle of its host's name lacks. Its revision is 0, and its bus treats it as above until it has applied any session. The cost is the same.

**Tests.** `hosts::a_new_fleet_waits_out_a_device_that_has_come_from_another_host`, and `a_new_fleet_notes_the_devices_that_have_come_from_another_host` in `provision`.

## The former host's timer was longer

The new host waited by its own `revert_s`, which the tester of the fix made 90 s shorter than the former host's: 1.061 pu for 35 s. It cannot read the device, and need not be adjacent to the former host.

**Fix.** `change` and `provision` read the timers in the `node.toml` of each bundle that had the device, and note the longest for both buses in `earlier_timers`. The procedure installs that file from the bundle, so it is the one that the host has run with.
The former bus could have withheld its vote instead. That would fail its whole tree's sessions after every removal and every later loss of its disk, and do nothing for a move to another tree.

**Cost.** The wait for a moved device that does not answer now includes the former host's `write_delay_s`, 10 s by default. If several buses have lost a device within a day, it goes by the longest of their timers.

**Tests.** `hosts::a_moved_device_is_waited_out_by_its_former_hosts_timer`, and `bundles_tell_the_timer_of_a_device_s_former_host` in `provision`.

## Added before it was removed

That tester also added the device under a new number first, and removed the old one in a second change, which showed the first bug again. Sessions may commit in between, so the first change's revision does not show when the former host has left.

**What failed.** Any device that had been added within a day was made to count as moved when another left the case, and its bus got a new revision. The audit then saw such buses, even of other trees, release their devices with no commit
and no fault, after an ordinary addition and removal. The old bug takes a move that is entered against the procedure and a device out of reach, so that was undone, and this is open. The test is `removing_a_device_leaves_the_bus_of_a_new_one_alone`.

## The note was lost

A developer read that `moved_in` went only with the buses that had supply, and not into a new fleet. So it was lost if the new bus was switched out and in, or the fleet provisioned anew, before the former host had got the move.
Now it is kept as the earlier caps are (`a_move_outlasts_a_switching_and_a_new_fleet`). In the new fleet, such a device costs what one from another host does.

## Without the old bundles

A new fleet then looks like a first one. At first the procedure had the operator wait. Now `provision` notes every device as moved, unless it is told `--first-fleet` or is making a bench.
That delays the first commit, and the one after each lost disk, by a revert timer, but only beside a device that does not answer. The test is `a_new_fleet_without_the_old_bundles_waits_for_a_former_host_too`.

The other way was for a node that finds another fleet's store to stay silent until its former setpoints have run out. That does nothing if it is now in another tree, or its disk was cleared with its bundle, so it was not built.

## What is left

Without the old bundles, nothing tells a former host's longer timer.

Two hosts that both reach a moved device undo each other's writes until the former has reloaded. That one knows nothing of the change, and takes the release for a device that has dropped its setpoint, which it must restore.
The new one cannot tell whether another renewal is to come. It could withhold `released` until the next commit, but the procedure needs that before it. So `released` is to be believed only in step 5, after every host has reloaded.
The test is `known_issue_a_former_host_undoes_the_release_of_a_moved_device`.

`change` cannot know of a timer that was raised only on the host and not in its bundle, nor tell a second number that an earlier change has added from another device. The procedure rules out both.
The first is in no file that it reads.
The tests are `known_issue_a_timer_that_was_raised_only_on_the_former_host_is_not_waited_out` and `known_issue_a_device_that_is_added_before_it_is_removed...`.

A [register](../register.md#moves) rules out all but the first of these. Without one, `released` now waits until no former host restores the setpoint, and that test is `a_moved_device_shows_released_only_once_its_former_host_has_left_it`.
