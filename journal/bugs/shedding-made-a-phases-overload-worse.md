# Shedding made a phase's overload worse

Found by tests of the drivers on real processes.

**Seen.** A phase exported 110% of its rating. The load on it was shed, which took it to 131%.

**Cause.** The current was the worst phase's, and the direction that of the sum.

**Fix.** A reading has each phase's power. If the meter lacks those, the total gives a phase's direction only where the other phases could not carry it.

**Cost.** A message still names no phase, so devices on the other phases give way too.

**Test.** `an_overloaded_phase_has_its_own_direction`, `each_phase_has_its_own_voltage_and_direction`.
