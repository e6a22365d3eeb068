# A restart released setpoints with no new commit

Shown by the outside audit of 0.2.0's promises. Who first found it, before 0.2.0, was not recorded.

P4, X17, K39 and K40. A host that came back with an empty or old disk, or a standby that lacked the last vote, switched off devices that held the committed session. They stayed off until the next commit.
A bus with a sound disk did the same for some seconds, if it was killed just after its order.

**Cause.** A bus knew only from its own disk that it had released for a session, and wrote that only once the devices had confirmed the new setpoints. Without it, it released again.

**Fix.** Once a bus has released for a session, whatever its devices hold is of that session or a later one, so it need only remember that.
- It saves that before it gives the order.
- A recovery reply says what the asking bus has released for. The buses of a host lose their disks together, so each link also tells when the whole side behind it has released, and replies pass that on.
  It counts only in the tree that made the commit, so a rewired bus still releases.
- Such a bus may give no order until the next commit. So a supervisor without an order now releases a device that changes under its own mark.

**What failed.** Saving the bus's own release at once, before the neighbours', broke promise 2 in the model check. No neighbour may have heard of that commit, so a later incarnation could apply the older
session again, and a third could then believe the backup.

**Cost.** One sync of the disk in each changeover, up to two small messages on each link in each session, and fields in the message and the reply.

**Tests.** The model check's promise `Kept`; `restarts::buses_that_lose_their_disks_together_leave_their_setpoints_in_force` and `restarts::a_bus_that_is_killed_as_it_applies_leaves_its_setpoints_in_force` in the simulator;
`a_late_write_is_undone_although_there_is_no_order` in the supervisor.

## A release that made way for nothing

An audit still counted 402 such releases. 399 followed a restart of every host: buses with old or empty disks released for the commit on the others' disks, which no bus could then apply.

**Fix.** A release is needed only before an apply, here or next door. So each bus says whether it can apply the newest commit, and one that may have heard of that commit in a former incarnation releases only if it or a neighbour can.
- A bus that has applied a commit knows from its disk that its neighbours have released for it, and tells them so.
- A changed tree is a reason to release only for a bus whose own site may have changed. Each bundle now says which change last altered each site, and a commit carries the highest such number in its tree.
  So a bus without a disk knows whether it was rewired before the commit or after, and a standby that has missed a change knows that its bundle is what is old.
- Recovery replies name the newest commit on any disk, its tree and its revision. A rewired bus with an old disk used to release just before that commit reached it, or because the network had changed again elsewhere.
- What is said of a whole side now names its tree, so that it can count after a change.

Seven scenarios of the audit had shown 361 of those releases, and showed none with the fix, each run once. Of six new seeds with random faults, one still had 5, of rewired buses in a tree that was restored to before their change.
1,600 sweep seeds applied 5,118 sessions, against 5,116.

**Cost.** A byte in each message and in each commit, and a session, a revision and two fingerprints in a recovery reply. A bus that has lost its vote in a changeover can keep the session before, where it used to be under local control. It does so only while no neighbour applies the new one.
The model check demanded that every bus had the newest commit or none. It now allows a restarted bus an older one, and demands instead that no bus which can apply is kept waiting. `Kept` also forbids a release for an older commit, and excuses only the rewired buses of a change.

**Tests.** `restarts::a_tree_that_restarts_with_mixed_disks_releases_nothing`, `switching::after_a_change_only_the_rewired_buses_release_for_a_lost_disk` and `switching::a_neighbours_old_bundle_costs_a_bus_no_setpoints` in the controller;
there too, `a_later_commit_on_one_disk_...`, `a_tree_that_is_restored_to_before_a_change_...`, `a_bus_that_was_rewired_before_the_commit_does_not_release_for_a_lost_disk` and `old_bundles_release_nothing_unless_they_join_different_sessions`; `a_bundle_tells_which_change_last_altered_each_bus`.

## A release that no neighbour had heard

A bus applied as soon as it had heard its neighbours release. If its own release was lost on the way, and then its disk, it had to release again.

