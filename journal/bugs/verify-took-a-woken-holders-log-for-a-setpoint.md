# `verify` took a woken holder's log for a setpoint

Found by the sweep.

Seeds 50096, 61103805, 71000080, 71100789 and 72019141 with `--failover`. The first two also pass since a successor [releases only for a commit that can be applied](a-restart-released-setpoints-with-no-new-commit.md#a-release-that-made-way-for-nothing).

**How it showed.** A holder woke from a pause with its clocks, and logged `apply`. Its successor, which lacked the vote, logged `release`. `verify` said that the bus "dropped its setpoints for no newer session".

**Cause.** The check was at fault. No device was told that session, so nothing was dropped. Nor can the line be kept out of the log, since a pause can fall between any check and the logging.

**Fix.** Such a release is allowed if a successor had started since the pause, the holder had woken within a lease's length and not stopped since, and no device of the bus had been told that session.

**Tests.** `a_successor_may_release_only_what_a_woken_holder_has_told_no_device`, and the kept runs `successor-before-apply` and `successor-long-before-apply`.
