# A session failed for want of a device that was back

Found by sweeps with a session every 2 s.

**How it showed.** A session failed at 60 s "for want of devices that are out of reach", although the device had answered after 2 s.

**Cause.** A device that misses a session's probe stays out of it, so that one which comes and goes cannot unsettle it. That also held where the session had no solution without it.

**Fix.** Such a session takes the device in, as it does one whose answer to the probe is late.

**Cost.** None was seen. The session would have failed.

**Test.** `room::a_session_without_a_solution_takes_in_a_device_that_has_come_back`.
