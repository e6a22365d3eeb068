# `change` lost a confirmed change, or left a case that nothing read

Found by the reviews of 0.2.0's inputs and storage.

I8 and S6.

**Seen.** Two runs at once both exited with 0, and one change was gone. A kill between two renames left a case that was half old, a new bus on the wrong host, or affected hosts that no run named.

**Cause.** No lock, and one rename for each file, with the placement and the list of hosts only in memory.

**Fix.** `crates/tools/grid/src/transaction.rs`, for every command that writes a case or keys. It locks the folders, writes aside, syncs, and commits with one rename of a plan that holds the report.
Whoever next opens a folder moves the committed files into place, so a case can always be read. The next run of the command prints the report, and other writers are refused until then.
Each folder has its own hidden copy, so keys never pass through the case's folder or disk. Swapping whole folders was rejected: they hold the operator's other files, and may be mount points.

**Tests.** `a_change_survives_every_fault` kills the command at each write, rename and removal, and fills the disk at each write and sync. Also `changes_that_run_at_once_are_all_kept` and
`no_other_command_writes_until_an_interrupted_one_has_been_finished`.

**Cost.** Room for a second copy of the files that change. The tests need strace.
