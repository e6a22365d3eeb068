# A limit beside model 124 was not read

Found by tests of the drivers on real processes.

**Seen.** A battery that published 8 kW was told 40.

**Cause.** `WMaxLimPct` of model 123 was read only beside model 704. `VAChaMax` and a load's rates were not read at all.

**Fix.** All three count.

**Cost.** A load with model 124 or 802 takes a request more for each.

**Test.** `a_device_that_is_driven_by_model_124_keeps_to_the_limits_beside_that`.
