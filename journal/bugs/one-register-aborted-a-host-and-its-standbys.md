# One register aborted a host, and then its standbys

Found by the review of 0.2.0's device driver.

D4.

**How it showed.** An inverter's `VarSet_SF` read 400. Four of seven hosts aborted, as each took the bus over.

**Cause.** Any scale factor was believed. The step was infinite, and rounding to it gave NaN.

**Fix.** A control whose scale factor or rating is impossible counts as missing, so the device is left out.

**Test.** `a_device_with_an_impossible_scale_or_a_missing_point_is_not_driven`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.
