# A restarted neighbour believed a former copy

Who found it was not recorded: the documents of 0.2.0 already had it.

X7 and K26.

**How it showed.** Without standbys, a node was cut off and replaced. When its neighbour restarted and was reached by the former copy first, it took that copy's old state and votes for true.

**Cause.** A link knew the highest epoch of its neighbour only in memory.

**Fix.** A host saves those epochs, in one more record for each bus at its border. After a restart the link refuses a lower one, which is then displaced as before.

**Cost.** One small write for each restart of a neighbour. Nothing waits for it. A node whose clock has been set back must now outbid its own old epoch even if its neighbours have restarted too.

**A former copy that is cut off** called a committed session `failed`. If it had a whole tree, it also went on committing there, and took the devices back from its successor. But the devices can tell it: a successor gives each the mark that follows its own.
While it finds that mark, it now acts as if a neighbour had told it of a second copy. It reports doubt, and a whole tree needs the lease of the host's other neighbours. A device that resets its timer to just that length has the same effect, until it is marked again (`known_issue_such_a_mark_makes_a_whole_tree_wait...`).
At first that doubt never ended: the controllers were no longer told that they were alone, and showed every later failure as `in_doubt` (`a_device_that_only_seems_to_have_a_successor_s_mark...`).

That wait stays. The host finds the next mark and no setpoint, and hears no neighbour, just as when a successor has marked the device and released it for a commit. Writing is right in the first run, and breaks promise 2 in the second.
The old bug was the worse: in a simulated whole tree that heeded no mark, the former copy put its old session back over the successor's for 59 s, and adjacent buses held both for 2 s. With the mark, neither happened.

**Four seeds of the sweep** came back to this.

| seed | what the trace showed | now |
| --- | --- | --- |
| 810000200 | Both copies had the epoch 0, as two machines do whose clocks were never set. Random names broke the tie, but the neighbour saved only the epoch, so after a reload it took the former again. | A link accepts one incarnation with each epoch. The second is told so, and outbids. |
| 810000615 | The neighbour lost its disk, and the successor died. The former copy regained the lease, finished the changeover of session 1, and vouched that it had not voted in session 2. Its device had the successor's mark all along. | A shard that meets a restarted neighbour after a gap in its lease reads its devices. If one has that mark, the shard is displaced, and comes back as after a restart. |
| 810000155, 810003164 | The neighbour's disk was emptied, or the record of the epochs was torn. The former copy had found no mark, and answered before the successor. | Open. The first passes now, but only because its timing has moved. |

Our wrong guess was that the former copy had won its buses back by the rules in the three seeds with a stale iterate, and that the check was at fault. It was not.

**What cannot be mended.** A neighbour that has lost its disk knows no better. Take one run in which the former copy was merely cut off, and one in which a successor ran meanwhile, marked no device that the former reaches, and is silent now.
The two live hosts have the same memory and get the same messages in both. In the first, promise 4 needs the neighbour to believe that copy, and in the second it forbids that.
Waiting for a higher epoch helps only while the successor is up, and in 810003164 it was paused. Only a third host's memory can tell, which is what standbys have (`known_issue_a_former_copy_that_finds_no_mark...`). And a former copy that shares no device with its successor sees just what it would if its neighbours had died. Then promise 3 wants `failed`, and a whole tree must go on committing.

**Tests.** `a_neighbour_that_has_restarted_does_not_believe_a_former_copy`, `a_former_copy_that_is_cut_off_but_finds_its_successor_s_mark...`, `a_former_copy_of_a_whole_tree_stops_at_its_successor_s_mark`
and `known_issue_a_former_copy_that_is_cut_off_from_its_devices_too...`.

**Four more seeds.** Each shrinks to a second running copy without standbys, which the fault model excludes. Their tests are in the simulator's `kept/two_copies.rs`.
This is read from their faults and events. None was traced through the code.

| seed | faults | result |
| --- | --- | --- |
| 471004497 | The centre of two buses comes back with a disk from before its commit, and the former copy of the other bus is heard again. | It takes a stale iterate, and session 1 is applied under a second candidate, whose votes are not on record. |
| 471005680 | A host whose clock is three hours behind is replaced while its only witness is down. That comes back with an old disk. | It takes a stale iterate. |
| 471008247 | A former copy misses session 2. It is heard again 14 s after its only witness has been replaced from an old disk. | Its battery is given the setpoint of session 1. |
| 471009157 | The centre's disk is full from its commit on, and its host is replaced twice. | A bus without devices releases session 1, and applies it again when the disk has room. |

The first two looked like what cannot be mended, which was a wrong guess. The argument above does not cover the third, since the successor had driven the same battery, and its mark should have told.

**The third is mended.** A witness that has forgotten the successor can grant the lease before the link has shown its restart. The former copy then marks the device as its own, which wipes out the evidence for giving way.
A bus whose device has a successor's mark now changes nothing after a gap in its lease, until a link of its component has been answered. The rules above then decide.
The first idea was to give way whenever a lease is regained beside such a mark. It was not built: a device that resets its timer during a cut would then displace a host that has no copy, and drop all its setpoints.
The test is `kept::two_copies::a_former_copy_beside_a_replaced_witness_writes_no_old_setpoint`.

**So are the first two.** In both, the successor's wall clock is behind, and the neighbour has forgotten the former copy's epoch. So it accepts the successor with a *lower* one, and the former copy then outranks that, with all its stale memory.
But the neighbour's hello names the incarnation that it follows. An end whose inquiry is unanswered, and which hears that a new incarnation of its neighbour follows another, now withholds its key and has its shard start anew.
That is a restart with an old disk, which the agreement bears. The wire is unchanged.

| option | verdict |
| --- | --- |
| Do so without the unanswered inquiry | The neighbour sees just the same of the former copy, and would restart too. Not built |
| Stay displaced, as for a higher rival | The higher end may be the successor, and the former copy would then keep the buses. Not built |
| **Start anew at once** | It mends 471004497 and 471005680, which the fix above alone does not |

Seed 571002209 was not looked at beforehand, and passes with the two fixes. We also ran 2,300 random scripts on three hosts, each with a second copy and a restarted host, and half with a clock that is behind.
The same one failed before and after. So they show no harm, and are too weak to show a gain.

**Since then.** [571008397 is mended](a-successor-left-no-trace-of-its-commit.md). [571003566 is mended, and 471009157 explained](../failing-seeds.md#ten-seeds-that-were-left).
