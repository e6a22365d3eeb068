# No alert fired for a switched-out device

Found by fault tests on real processes.

**How it showed.** A device in a switched-out section ignored a cap. The metrics did not count it, and `status` exited with 0.

**Cause.** They counted only the buses whose controllers ran.

**Fix.** They count the same devices as the answer to an order.

**Cost.** None.

**Test.** `a_switched_out_device_that_has_not_complied_is_counted`.
