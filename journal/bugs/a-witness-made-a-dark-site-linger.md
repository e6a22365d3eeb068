# A witness made a dark site linger

Found by tests with one faulty host. A witness told restarted standbys that a dark host's timers were 65,535 s long. The next bus would have gone without setpoints for 37 hours.

**Cause.** A host believed and saved any member's word on a host that it had not heard. A candidate's own holdover had no bound either.

**Fix.** For each shard, one member is believed only if it could stop that anyway: it is a candidate, or the majority needs it. A word is saved and passed on once two members agree, or if its teller can run every shard concerned. A holdover is cut to the longest that can be set.

**Cost.** Hand-written timers that differ are forgotten if all but one witness have lost them, where it took all before.

**Test.** `slow_paths::one_witness_cannot_make_a_standby_wait_out_long_timers`.
