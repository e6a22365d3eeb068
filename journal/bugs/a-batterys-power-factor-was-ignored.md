# A battery's least power factor was ignored

Found by a review of [the fix for inverters](a-nameplates-power-factor-was-ignored.md).

**Seen.** A battery with a least power factor of 0.8 could be told 4 kvar at 0 kW, which it would not give. Only a measured miss showed that, 20 s later.

**Cause.** The limit is a cone on each side of 0. The two are not convex, so both drivers dropped it for all but solar inverters.

**Fix.** A range that only gives power gets the exact cone. One that may draw gets the reactive power that its point nearest to 0 allows. For a range on both sides of 0 that is none, and no other convex set holds all of it. The SunSpec driver reads all four quadrants.

**Not chosen.** Solving without the limit and then taking the nearer side, as for two rates in VA. That uses the device better at high power. But wherever reactive power is wanted near 0 kW, the bound from the first solution is out of reach, and every session would fail as `unproved`. This was reasoned, not measured.

**Cost.** Such a battery mostly gives no reactive power, so a feeder that needs it must curtail or fails its session. Promise 5 is about that narrower problem.

**Test.** `a_battery_keeps_to_its_least_power_factor_wherever_in_its_range_it_is_told_to_go` and `a_battery_s_least_power_factor_is_reported`.
