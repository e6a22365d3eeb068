# A silent load that its forecast barred was proved at 0

Found by judging commits on real processes by a separate power flow.

**How it showed.** A table switched off a load of 100 kW that was silent. Its room went to a battery, and a line carried 155%, unmarked.

**Cause.** `Device::fallback` took a range that ends at 0 for a full or empty battery, and so did the plant.

**Fix.** No bound bears on a fallback or a range. The sliver of range that an unread battery was given, to escape that rule, is deleted. Only a `soc` says that a battery is about to stop, and that moves its expected point alone.

**What failed.** At first a full battery was expected at its preferred 20 kW. Two limits were then exposed to what it really did, which was nothing.

**Cost.** A silent battery that is really full takes room for the charging that it prefers.

**Tests.** `physics::a_silent_device_goes_on_drawing_although_its_forecast_bars_that` and `no_bound_of_a_forecast_bears_on_a_lost_device`.
