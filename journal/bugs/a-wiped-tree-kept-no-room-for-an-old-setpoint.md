# A wiped tree kept no room for an old setpoint

The project's own known issues had it.

**How it showed.** A tree lost every disk, and a battery fell silent with its setpoint in force. A session 10 s later took it to hold nothing.

**Cause.** A tree that knew of no commit was taken to be new. Otherwise each first session beside a silent device would keep room for its whole rating.

**Fix.** The buses see the same in both cases, but the client does not: it goes on counting. A tree is now taken for new only in a session with the number 1, or once it has been up for the issue of such a one. A repeat of the first forecast from before the boot does not count.
The number only ever narrows a range that the former rule narrowed too, and spares no release.

**Cost.** If a new fleet's first session has another number and comes within 45 s of the start, it keeps room for all that a silent device can do.

**Left.** A client that counts from 1 again, within 45 s of the loss of every disk, with the same bundles. Nothing tells that from a new fleet.

**Test.** `stale_setpoints::a_tree_that_has_lost_every_disk_keeps_room_for_a_silent_device_s_old_setpoint`.
