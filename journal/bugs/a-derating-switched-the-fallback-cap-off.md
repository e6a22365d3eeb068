# A derating switched the fallback cap off

Found by a review of the driver.

**Seen.** With `WMax` below `fallback_kw`, the limit went off.

**Cause.** A cap of 100% or more was taken for none.

**Fix.** It then stays on as a share of the nameplate.

**Cost.** Such an inverter gives less than it might while it has no setpoint.

**Test.** `a_derating_below_the_cap_leaves_that_on_as_a_share_of_the_nameplate`.
