# A release was confirmed for a device that held the old session

Found by the review of 0.2.0's device driver.

D8.

**How it showed.** A device that had lapsed was given session 1 again, just as forecast 2 arrived. For 5 s it held session 1 beside a neighbour's session 2.

**Cause.** A release trusted the reported state `lapsed`, but a probe can end a visit that has written a setpoint, without a report.

**Fix.** The state becomes `unconfirmed` when a setpoint is sent.

**Test.** `a_device_that_had_lapsed_and_has_been_given_its_setpoint_again_is_really_released`, in `crates/core/supervisor/tests/visits.rs`.
