# Keys, tokens and the case were never synced

Found by the review of 0.2.0's storage.

S7.

**Seen.** Ten seconds after `provision` had exited with 0, 19 of 23 files were empty on the disk, among them the only copy of the keys.

**Cause.** `provision`, `change`, `rotate-keys` and `access-list` renamed their files into place, and synced nothing.

**Fix.** [The transaction](an-interrupted-change-was-lost.md) syncs every file before its commit, and every folder before its report. Over 1,000 files are synced with their file system, in one call.

**Tests.** `every_file_is_synced_before_the_commit_and_its_folder_before_the_report` reads the order from a trace of the system calls; no power was cut. Also `provision_survives_every_fault`.

**Cost.** These commands now wait for the disk.
