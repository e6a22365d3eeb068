# A session was committed twice after a reload

A2. A commit was applied near the centre while the link to the rest was cut. Those buses lost their disks, came back with a bundle that lacked that line, and got the right one within the 60 s.
The centre then committed the session again, with other setpoints.

**Cause.** A bus that had found no survivor told the restarted centre that it recalled every session above its disk's. That is true only if it had searched the whole tree.

**Fix.** Such a recovery reply names the tree that was searched, and counts only in that tree. Never believing it would lose a tree's first session whenever the centre restarts in it.

**Cost.** A field in the recovery reply, which changes the wire.

**Test.** `restarts::a_search_of_part_of_the_tree_does_not_let_the_centre_decide_again` in the simulator.

**Left of K28: every disk lost before the time of issue.** With the client's clock 8 s ahead, a tree committed, lost all its disks 3 s later, got the forecast again, and committed other setpoints.
To each bus that is a new fleet which started 4 s before its first forecast, and must commit it. Only sitting out every forecast of a blank tree's first 13 s would tell them apart, and that would fail ordinary first sessions.
Test: `restarts::known_issue_a_tree_that_loses_every_disk_before_...`.
