# A hand-back left the cap of an `untimed` inverter

**Found.** By the first sweep that drew hand-backs, in 6 of 120 seeds with `--untimed --caps --device-request-ms 20`. It needs no fault. An inverter without a setpoint kept its `fallback_kw` for good, and showed `complied`. One with a setpoint kept its limit switched on at 100%.

**Cause.** The driver knows a limit for its own by its timer, and such a device has none.

**Fix.** While it is handed back, its case still names the cap. So a limit beside `WSet` that stands at that cap, or at 100%, is switched off.

**Cost.** Such a device is discovered twice in each visit while it is handed back. An owner's limit of just that value is switched off with the hand-back.

**Test.** `a_hand_back_ends_the_fallback_cap_of_an_untimed_inverter_and_no_other_limit`, and `a_hand_back_leaves_no_limit_on_in_an_untimed_inverter`.