**Fix.** A bus says that it awaits a neighbour's release only until it has heard that, and no bus applies while a neighbour awaits its release.

**Cost.** A session ends one crossing of a link later, and the lead time allows for that. A leaf is now under local control for a round trip, like the other buses, and for as long as its neighbour does not hear it. So a bus that dies between its release and hearing its neighbours' holds them up until it is back.
In 600 sweep seeds with random faults, 1,719 sessions were applied in time against 1,730, and 318 late against 305.

**Tests.** `restarts::a_bus_that_loses_its_disk_as_it_applies_leaves_its_setpoints_in_force` in the simulator. The model check's `Kept` now excuses no second release after a single restart.

## A moved bus hid the commit

Finding 38, in `gale 551217 fcud`. Bus 4 had been rewired for session 9, and came back with a disk from session 1. Meanwhile another tree had committed session 10, and one of its buses had been moved to this one.
Bus 4 asked only whether it had voted in the newest commit that the replies named. That was session 10, so it released session 9.

**Fix.** A reply also names the newest commit that its sender is known to have voted in, and that counts if the newest of all has come with a moved bus.

**What failed.** Reading the reply's rival commit instead, which a second move hides in turn.

**Cost.** One more named commit in a recovery reply. In 7,600 random histories of moves, lost disks and old bundles, the same 13 joined two sessions as with the rival, all after bundles had been put back.

**Tests.** `switching::a_later_commit_keeps_the_setpoints_although_a_moved_bus_tells_of_a_newer_one` and `..._moved_buses_tell_of_two_newer_ones`. Both fail at 8ed1b816 too.

## A leaf caught up before its neighbour had the commit

Found by the audit, in `gale 551952 tca` (finding 40). Bus 16 had been rewired, and its leaf 17 had not. Their host came back with a disk from before that change, and 17 released the committed session.

**Cause.** Bus 16 takes the new tree's commit only once it has caught up, but can answer 17 before that. So 17 caught up with only the old commit. It then took the newer one for news that no former incarnation had heard, and released for it.
Its side's release was withheld, as it must be behind a rewired bus.

**Fix.** A commit that the answers name counts as heard before the restart, too. The bus then releases for it only if it or a neighbour can apply it.

**Cost.** None that was measured.

**Test.** `switching::a_leaf_that_learns_of_the_commit_only_after_it_has_caught_up_does_not_release_for_it` in the controller.

## What is left

**A rewired bus without its disk cannot know.** It [now waits for a forecast](../evidence.md#a-rewired-bus-without-its-commit), and this is why it has to. In one run a bus is moved to another tree, and all hosts restart with the new bundles and backups that end with session 5. Its devices hold the old tree's session 7, beside the new tree's 6, and must be released.
In another, session 8 was committed on the new network before that restart, and promise 3 wants it kept. Disks, bundles and messages are the same, and a device does not say whose setpoint it holds. Promise 2 goes first.
The test is `switching::rewired_buses_that_have_lost_the_commit_keep_their_setpoints_unless_no_forecast_comes`.
Sweep seed 84700053 shows it with empty disks, as a device that "fell back, although nothing had failed" (`kept::known_issue_a_rewired_bus_drops_...`). Such a release names no session, so a record has it only if the device is later left out.
A later commit on another disk stops the release if the tree still has the buses that made it, or if no bus on the way from a voter has been changed since (`a_later_commit_on_one_disk_keeps_the_setpoints_although_the_tree_has_lost_a_bus`).
Otherwise that commit may be of a tree which this bus was never in.

**A release that its hearer has forgotten.** A bus applies session 2 and loses its disk, and a neighbour that has yet to apply comes back with a disk from before it heard that release. In another run the bus never learnt of the commit, and still has session 1.
Disks and messages are the same. The neighbour must have a release in the second run, and promise 3 forbids it in the first. Saving each release that is heard would spare only neighbours whose disks are current, at one more sync in each changeover, and was not built.
The test is `known_issue_a_bus_that_loses_its_disk_as_its_waiting_neighbour_restarts_drops_its_setpoints`.
