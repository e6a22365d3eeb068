# A moved bus reported another tree's failure

Who found it was not recorded: the documents of 0.2.0 already had it.

X23 and K47. A bus applied a session, was moved to another tree, and lost its disk. It then reported that session as failed, because its new tree had failed it.
A moved bus that had its disk never reported a forecast for the old network, if that came after the change.

**Cause.** A bus with an empty disk takes its neighbours' word for where it has been. And they can tell no moved bus anything of its old tree.

**Fix.** If the forecast is older than its boot, such a bus compares the buses of the tree that it sees with those of the trees that the session was for. If they differ it reports `in_doubt`.
If the session had ended before its boot, only its status shows the doubt: in the log, that was doubt without a vote in strained seed 54000015. The first form of this fix had six holes:

- After a second restart the bus believed what it had saved of its neighbours' words. Now only a vote on its disk tells it where it has been.
- With a neighbour down it could not see its tree, and believed the others. Now it waits.
- Without the forecast it went by its neighbours' version, which may be the new one already. Now the tree of their last commit or vote must fit too, and if there is none it says nothing.
- It changed its mind at the new tree's first commit. Now it goes by what it heard first.
- A client's clock that was 8 s ahead made the forecast look newer than the boot. In a tree that has ever been changed, the bus now allows 13 s for that, and for clocks that differ between trees.
- Clocks that were all 100 s behind in the new tree made it look newer too. Now it also goes by its neighbours, if by their account the session began before its boot, or if they knew of it before its time of issue.

A bus that has once seen the session's own tree keeps to that. Without this rule, a later change gave doubt without a vote in seed 72000248.
And it logs doubt only after 30 s. In seed 72009928, which is `kept::a_wiped_bus_is_not_in_doubt_for_a_glimpse_of_a_former_tree`, it saw the remains of an old bundle's tree for 0.4 s.

**Setpoints.** The guarantees used to assume that no moved bus loses its disk. The model check now has that case, and it keeps promises 1 and 2. Such a bus logs its release under its new neighbours' commit,
since it cannot tell whether it was one of the voters. [Two more cases](a-rewired-bus-kept-another-trees-setpoints.md) did not keep promise 2.

**Cost.** A bus without a saved vote reports a session from before its boot only once all its neighbours have answered. The survivors report it in time.

A wiped bus also logs `in_doubt` for a forecast from before its boot that names other buses than its bundle's tree, though it never voted. It cannot know: in another run it had the new bundle, voted in a commit,
and came back from a backup with the old one. Its disk and its neighbours are the same, and `failed` would be untrue. See `known_issue_a_wiped_bus_doubts_a_session_for_another_network`.

**The allowance of 13 s.** It broke the deep searches with a change and a deadline, and was taken out once no bus voted before the time of issue. That was wrong, since the vote goes by the old tree's clocks and the boot by the new one's.
With those 2.5 to 11 s behind, the bus reported its old tree's commit as `failed`: `a_moved_bus_without_a_disk_fails_no_commit_although_the_clocks_are_a_few_seconds_behind`. So it is back, and two causes that the searches had found are mended:

- A new bus had seen the session's own tree, but took note of that only once the tree had been revised, when it saw another.
- A wiped bus logged the forecast of a session that its new tree had committed too, and then only released for that commit. It now logs just the release.

It still doubts a new forecast for the old network within those 13 s (`known_issue_a_moved_bus_without_a_disk_doubts_a_session_from_just_after_its_boot`). That looks just like the repeat of an old one, and a false `failed` is worse.
So did a newly installed bus, on which the deep searches that join two trees and move the centre at the deadline failed, after 10.4 and 3.4 million states. It had committed an older session with the named tree since its boot,
so that tree had not got to the newer one before. That now counts as having seen it: `a_new_bus_fails_a_forecast_for_its_tree_from_before_a_join`.
That is untrue if the whole tree has lost its disks and its clocks have gone back to before both sessions: `known_issue_a_wiped_tree_whose_clocks_go_back_fails_a_repeated_forecast_after_a_change`. Without the rule, two of its three buses still report `failed` there.

**A rewired bus with its disk** doubted, without a vote, a session that the change had interrupted. The search `deep_change_that_joins_two_trees_at_the_deadline` found it.
A centre that has lost no neighbour now fails such a session, since one of those would have heard of a commit. That ends the doubt of its old tree too: `a_centre_that_gains_a_neighbour_fails_the_interrupted_session`.
That trusted a relay too far. The timekeeper beyond it could take the commit, pass it on and lose its disk, and a centre with an old disk then had four buses report `failed` for a session that a fifth had applied.
A relay now tells a restarted centre that it does not recall a session whose refusal was unsure: `a_restored_centre_fails_no_commit_that_a_timekeeper_beyond_a_relay_has_forgotten`. Such a session stays in doubt.
A centre that has lost a neighbour cannot know. In another run it voted, the lost neighbour took the commit, and its disk is from before the vote. Disk and messages are the same, and `failed` would be untrue.
See the search `known_issue_a_bus_that_loses_a_neighbour_doubts_the_interrupted_session`.

**A leaf that is rewired within its tree** doubts such a session too, and that is open. The deep search that moves the centre at the deadline found it. In the chain 0-1-2, bus 2 is moved to bus 0 during a session, and nobody votes.
Buses 0 and 2 have reloaded, and bus 1 has not. Buses 0 and 1 report `failed`. Bus 2 reports `in_doubt`, and keeps to that after bus 1 has reloaded.
It is a cost of [taking no other tree's word](a-wiped-tree-that-was-joined-failed-its-own-commit.md#joined-and-parted-again). Its informant is bus 0, which has restarted since the forecast. And the tree that it sees is not the named one, since bus 1 still counts bus 2 as well.
Without that rule all three report `failed` here, but the rule is what prevents a false `failed` elsewhere, so it stays. No narrower rule has been tried, and none is shown to be impossible.
`known_issue_a_leaf_that_is_rewired_within_its_tree_doubts_the_interrupted_session` replays the steps. The deep search now lets bus 2 doubt once it is rewired, and demands all the rest.

If the clocks are further behind, and no neighbour tells it of the session before that time comes again, nothing can help. In another run the clocks are right, the bus is new, and the forecast is a new one that still names the old network, which must be reported as failed.
Disk, clocks and neighbours are the same. See `known_issue_a_moved_bus_that_loses_its_disk_as_the_clocks_go_back_...`.

**Tests.** Those in the controller's `switching` that have `moved` in their names. `a_moved_bus_without_a_disk_never_calls_its_old_trees_commit_failed` tries 128 combinations.
The search `change_that_moves_a_bus_and_a_lost_disk`, and a deep one with the deadline.
