# A change after a restore undid half a rotation

Found by tests of the operator's tools on real processes.

**How it showed.** The workstation was lost while step 2 of a rotation had reached only some hosts. After the documented restore, `change` exited with 0, one host refused its bundle, and every session failed.

**Cause.** `change` wanted both ends of a link to have the very same keys. It made a new key for a link whose ends were a step apart, and gave both hosts the lower one's own keys. A node never returns to a step that it has left.

**Fix.** Ends that understand each other keep their own keys, so such a change leaves them alone.

**Set aside.** Moving both to the later step. The keys do not show which that is: after step 1 and after step 2 they are the same two, in the other order.

**Cost.** None that was measured.

**Test.** `a_change_leaves_each_host_at_its_own_step_of_a_rotation`.
