# A restart took a mirror for a limit

Found by tests on real processes.

**Seen.** Every session told an inverter 6 of its 27 kW.

**Cause.** Only the process that had seen model 123 follow model 704 knew it for a mirror.

**Fix.** That is in the driver's memo.

**Set aside.** Equal values prove no mirror, since a setpoint can be fitted to a foreign limit.

**Cost.** None.

**Test.** `a_mirror_of_the_driver_s_limit_is_known_after_a_restart`.
