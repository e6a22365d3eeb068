# A limit that was lowered under a cap came back

Found by a review of [the fix for foreign limits](a-cap-raised-and-wiped-a-foreign-limit.md), and shown with the driver against registers.

**Seen.** An owner lowered a limit of 70% to 20% while a cap of 40% had its place. The node raised it to 40%, and to 70% at the lifting.

**Cause.** Only the value had been written. The timer and the revert values were still the driver's, so the limit passed for its own.

**Fix.** A value that differs from what the driver left, under its own claim, is someone else's, unless the timer has put it there or a write may have landed late. If it is below the displaced limit, it takes that one's place. An inverter that had no limit before the order gets one in the same way.

**A fault of that fix,** found by tests on real processes. An inverter that had reverted to an order's cap and then lost its power showed the same, and kept that cap for good. A value that it has been set to revert to is now never someone else's.

**Not chosen.** Judging by the registers alone, which would also cover a host that is down. A request that stops as a cap is loosened leaves the same picture, and the old cap would then stay for good.

**Cost.** None in requests. A value that is raised is still undone.

**Test.** `a_limit_that_is_lowered_while_a_cap_has_its_place_stays_so` and `a_cap_is_still_the_driver_s_after_a_loss_of_power`.
