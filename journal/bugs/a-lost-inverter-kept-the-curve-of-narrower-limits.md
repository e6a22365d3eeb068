# A lost inverter kept the curve of narrower limits

**How it showed.** An inverter with a curve was lost, and its bus's voltage limits were widened. It absorbed 13.7 kvar by its old fallback curve, and a line was 7.5% over its rating in every session, with no `proof_void`.

**Who found it.** A tester of the operator's tools, on real daemons.

**Cause.** The proof takes a fallback curve to be 0 within its bus's limits. That holds only once the device has been given the curve for those.

**Fix.** As with earlier caps, `change` and `provision` note the narrowest limits under which each device had a curve. Until the device has been found without another curve since its bus last changed, the limits are also proved
with what that curve gives at the estimated voltage. Nothing changes while the voltage is within the old limits.

**Cost.** The solver makes no room for that reactive power, so a session fails where it would break a limit, although other setpoints might not. That is how the case above ends. After a lost disk or another change of its bus,
an inverter that is lost just then is suspected again.

**What the first fix missed.** Its tester found the line 7.2% over its rating in two more ways. Any answer cleared the suspicion, although the inverter was lost again before the new curve was written, or refused that.
Now each reading tells whether it may follow another curve than its site's fallback. And a device that was removed and added again lost its limits, which are now kept as its caps are.

**Tests.** `a_lost_inverter_may_keep_the_fallback_curve_of_narrower_limits`, `bundles_remember_the_narrowest_limits_under_which_a_device_had_a_curve`,
`an_earlier_fallback_curve_is_reported_for_as_long_as_the_device_may_follow_it`, `an_earlier_curve_counts_until_the_inverter_is_found_without_it` and `a_device_that_is_removed_and_added_again_keeps_its_earlier_band`.
