# A reload from a hung disk froze the node

Found by reading the daemon for work with the disk on its event loop.

**How it showed.** While a file of the bundle could not be read, a reload stopped all sessions, renewals and answers.

**Cause.** The bundle was read on the event loop.

**Fix.** Another thread reads and checks it, and the end of the process waits for no such thread. The identity for IEEE 2030.5 is still read once more on the loop, just after that check. It costs nothing.

**Test.** `a_node_carries_on_while_a_reload_waits_for_its_files`.
