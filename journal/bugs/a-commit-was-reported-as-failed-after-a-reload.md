# A commit was reported as failed after a reload

Found by the sweep.

A3 and K7, which is sweep seed 20066177. After lost disks and a change of bundle, buses reported a session as failed that others had applied.

**Causes.** A bus dropped the mark of *forgotten* sessions when its tree changed. If the tree changed back, the centre closed such a session as failed.
And a bus took a neighbour's word that sessions were closed while it set that neighbour's commit aside, so that the commit looked passed over.

**Fix.** The mark outlasts a change, and "closed" waits for as long as a commit of the same version does.

**Tests.** `restarts::a_forgotten_session_stays_so_when_the_tree_changes_and_changes_back` and `restarts::a_commit_that_is_set_aside_does_not_look_passed_over` in the simulator.
