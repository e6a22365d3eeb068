# A dark site's capped setpoint was outside its range

Found by fault tests on real processes.

**How it showed.** An order capped an inverter at 0 kW, and it went on absorbing 8 kvar. Its site was cut off. The next commit left a bus 0.0047 pu under its limit, unmarked.

**Cause.** The range had a held setpoint's real and reactive power drop together. A cap lowers the real power alone.

**Fix.** `InjectionRange::holding` always adds the reactive power without any real power, since a standby need not know of the order. Real power that opposes its reactive power still comes only with that, so an upper voltage needs no further room.

**What failed.** Where the two powers have one sign, the reactive power left the step, and so the likeliest held point. The plant was then 0.0013 pu outside for 253 s. `held` takes it from the range's sides.

**Cost.** The true set is a trapezoid, and a range is a sum of steps. So it also holds the real power with twice the reactive power. With two of 21 sites cut off on 600 buses, 8 limits were exposed in place of 3.

**Tests.** `every_cut_of_every_held_setpoint_is_in_the_range`.
