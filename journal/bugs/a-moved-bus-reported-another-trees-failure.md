# A moved bus reported another tree's failure

X23 and K47. A bus applied a session, was moved to another tree, and lost its disk. It then reported that session as failed, because its new tree had failed it.
A moved bus that had its disk never reported a forecast for the old network, if that came after the change.

**Cause.** A bus with an empty disk takes its neighbours' word for where it has been. And they can tell no moved bus anything of its old tree.

**Fix.** If the forecast is older than its boot, such a bus compares the buses of the tree that it sees with those of the trees that the session was for. If they differ it reports `in_doubt`.
If the session had ended before its boot, only its status shows the doubt: in the log, that was doubt without a vote in strained seed 54000015. The first form of this fix had six holes:

- After a second restart the bus believed what it had saved of its neighbours' words. Now only a vote on its disk tells it where it has been.
- With a neighbour down it could not see its tree, and believed the others. Now it waits.
- Without the forecast it went by its neighbours' version, which may be the new one already. Now the tree of their last commit or vote must fit too, and if there is none it says nothing.
- It changed its mind at the new tree's first commit. Now it goes by what it heard first.
- A client's clock that was 8 s ahead made the forecast look newer than the boot. No bus now votes before the time of issue, so a boot after a vote is always the later stamp.
- Clocks that were all 100 s behind in the new tree made it look newer too. Now it also goes by its neighbours, if by their account the session began before its boot, or if they knew of it before its time of issue.

A bus that has once seen the session's own tree keeps to that. Without this rule, a later change gave doubt without a vote in seed 72000248.
And it logs doubt only after 30 s. In seed 72009928, which is `kept::a_wiped_bus_is_not_in_doubt_for_a_glimpse_of_a_former_tree`, it saw the remains of an old bundle's tree for 0.4 s.

**Setpoints.** The guarantees used to assume that no moved bus loses its disk. The model check now has that case, and it keeps promises 1 and 2. Such a bus logs its release under its new neighbours' commit,
since it cannot tell whether it was one of the voters. [Two more cases](a-rewired-bus-kept-another-trees-setpoints.md) did not keep promise 2.

**Cost.** A bus without a saved vote reports a session from before its boot only once all its neighbours have answered. The survivors report it in time.

A wiped bus also logs `in_doubt` for a forecast from before its boot that names other buses than its bundle's tree, though it never voted. It cannot know: in another run it had the new bundle, voted in a commit,
and came back from a backup with the old one. Its disk and its neighbours are the same, and `failed` would be untrue. See `known_issue_a_wiped_bus_doubts_a_session_for_another_network`.

**A regression, mended.** The fifth hole was first closed with an allowance of 13 s after the boot. That made a wiped bus treat new sessions as old ones too, and broke the search `deep_change_that_moves_a_centre_and_a_lost_disk` with doubt without a vote.
The rule on votes came later and made the allowance needless, so it is gone. The search passes unchanged, and so do the cases with a client that is ahead.
The short test is `a_moved_bus_without_a_disk_has_no_doubt_of_a_session_from_just_after_its_boot`.

If no neighbour tells it of the session before that time comes again, nothing can help. In another run the clocks are right, the bus is new, and the forecast is a new one that still names the old network, which must be reported as failed.
Disk, clocks and neighbours are the same. See `known_issue_a_moved_bus_that_loses_its_disk_as_the_clocks_go_back_...`.

**Tests.** Those in the controller's `switching` that have `moved` in their names. `a_moved_bus_without_a_disk_never_calls_its_old_trees_commit_failed` tries 128 combinations.
The search `change_that_moves_a_bus_and_a_lost_disk`, and a deep one with the deadline.
