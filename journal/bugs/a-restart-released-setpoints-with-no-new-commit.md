# A restart released setpoints with no new commit

P4, X17, K39 and K40. A host that came back with an empty or old disk, or a standby that lacked the last vote, switched off devices that held the committed session. They stayed off until the next commit.
A bus with a sound disk did the same for some seconds, if it was killed just after its order.

**Cause.** A bus knew only from its own disk that it had released for a session, and wrote that only once the devices had confirmed the new setpoints. Without it, it released again.

**Fix.** Once a bus has released for a session, whatever its devices hold is of that session or a later one, so it need only remember that.
- It saves that before it gives the order.
- A recovery reply says what the asking bus has released for. The buses of a host lose their disks together, so each link also tells when the whole side behind it has released, and replies pass that on.
  It counts only in the tree that made the commit, so a rewired bus still releases.
- Such a bus may give no order until the next commit. So a supervisor without an order now releases a device that changes under its own mark.

**What failed.** Saving the bus's own release at once, before the neighbours', broke promise 2 in the model check. No neighbour may have heard of that commit, so a later incarnation could apply the older
session again, and a third could then believe the backup.

**Cost.** One sync of the disk in each changeover, up to two small messages on each link in each session, and fields in the message and the reply.

**Left.** A bus that has lost its disk still releases if no survivor has heard of its release, or the tree has changed since the commit. It cannot then tell which session its devices hold.

**Tests.** The model check's promise `Kept`; `restarts::buses_that_lose_their_disks_together_leave_their_setpoints_in_force` and `restarts::a_bus_that_is_killed_as_it_applies_leaves_its_setpoints_in_force` in the simulator;
`a_late_write_is_undone_although_there_is_no_order` in the supervisor.
