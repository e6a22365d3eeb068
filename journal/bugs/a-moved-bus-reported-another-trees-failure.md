# A moved bus reported another tree's failure

X23, and half of K47. A bus applied a session, was moved to another tree, and lost its disk. It then reported that session as failed, because its new tree had failed it.

**Cause.** A bus with an empty disk takes its neighbours' word for where it has been.

**Fix.** If the forecast is older than its boot, such a bus compares the buses of the tree that it sees with those of the trees that the session was for. If they differ it reports `in_doubt`.
It waits until it has caught up and can tell, unless a neighbour is down. If the session had ended before its boot, only its status shows the doubt: in the log, that was doubt without a vote in strained seed 54000015.

**Left.** With a neighbour down, or after a second restart, it still believes its neighbours. Waiting for ever would cost every wiped bus its report whenever a neighbour is down.

**Tests.** `switching::a_bus_that_is_moved_and_loses_its_disk_does_not_report_its_new_trees_failure` in the controller, and `known_issue_a_moved_bus_...` beside it.
