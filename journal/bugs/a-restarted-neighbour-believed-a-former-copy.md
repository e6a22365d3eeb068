# A restarted neighbour believed a former copy

X7 and K26.

**How it showed.** Without standbys, a node was cut off and replaced. When its neighbour restarted and was reached by the former copy first, it took that copy's old state and votes for true.

**Cause.** A link knew the highest epoch of its neighbour only in memory.

**Fix.** A host saves those epochs, in one more record for each bus at its border. After a restart the link refuses a lower one, which is then displaced as before.

**Cost.** One small write for each restart of a neighbour. Nothing waits for it. A node whose clock has been set back must now outbid its own old epoch even if its neighbours have restarted too.

**What remains.** A neighbour that has lost its disk knows no better. In the other cases of [the guarantees](../../docs/operate/guarantees.md#two-copies-of-a-node) the former copy is cut off. It cannot tell a cut from a replacement, and must keep its setpoints.

**Tests.** `a_neighbour_that_has_restarted_does_not_believe_a_former_copy`, and `known_issue_a_former_copy_that_is_cut_off_calls_a_commit_failed`.
