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

## A second look

The outside audit's `changeover_restart` still asks for this, and fails. Nothing was built or model checked: what follows is argument.

**No rule that goes by disks, clocks, devices and messages can do it.** In run A, every host stops at time *t*, when a bus without devices has released for session 2 and its neighbour still holds session 1. All are back 3 s later.
In run B the disks are copied at *t*, and the tree goes on. It applies session 2, and then session 3, which takes well under a second on a small tree. Its forecast is that of session 1, and so are its setpoints.
The tree stops at the same point of the changeover to session 4, whose forecast is that of session 2. It is back at the same moment as in A, on the copies.

The fault model allows both. Disks, clocks and setpoints are the same, and so every message is. A device's timer tells only when it was last renewed, which can be made to agree.
So the buses do the same in both. If they apply session 2, they break promise 4 in B, where session 3 was reported as applied. A design must therefore forbid run B, or find evidence elsewhere.

| design | verdict |
| --- | --- |
| Each forecast promises that no other is issued for a minute | It forbids B without a memory in the buses, which is what the lull lacked. But a second client or a corrected table breaks that promise, and wiped buses cannot hold it to it. Backups from when all clocks were ahead defeat it as they did the lull |
| Put the session into the length of the revert timer | There are five lengths, and they are the fence against former holders. B needs only a few more sessions |
| Take a repeated or retained forecast as the newest | A repeat may be of any session, and a broker's disk can be old too |
| Solve the held forecast again, as a new session | In B that forecast is stale, and buses would use numbers that belong to the client |
| Keep the newest vote in the machine's memory, outside the process | **The proof does not rule this out,** and it would pass the audit, which kills only processes. A host that finds it would speak as a survivor. But it is lost with the power, and says nothing of a standby or a second copy that has run meanwhile. It is the one left to try |

Publishing a new session ends the gap, and needs no evidence.
