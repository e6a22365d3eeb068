# A lifted cap stayed in a device that was handed back

Found by a checker of recorded requests, on real processes under a split (F5).

**How it showed.** An inverter and a battery were handed back. In a split without a majority they were capped, and the cap was lifted. After the split they kept it for good, and showed `complied`.

**Cause.** A host that hears of a cap takes the hand-back off the device's record, so that it is repeated. The next holder began with the last copy of the former's records, from before the split, and that put it back.

**Fix.** A copy makes a device count as handed back only if it is newer than the host's own record.

**Cost.** A holder whose clock is behind can have its successor repeat a hand-back, which switches an owner's setpoint off.

**Test.** `a_hand_back_is_repeated_after_a_cap_that_came_and_went_in_a_split`.
