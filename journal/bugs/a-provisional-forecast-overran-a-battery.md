# A provisional forecast told a battery more than it could keep up

Who found it was not recorded.

**Seen.** With provisional forecasts and random faults, in 2 of 12 simulated cases, a battery was told a power that in an hour would have taken it over 80% of its capacity beyond its reserve. `verify` passed.

**Cause.** Only the real forecast was narrowed to the battery's reading, in the simulator and in `run`. A node did narrow a provisional row that had a reading, but as if no time would pass.

**Fix.** A provisional forecast is sent with the present reading, and narrowed to three quarters of what that allows, since it can be used 15 minutes later. `verify` poses the same problem.

**Cost.** A bus on its provisional forecast uses less of a battery that is short of energy or of room. A row [without a reading](a-battery-without-a-reading-got-its-whole-range.md) was another bug.

**Tests.** `a_bus_that_has_only_provisional_forecasts_does_not_overfill_its_batteries`, `a_provisional_forecast_counts_on_less_of_a_reading`.
