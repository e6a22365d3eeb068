# A new session was written off as forgotten

Found by the sweep.

K9, and seed 20068545 of K5. A calm session failed with "the controllers that could have committed it have restarted since it began", although it had begun after every boot.

**Cause.** Old bundles had given the buses different versions, and the tree had never committed. An answer from another version rules out no session that the bus has heard of.
The centre was still joining when the forecast came, so its watermark took in the new session.

**Fix.** A watermark is no higher than the bus's boot, unless some bus has seen a later vote. Reports already relied on that.

**Test.** `kept::no_session_is_written_off_while_a_tree_without_a_commit_is_joining` in the simulator. One of its seeds in 50 failed.

**What is rightly written off (K44).** A timekeeper loses its disk, and then gets the centre's decision too late. It may have taken that decision and released before, with its message lost, or never have seen it.
No bus can tell these runs apart. `failed` is false in the first, and a commit would be late in the second, so the voters stay in doubt. The model check's `is_written_off` is for this case, and has nothing to do with changes.
