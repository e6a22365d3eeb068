# A removed cap stayed in the device for good

Found by the review of 0.2.0's device driver.

D5.

**How it showed.** After its `fallback_kw` was removed, a battery was told 40 kW and gave 4: 0.0416 pu under the limit, with no warning.

**Cause.** The cap's switch was never switched off, and without a cap in the case the driver did not look at it. The same held for the fallback curve and the slow ramp.

**Fix.** The driver knows its own cap and curve by how they revert, and switches off those that the case no longer has. Until then no setpoint counts as whole. An installer's limit is left alone.
Likewise, a reactive setpoint is released although the case has since fixed the power factor.

**Cost.** One more request in each reading of a device that has model 705 and no curve.

**Test.** `a_cap_and_a_curve_that_the_case_no_longer_has_are_switched_off`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.
