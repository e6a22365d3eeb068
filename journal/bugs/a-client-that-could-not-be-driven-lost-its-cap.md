# A client that could not be driven lost its cap

Found by tests on real processes.

**Seen.** A battery that takes only `opModFixedW` lowered its rate of charge under a cap of 0, and then exported 6 kW. An inverter that takes only `opModMaxLimW` gave 9 kW under a cap of 2 kW after its host had lost its disk. A lifting never reached either.

**Cause.** Without usable ratings the default control was written in watts alone, and took the place of the one that the client obeyed. Only a write raised it again, and such a client gets none.

**Fix.** It is written in both modes, and follows a lifting while the client polls.

**Cost.** Without any ratings a share is of the case's rating, so a larger inverter gives more than its cap. It shows `unreachable` meanwhile.

**Test.** `a_battery_that_can_no_longer_be_driven_keeps_its_cap_until_that_is_lifted` and `an_inverter_whose_modes_are_unknown_gets_its_cap_in_both`.
