# A restart of the whole tree stranded a changeover

Found by the review of 0.2.0's checks. The lull that is described here [has since been deleted](../evidence.md#the-lull), so such a tree waits for the next commit again.

K4, and part of K38. All controllers were down for 3 s while a commit crossed the tree. With every disk intact, 27 of 30 buses then stayed under local control until the next forecast, five minutes later.

**Cause.** With no survivor, a bus releases for a saved commit but does not apply it. Every disk may be old, and a newer session may have been applied and forgotten.

**Options.** These were weighed by argument, and only the last was built.
- *Apply a commit that is still within its deadline.* A tree whose disks are all restored goes back a session, if the next had followed within the minute.
- *Read the devices first.* A device that has fallen back, or has the same setpoint in both sessions, tells nothing, and nor does a bus without devices.
- *Make it true that no newer commit exists.* A commit begins a *lull* of 20 s in which no bus votes in a newer session. A bus that has booted by then has survived all that came after.

A lull after every commit would break clients that publish every few seconds. So there is one only if the forecast came at least four minutes after the one before.

**Cost.** A forecast that follows within 20 s of such a commit waits for the rest of them. A byte or two in the commit, on the wire and on disk. The lull rests on the wall clocks, as all does after a restart of the whole tree.

**Left.** A tree that stays down for longer, or gets its forecasts more often, still waits for the next commit. Its buses [no longer release](a-restart-released-setpoints-with-no-new-commit.md#a-release-that-made-way-for-nothing) for a commit that none can apply, so only those that had released already are under local control.

Those cannot be helped. In one run, the tree stops while a bus has released for session 2, and is back 40 s later. In another it finishes that changeover, gets forecast 3, applies it, stops while that bus has released for session 4, and is back at the same
moment with backups of the first run's disks. Disks, clocks and that bus's devices are the same, and so are all devices once their timers have run out. The first run wants session 2 applied, and in the second that breaks promise 4.
Only a lull rules out the second run, and one that is longer, or follows every commit, makes a prompt forecast miss its deadline.

**Test.** `restarts::a_tree_that_restarts_in_a_changeover_changes_nothing_until_the_next_commit` in the simulator.
