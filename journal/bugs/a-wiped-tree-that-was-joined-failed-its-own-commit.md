# A wiped tree that was joined to another failed its own commit

Who found it was not recorded.

Three buses apply a session, and all restart with empty or old disks. Another tree, which never had that forecast, is joined to them. The forecast is then repeated, and all three report `failed`.
The clocks are right, and it also showed with 70 s between the restart and the join. The session is not committed again.

**Cause.** The other tree's survivors have not voted, which proves nothing about this one. Two rules allow for that: the rewired bus discounts such an answer, and the others note the change in their watermarks.
But both cover only the sessions that the bus has heard of by then, and not one from before its boot that it hears of later.

If the forecast is repeated before the join, the two buses that stay up report `in_doubt`. The rewired one, whose disk has no vote, has logged the forecast and gives no answer.

**What failed.** Both rules were made to cover every session from before the boot. That ended the false `failed` in all 12 variants that had it, but most buses then reported nothing,
and five tests of `switching` failed, among them those that keep old bundles from joining two sessions.

**Fix.** The watermark stays as it was, and only the reports change. A bus does not report a session from before its boot as failed if the forecast is for other buses than its tree has,
and its proof has come over a line that is newer than its last commit. It reports `in_doubt`, unless it hears of a failure in a tree that the forecast names. A bus without a survivor notes such a line when its tree changes, and tells those that ask it.
It answers even for a session that ended long before its boot, if a former incarnation may have logged the forecast.

A search of random variants found another cause. A bus that had never committed took its version from a neighbour, and passed the failure on its disk off as that tree's. It now keeps the tree that it had saved.
Of 1,000 variants, 270 had the false `failed` before, and 7 have it now. Those in which a bus logged the forecast and never answered fell from 154 to 14.

**Cost.** A bus of the other tree that restarts after the issue can report `in_doubt` without having voted, if a rewired bus is on its way to a survivor. Variants with such a doubt rose from 50 to 84.
A bus with such a way, which is still joining at the deadline, waits for its tree before it reports a failure.
The sweep found such a doubt in seeds 93000638, 93009458, 93012386 and 93012501. Each time other buses had the session in doubt already, and this one used to log no answer at all.

**Tests.** In the controller's `switching`: `a_wiped_tree_that_is_joined_to_another_...`, `the_bus_that_joins_a_wiped_tree_...` and `a_moved_bus_does_not_pass_a_saved_failure_off_...`.

## Joined and parted again

In all seven the trees were parted again before the repeat, so that the forecast fitted the tree once more. And a line that old bundles bring back is not newer than any commit, and so was not noticed.

**Cause.** The bus went by the tree that it saw, and not by the tree of the bus whose word it had. That also caused the doubts above, in which the word was good and only the tree had changed since.

**Fix.** A recovery reply names an *informant*: the boot and the tree of a bus whose word it carries. Once its tree has changed, a bus takes the word on a session from before its boot only in two cases.
The informant is older than the forecast, and of a tree that the forecast names and that the bus has been in. Or the bus sees that tree, and a boot from before the forecast in it. The centre gives a session up only on the same terms.
A change is now also told by the trees that the bus and its informant have seen, whatever the revisions.

A third search drew joins, partings, old bundles, restarts and disks that held the vote. Of 20,000 variants, 3,139 had the false `failed` before, and none has it now. Those with a doubt in the other tree went from 521 to 528.
The four seeds above pass, as do 96011024, 96012445, 96013013, 96016908 and 96021963.

**Cost.** One more field in the recovery reply. And a leaf that is rewired within its tree [can doubt the session that the change has interrupted](a-moved-bus-reported-another-trees-failure.md).

**What failed.** Going by the boots as they are moved when the clocks jump: a bus whose clock had stood still then doubted sessions that it used to fail. And treating every session without an informant as another tree's, of which a bus says nothing if it had ended before the boot.
A bus without the forecast goes by its last tree from before any newer session. Keeping that even if it knew of none made seed 104000629 doubt, which is kept as `rumour-while-joining`.

**Tests.** `switching::a_wiped_tree_fails_no_repeated_forecast_however_it_has_been_joined_and_parted`, and `kept::a_restarted_bus_does_not_doubt_a_session_once_its_tree_has_other_buses`.

## What is left

A bus can still log the forecast and no answer. A second search, with other variants, found that in 7 of 20,000. In each the forecast was repeated, and the trees were joined and then parted again.
The bus had restarted since it logged the forecast, and its status showed `in_doubt`. No further fix was tried. The test is `known_issue_the_bus_that_joins_a_wiped_tree_and_parts_it_again_logs_no_answer`.
