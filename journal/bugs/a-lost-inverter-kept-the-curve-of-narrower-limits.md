# A lost inverter kept the curve of narrower limits

**How it showed.** An inverter with a curve was lost, and its bus's voltage limits were widened. It absorbed 13.7 kvar by its old fallback curve, and a line was 7.5% over its rating in every session, with no `proof_void`.

**Who found it.** A tester of the operator's tools, on real daemons.

**Cause.** The proof takes a fallback curve to be 0 within its bus's limits. That holds only once the device has been given the curve for those.

**Fix.** As with earlier caps, `change` and `provision` note the narrowest limits under which each device had a curve. Until the device has answered since its bus last changed, the limits are also proved
with what that curve gives at the estimated voltage. Nothing changes while the voltage is within the old limits.

**Cost.** The solver makes no room for that reactive power, so a session fails where it would break a limit, although other setpoints might not. That is how the case above ends. After a lost disk or another change of its bus,
an inverter that is lost just then is suspected again. One that is removed from the case and added again is not.

**Tests.** `a_lost_inverter_may_keep_the_fallback_curve_of_narrower_limits` and `bundles_remember_the_narrowest_limits_under_which_a_device_had_a_curve`.
