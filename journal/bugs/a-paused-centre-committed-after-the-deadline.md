# A paused centre committed after the deadline

Found by the outside audit and the sweep.

X21 and K22. A centre whose clocks had stood still could commit late although the tree had another machine. The model check excused that after any restart.

**Causes.** A timekeeper that had lost its disk went by the centre's idea of the time, unless it had been given the forecast again. And a bus on the centre's own machine took the decision, in place of passing it on, if it had lost its vote.

**Fix.** A timekeeper that has restarted in the session also asks its own wall clock, with the time of issue that is part of the session's name. A bus that shares the centre's clocks always passes the decision on.

**Cost.** Such a timekeeper refuses a decision that is in time, if its own wall clock is far ahead.

**Left.** If every clock of the tree stands still, each bus sees exactly the run without a pause, which must commit. No fix is possible.
A device's revert timer does run on. But it runs only under a setpoint, so it tells nothing in a first session, to a tree that only advises, or after the fallbacks have taken over.

**Tests.** The searches `a_pause_and_a_lost_disk`, now without its excuse, and `a_paused_relay_that_has_lost_its_disk`. `restarts::known_issue_a_tree_whose_clocks_all_stand_still_commits_late` shows what is left.
