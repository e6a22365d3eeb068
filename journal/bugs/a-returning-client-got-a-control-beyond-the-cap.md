# A returning client got a control beyond the cap

Found by tests on real processes.

**Seen.** After a missed poll, an inverter began a control of 6.57 kW under a cap of 0.

**Cause.** Nothing is written to an absent client, so its last renewal stayed listed.

**Fix.** An absent client's controls are cancelled if one is beyond the cap. Its default control then holds it.

**Cost.** None.

**Test.** `a_client_that_returns_gets_no_control_beyond_a_cap`.
