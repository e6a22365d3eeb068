# A restart of its home cost a client its setpoint

Found by tests of rolling upgrades on real processes. Release 0.3.0 does the same.

**Seen.** With standbys and the default timers, a battery that polls every 10 s went to its own power for 12 s, in three of six restarts of its home.

**Cause.** Three losses of time added up. The control that it had fetched was already up to 7.5 s old. After one poll had found no server, the standby held the next for 4 s. And the standby handed the shard back during that wait, so that poll was lost too.

**Fix.** A renewal that has not been fetched is replaced at every visit, so a client gets one that is at most 2 s old. A first poll is answered as soon as the setpoint has been repeated. A standby keeps the shard until each client follows its own control. It waits a third of `revert_s` for a first poll, and 4 s to notice that.

**A fault of that fix,** found by tests on real processes. The wait was at first a whole `revert_s`, so a client that reached only its home lost its setpoint. A bare third then handed back during the answer to a poll.

**Still open.** With a poll of a third of `revert_s`, one missed poll leaves little to spare, and two are too many.

**Cost.** A handback waits for a poll, or for a third of `revert_s` if a client is dead. No more controls are sent than before.

**Test.** `a_control_outlasts_one_missed_poll_and_a_successor_s_first_answer`.
