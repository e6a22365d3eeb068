# Half a setpoint stayed in an untimed inverter

Found by tests on real processes.

**Seen.** After a kill between two writes it kept its reactive power alone, unreported.

**Cause.** Only an adopted half was released, and without a timer only a whole setpoint is adopted.

**Fix.** It is released once the host has the lease.

**Cost.** None.

**Test.** `a_half_that_no_timer_ends_is_released_without_an_order`.
