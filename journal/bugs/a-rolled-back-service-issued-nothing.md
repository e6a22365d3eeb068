# A rolled-back service issued nothing

Found by tests of the operator's tools on real processes, with the programs of 0.3.0.

**How it showed.** After `serve --history` had run, the service of 0.3.0 logged an unknown field in every period, and answered each post with 503.

**Cause.** The ledger holds the newest session with its rows, and those had gained `unattended_kw`. A row takes no unknown field. The test of the rollback covered only the nodes' files.

**Fix.** The ledger keeps those values in a list beside the rows, which 0.3.0 passes over.

**Set aside.** A step that deletes `service.db` would lose the list of sessions, and what the service has learned of the sun.

**Cost.** A copy of the rows at each save, and a second pass over the text at each read.

**Test.** `a_saved_session_keeps_its_rows_whole_and_in_the_last_release_s_columns`.
