# Dropped samples counted as no loss

Found by a reading of the code, while other gaps in the history were mended.

**Seen.** Without an archive, a question about a time over a week ago would give no rows, and exit with 0. The service would store such hours as empty.

**Cause.** An answer did not say how far back the host's samples go.

**Fix.** It has a header for that. `history` names the host, and the archive leaves a gap. A lost disk cannot be told from a new host, and still shows only as a time without rows.

**Cost.** None.

**Test.** `hours_that_a_host_dropped_before_they_were_archived_are_named`.
