# A rollback dropped a standing cap

Found by following the manual on real processes.

**How it showed.** Going back to the release before 0.3.0 freed capped inverters without a word.

**Cause.** That release has no orders, and the steps did not mention them.

**Fix.** The steps begin with `order status`, and stop while an order stands. An earlier release cannot be changed.

**Cost.** None.

**Test.** None, since only the runbook has changed.
