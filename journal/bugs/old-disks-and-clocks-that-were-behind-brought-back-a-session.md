# Old disks and clocks that were behind brought back a session

Found in the review of [the fix for K4](a-restart-of-the-whole-tree-stranded-a-changeover.md), which caused it. A tree that was restored from backups applied the session on them again, over a newer one, if its clocks were behind by any large amount when it started.
Hosts without a clock of their own start like that.

**Cause.** A boot counted as being in a commit's lull if its stamp was no later than the lull's end. One from 1970 was.

**Fix.** The stamp must not be from before the session's time of issue either, apart from the 13 s by which a client and the tree may differ.

**Cost.** A tree whose clocks are behind after a restart in a changeover waits for the next commit, as in 0.2.0.

**Left.** Old disks, with clocks that have been set back into the lull itself. Nothing tells that from a short restart.

**Test.** `restarts::a_tree_with_old_disks_and_clocks_that_are_behind_goes_back_to_no_session` in the controller.
