# A rewired bus kept another tree's setpoints

Who found it was not recorded. The rules for old bundles below [have since been replaced by one](../evidence.md#old-bundles), which also mends the cases that they left.

Two adjacent buses held different sessions until the next commit, against promise 2.

- A bus was moved to another tree, which committed a session while the first did not. It was moved back, with an empty or old disk. Its neighbour applied the first tree's session again, beside it.
- Both ends of a new line came from different trees, and no disk of the new tree had a commit. Neither released, so an operator who followed the procedure could never close the switch.

**Cause.** A site that is changed back looks as it did at the commit, and so does its tree. And every release was for some commit.

**Fix.** The revision decides. A bus releases if that of its site is above the newest commit's, or above 0 if it finds none. It saves the revision with each apply, so that it does so only once.
A reload that raises only the revision now restarts the controller, since its next commit would otherwise seem older than the change.

**Cost.** A field in the commit record. When a whole tree starts with empty disks, each bus that has ever been rewired drops its setpoints: it cannot tell this from the second case.
A change that is undone before any host had it makes its buses release and apply again.

**Tests.** `a_bus_that_is_moved_there_and_back_releases_the_other_trees_setpoints` and `a_new_line_joins_no_sessions_although_every_disk_is_lost` in the controller,
`a_commit_after_an_undone_change_outlives_a_lost_disk` in the simulator, and the search `deep_change_that_moves_a_bus_and_two_lost_disks`.

**The buses behind it.** One with an empty disk was told that its whole side had released, and kept the other tree's session beside the moved bus. So a changed bus no longer passes that on.
`a_bus_that_comes_back_from_another_tree_...` tries all nine pairs of sound, old and empty disks.

**Deeper in the branch** no site has changed. A bus there with a disk from before the move applied the first tree's session again, beside one that kept the other's.
It believed a survivor of the first tree, which had voted in nothing newer. But that proves something only of buses that have been joined to the survivor all along.
So a recovery reply now has the highest revision on its way, and a restarted bus applies no commit with a lower one. Its devices keep what they have.
`a_branch_that_comes_back_...` tries three buses that keep running or restart with sound, old or empty disks, in all 64 mixes, before the return and after it.

That costs a number in the reply. And between a change and the next commit, a bus that restarts with a rewired bus on each way to a survivor shows no setpoints. If it had yet to apply them, it never does.
The sweep found that in seed 89025764: `kept::known_issue_a_changeover_is_not_finished_if_every_survivor_is_beyond_a_rewired_bus`. In another run the change cuts those buses off, they commit a newer session, and come back with backups.
Their disks and messages are the same, and applying the older commit would put it beside the newer one.

An earlier attempt let no restarted bus apply a commit again once any revision in its tree was higher. It broke two tests: after any change, a bus that merely restarts no longer took up its setpoints.

## Moved back by old bundles

If every bundle is put back to before the move, no revision records it. A branch without its disks then kept the other tree's session, and its neighbour applied its own again.

**Fix.** The survivors have seen the higher revision, so their replies now have the highest since the commit. If the tree no longer has it, a restarted bus does not apply that commit.
If both trees have committed meanwhile, the replies name the newest commit and the newest of other buses. A restarted bus releases if those are different sessions, and both have revisions that its tree no longer has.

**Cost.** A session, a revision and a named commit in a recovery reply. Each bus that restarts in such a tree releases until the next commit, since none can tell where the trees meet.
And once a change from after the commit has been taken back, as by a standby that has missed it, a bus that restarts shows no setpoints until the next commit. Its devices keep them.

**Tests.** `so_does_a_branch_that_comes_back_because_every_bundle_is_restored` and `old_bundles_join_no_sessions_although_the_ends_of_the_line_have_lost_their_disks`.

**What was left.** In one run a tree commits a session more than the other, loses every disk that has it, and is joined to the other by old bundles. In another it commits no more, and then promise 3 wants its setpoints kept.
Disks, bundles and messages are the same. [The last section](#when-in-doubt-release) gives up the setpoints where it can.

## Old bundles that come with a later change

Both rules went by the tree's highest revision, which a later change raises again.

**Fix.** A restarted bus that hears of two trees' different sessions now also releases in two cases that only old bundles can bring about.
Its disk has a higher revision than its bundle, and both commits are from after that. Or unchanged lines lead to voters of both, which have one revision, and the tree has a later one.
Without that last condition, four buses released needlessly in `old_disks_apply_nothing_over_a_commit_that_was_made_with_older_bundles`.

**Tests.** `a_later_change_does_not_hide_that_old_bundles_join_two_sessions_if_one_end_has_its_disk` and `..._of_one_revision`.

**Cost.** More buses than the two ends may release. In 500 random histories with such a restore, 32 that had been safe had other setpoints in force, and those that joined two sessions fell from 15 to 8. In 500 without old bundles nothing differed.

**What was left.** In six of the eight, one tree's commit was on no disk of the joined tree, as above. In the other two, a second restore made the switch again, under a revision below that of a commit made meanwhile.

If both ends have lost their disks and the two commits differ in revision, they look like those of one tree before and after a change that took a bus from it, one of them from an old disk.
There promise 3 wants the setpoints kept, and only the fingerprints differ, which show no bus who voted. The test is `known_issue_two_later_changes_hide_old_bundles_if_both_ends_have_lost_their_disks`.

## When in doubt, release

**Put back twice.** The second restore made a tree whole again with the very revision of its commit. To a restarted bus that looked like a neighbour whose host has missed being cut off, where promise 3 wants the setpoints kept.
The difference lies in the past. So a bus now saves that it has seen its tree with other buses since its commit, and says so in its replies.
A restarted bus releases if it sees the buses of such a commit again, hears of a newer one of other buses, and no change in its tree is later than both.

**One commit on no disk.** A bus whose bundle is older than its commit kept its setpoints if no neighbour had another session. But one without a disk takes the commit on this bus's word.
A vote now names all the bus's neighbours, and one that the old bundle has brought back must have its own vote in its commit. Otherwise the bus releases.

**What was not done.** A node could refuse a bundle below the revision on its disk, or always release for one. But that is also what a standby has that has missed a change, and its buses would then lose their setpoints.
Nor would it help where both ends have lost their disks, as in most of what is left.

**Cost.** A field each in the vote and the commit record, two in the recovery reply, and one save at each bus of a tree whose buses change. Some buses release that need not have.
Of 8,000 random histories with old bundles and many lost disks, 26 joined two sessions, and 10 of those still do. Among the first 1,000, 102 that had been safe had other setpoints in force. In 1,000 without old bundles nothing differed.

**Tests.** `bundles_that_are_put_back_twice_join_no_sessions` and `old_bundles_join_no_sessions_although_one_is_on_no_disk_...`.

**What is left.** The case above of two lost disks and two changes, and `known_issue_old_bundles_join_two_sessions_if_one_is_on_no_disk_and_both_ends_have_lost_theirs`. The replies name only two commits, so a third can hide one that matters:
`known_issue_a_third_commit_hides_that_old_bundles_join_two_sessions`. The test before it is the same without the third commit, and passes.
No end releases, so the procedure keeps the real switch open.

## A change that was undone before its host had it

The outside audit counted the first fix's cost against promise 3. A change was undone, a session was committed on the old bundles, and the new ones then raised only the revision. Those buses restarted and released.
In the simulator, some of them were also left without the session that was under way.

**Cause.** A revision could reach a controller only through a restart, and a restarted bus cannot know where it has been. The running one knew.

**Options.** Only the last was built.
- *Ignore a revision whose site is the same.* Later commits would seem to be from before it, so the release would only move to the next restart.
- *Restart, and tell the new controller that its site is the same.* That still costs the session under way, and a bus whose survivors are all beyond such a revision applies nothing again.
- *Give the running controller the revision.* It saves it, and tells its neighbours as it does any other. To them it is a bus that has missed both bundles, which they must bear anyway.

Only an incarnation that has itself ordered setpoints takes it, since one that has merely found them may have started on an old bundle. A bus whose device has been moved away and back still restarts.
The model check has no undone change that leaves a bus running, so this rests on the argument and the simulator.

**Tests.** `hosts::switching::a_bundle_that_only_undoes_a_missed_change_releases_nothing` and `nor_does_it_cost_the_session_under_way`. Both failed before.

**What is left.** A controller that *starts* with such a bundle before any commit or its own disk has that revision (`known_issue_a_host_that_restarts_into_such_a_bundle_releases`).
In another run its host did get the first change, its bus applied another tree's session, and it has come back with a disk from before that. Its neighbour has missed both changes.
Disks, bundles and messages are the same, and that run needs the release for promise 2.
