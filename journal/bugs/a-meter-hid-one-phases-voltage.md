# A meter hid one phase's voltage

Found by tests of the drivers on real processes.

**Seen.** One phase stood at 1.09 pu, and the bus showed no `beyond_limit`.

**Cause.** Only the mean was kept.

**Fix.** The lowest and the highest phase are judged, also one that has lost its supply.

**Cost.** None.

**Test.** `each_phase_of_a_meter_is_held_to_the_limits`.
