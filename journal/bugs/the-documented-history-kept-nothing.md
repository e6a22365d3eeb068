# The documented `[history]` table kept no history

Found by the review of 0.2.0's storage.

S13.

**Seen.** With the manual's `file = "data/history.db"`, the service lost every sample, and `validate` passed.

**Cause.** The path started at the bundle, which the service cannot write, and not at the data folder, as the real default did.

**Fix.** It starts at the data folder, the manual says `history.db`, and `validate` exits with 1 if the file's folder is missing. The node still starts, since no session may wait for the history.

**Test.** `the_documented_history_is_kept_in_the_data_folder` copies the table from the manual.

**Cost.** A relative `file` in an existing `node.toml` means another place.
