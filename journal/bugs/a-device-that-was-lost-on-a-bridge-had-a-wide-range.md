# A device that was lost on a bridge had a wide range

**Found.** By `sweep --curves --caps --device-request-ms 20`, seed 947040091.

**Cause.** The driver took any curve that was no session's for one that the device keeps. So sessions kept room for 44% of its rating either way, for as long as it was silent.

**Fix.** A bridge's curve does not count, if it has a timer and reverts to the fallback.

**Cost.** None.

**Test.** `a_device_that_is_lost_on_a_bridge_is_not_taken_to_keep_that_curve`, and `a_device_that_is_lost_on_a_bridge_has_a_narrow_range`.
