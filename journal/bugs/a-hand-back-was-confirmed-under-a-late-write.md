# A hand-back was confirmed under a late write

Found by tests on real processes, behind a slow gateway.

**Seen.** The write that switches a setpoint on got no answer. A hand-back then showed `complied` at once, and the write landed 8 s later. An `untimed` battery discharged 19 kW for good.

**Cause.** One reading without a setpoint made the device its owner's, with all that came later. A release waits for writes in doubt, and a hand-back did not.

**Fix.** It waits for the same: this host's unanswered writes, and those of former holders. A host that cannot learn of those waits for `write_delay_s` from its start.

**A second cause.** On real processes that wait then never ended while `order` was waiting. Each delivery moved the next visit into the past, which passed for a stall of the host, and a stall does not count towards `write_delay_s`. A delivery now only asks for a reading.

**Cost.** A hand-back just after a start, a takeover or an unanswered write takes `write_delay_s` longer. One that came 3 s after a home's restart met both a takeover and a handback, and took 25 s in place of 5, which is beyond the default wait of `order`.

**Test.** `a_hand_back_waits_for_a_write_that_may_yet_land`.
