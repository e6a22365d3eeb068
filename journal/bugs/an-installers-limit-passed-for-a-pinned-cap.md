# An installer's limit passed for a pinned cap

Found by tests on real processes of [the fix for older devices](an-older-device-left-its-cap-with-its-host.md).

**Seen.** A limit of model 123 without a timer was switched off at first contact, if `VArPct_RvrtTms` was 600.

**Cause.** Any length in that timer counted as the claim of a cap that had since been lifted.

**Fix.** Only a length that this host could have chosen counts, from two thirds of `revert_s` to all of it. Any counts if the memo has the device as pinned, since the timers may have changed.

**Still open.** An installer's timer of 20 to 30 s, with the default. Model 123 has no register that every make implements and that could hold a mark without effect. Leaving every such limit on would keep a lifted cap after a lost disk.

**Cost.** After both a lost disk and a change of `revert_s`, a lifted cap stays until the next session.

**Test.** `an_installer_s_limit_beside_a_timer_of_reactive_power_is_no_pinned_cap` and `a_cap_that_was_pinned_under_other_timers_is_known_by_the_memo`.
