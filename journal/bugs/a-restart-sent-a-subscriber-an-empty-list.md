# A restart sent a subscriber an empty list

Found by tests on real processes.

**Seen.** A battery left its cap for 2 s.

**Cause.** Only the first poll waited for the supervisor.

**Fix.** A subscription counts as a poll, and its first notification waits as long.

**Cost.** That notification is 4 s later.

**Test.** `a_subscriber_s_first_list_after_a_restart_has_its_setpoint`.
