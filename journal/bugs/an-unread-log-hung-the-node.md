# A log that nobody read hung the node

Found by the review of 0.2.0's storage.

S9.

**Seen.** Once the pipe of standard error was full, the node stopped for good. Its API was silent, its devices fell back, and it ignored SIGTERM.

**Cause.** The event loop wrote the log itself.

**Fix.** A thread writes it, behind a backlog of at most 1 MB. Further lines are dropped, and counted in a later one. At an exit or a panic the node waits 2 s for the backlog, and 2 s for its last message.

**Test.** `a_log_that_nobody_reads_holds_up_neither_a_session_nor_the_end`.

**Cost.** A node that is killed can lose its last lines.
