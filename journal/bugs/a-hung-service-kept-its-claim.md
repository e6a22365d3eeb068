# A hung service kept its claim

Found by tests of the service on real processes.

**Seen.** With the reader of its log frozen, a copy issued nothing, and the spare stayed idle.

**Cause.** The log blocked the loop, and another thread renewed the claim regardless.

**Fix.** The loop says how long each step may take, and the claim is renewed only within that. The log is the node's, which drops lines.

**Cost.** None.

**Test.** `a_copy_whose_loop_hangs_loses_its_claim`.
