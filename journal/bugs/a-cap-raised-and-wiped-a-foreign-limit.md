# A cap raised and wiped a foreign limit

Found by a review, and by tests on real processes.

**Seen.** An inverter with an installer's limit of 3 kW first answered under a cap of 5 kW. It gave 5 kW, and 9 kW after the lifting. The same followed from a lost disk, from a limit that was set just before the cap or changed under it, and in any handed-back inverter that is `untimed` or driven by its limit.

**Cause.** [The memo](a-foreign-limit-was-switched-off.md) took any limit for the driver's as soon as there was a cap to keep, without a look at the registers, and knew only the limit beside `WSet`. What the cap had overwritten was on the disk alone.

**Fix.** Each visit first tells from the registers whose the limit is, and then chooses the controls. A foreign limit beside `WSet` is no longer overwritten: `WSet` reverts to the cap. An `untimed` inverter is parked without its fallback's limit. Where the limit carries the setpoints, one that is switched on after a hand-back is the owner's: a cap is no looser than that, and puts it back.

**Cost.** Where the cap must take the limit's place, a lost disk still loses that. A limit that an owner had set under release 0.3.0, in an inverter that is driven by it, is not known to be the owner's.

**Test.** `an_owner_s_limit_is_never_raised_by_a_cap_and_is_back_after_it`, `a_foreign_limit_that_is_first_found_or_is_changed_under_a_cap_is_kept` and `a_foreign_limit_outlasts_a_disk_that_is_lost_under_a_cap`.
