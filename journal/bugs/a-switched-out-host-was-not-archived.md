# A switched-out host was not archived

Found by tests of the history on real processes.

**Seen.** A host answered with 0.056 kWh, and `history` gave 0, with exit code 0.

**Cause.** The history used the list of hosts that want forecasts.

**Fix.** The archive and the command use the whole roster.

**Cost.** None.

**Test.** `a_switched_out_host_is_asked_for_its_history`.
