# A fallback curve broke a limit that was not marked

Found by judging commits on real processes by a separate power flow.

**How it showed.** A silent load stopped, and its voltage rose as the commit had declared. A silent inverter there absorbed 96 kvar along its fallback curve, and another bus fell 0.008 pu under its limit.

**Cause.** The range took the fallback curve to be 0, which it is only within the bus's limits.

**Fix.** A bus that declares an excess of its voltage adds the curve's value there to the range, before it can vote. It allows half as much again, so that the range does not follow every step of the solver.

**Cost.** More room, but only beside a marked voltage.

**Tests.** `physics::a_fallback_curve_is_in_the_range_where_a_voltage_may_pass_its_limit`.
