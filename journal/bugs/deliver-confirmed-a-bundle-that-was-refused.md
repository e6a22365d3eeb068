# `deliver` confirmed a bundle that the node had refused

Found by trying the operator's commands on real processes.

**How it showed.** A bundle had a new token and a setting that needs a restart. The node refused the reload, `deliver` exited with 0, and the replaced token still worked.

**Cause.** `install` waited for the network's revision, which secrets and settings do not change.

**Fix.** It waits for a digest of the whole bundle, which the status shows. That costs one more serialisation at each start and reload.

**Test.** `a_bundle_that_the_node_refuses_is_not_confirmed`.
