# A power cut made the fallback cap an owner's

Found by a checker of recorded requests, on real processes.

**Seen.** An inverter came back from a power cut at its fallback cap, with its timers at 0. A hand-back then complied, and left that cap in it.

**Cause.** The driver knew its own limit by its timer.

**Fix.** One that the memo has as the driver's stays so while it stands at the value to which it reverts.

**Cost.** None.

**Test.** `a_cap_is_still_the_driver_s_after_a_loss_of_power`.
