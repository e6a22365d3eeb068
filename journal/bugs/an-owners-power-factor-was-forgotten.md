# An owner's power factor was forgotten

Found by a checker of recorded requests, on real processes.

**Seen.** A hand-back exited with 0, and left `PFWInjEna` off. That followed a lost disk, a cap by a host without the lease, and the return of a home whose standby had missed a hand-back.

**Cause.** Only the memo knew that the driver had switched it off. A host without the lease saves none. The standby's memo did not change as it switched the power factor off again, so [the home's passed for the newer](a-standby-that-was-away-spread-old-settings.md).

**Fix.** The driver first leaves a [receipt](a-lost-disk-kept-a-borrowed-ramp.md) in that power factor's timer, and a hand-back goes by that too, even one that has been carried out before. The memo counts how often a power factor has been found on.

**Still open.** A power factor of model 123, or one with a timer of its own, has only the memo.

**Cost.** One write as it is switched off, and one at the hand-back.

**Test.** `a_hand_back_gives_the_owner_s_power_factor_back_after_a_lost_disk_too`, `a_power_factor_is_back_after_a_cap_that_the_holder_has_not_heard_of` and `the_memo_changes_whenever_a_power_factor_is_found_on_again`.
