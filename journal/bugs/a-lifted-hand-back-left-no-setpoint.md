# A lifted hand-back left no setpoint

Found by tests on real processes.

**Seen.** An inverter that was committed to 2 kW went on giving 8.

**Cause.** The hand-back overwrote the controller's order.

**Fix.** That order is kept, and the goal is computed from both. A neighbour cannot have gone on, since that takes a newer order here.

**Cost.** None.

**Test.** `a_device_comes_to_what_is_wanted_and_then_gets_only_renewals`.
