# A power cut undid the end of a drain

Found by tracing a node's system calls. `drain --undo` was confirmed, and after a power cut the host was drained again.

**Cause.** Neither creating the file `drained` nor removing it synced its folder.

**Fix.** Both do, before the answer.

**Test.** `maintenance::a_drain_and_its_end_are_synced_off_the_event_loop`.
