# A restart undid a move by hand

Found by fault tests on real processes, with a mock of a regulator.

**How it showed.** An operator lowered a regulator by four steps. Its node restarted and raised it again, with no commit: 1.063 pu.

**Cause.** A restarted controller repeats its last order, and only memory knew that it had been met.

**Fix.** The stepper's record notes the order that it has met. That record now changes twice in each changeover.

**Test.** `a_restart_does_not_undo_a_move_by_hand`.
