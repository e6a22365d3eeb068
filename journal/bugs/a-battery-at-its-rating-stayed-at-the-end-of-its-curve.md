# A battery at its rating stayed at the end of its curve

**Found.** By `sweep --mixed`, seed 2100004381, with no fault. A voltage stayed 0.011 pu under its limit throughout every applied session.

**Cause.** The battery was proved at 3.19 kW and 1.18 kvar, which is its rating. The changeover lowered its voltage, its curve asked for 1.50 kvar, and that cost 0.13 kW. The line's resistance is 3.3 times its reactance, so the voltage fell further. The curves had a second equilibrium.

**Fix.** A curve ends where it would take real power's place. An inverter in the upper half of its voltages keeps all of it, since giving up power is what helps there.

**Cost.** A device near its rating answers the weather with less reactive power. Such an inverter [could still be held](an-inverter-at-its-rating-stayed-at-the-end-of-its-curve.md) at the injecting end of its curve.

**Test.** `a_battery_at_its_rating_does_not_stay_at_the_end_of_its_curve`.
