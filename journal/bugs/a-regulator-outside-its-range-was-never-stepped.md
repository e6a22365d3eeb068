# A regulator outside its range was never stepped

Found by fault tests on real processes, with a mock of a regulator.

**How it showed.** Its own control had left it at 8, and the case allows up to 6. Every session failed at 1.063 pu.

**Cause.** Every aim outside the range was refused, also on the way back.

**Fix.** An aim may lie between the range and the present one. It costs nothing.

**Test.** `a_stepper_outside_its_range_may_aim_back_and_no_further`.
