# A wiped tree that was joined to another failed its own commit

Who found it was not recorded.

**Open.** Three buses apply a session, and all restart with empty or old disks. Another tree, which never had that forecast, is joined to them. The forecast is then repeated, and all three report `failed`.
The clocks are right, and it also showed with 70 s between the restart and the join. The session is not committed again.

**Cause.** The other tree's survivors have not voted, which proves nothing about this one. Two rules allow for that: the rewired bus discounts such an answer, and the others note the change in their watermarks.
But both cover only the sessions that the bus has heard of by then, and not one from before its boot that it hears of later.

If the forecast is repeated before the join, the two buses that stay up report `in_doubt`. The rewired one, whose disk has no vote, has logged the forecast and gives no answer.

**What failed.** Both rules were made to cover every session from before the boot. That ended the false `failed` in all 12 variants that had it, but most buses then reported nothing,
and five tests of `switching` failed, among them those that keep old bundles from joining two sessions.

**Tests.** In the controller's `switching`: `known_issue_a_wiped_tree_that_is_joined_to_another_fails_a_repeated_forecast` and `known_issue_the_bus_that_joins_a_wiped_tree_to_another_does_not_report_its_doubt`.
