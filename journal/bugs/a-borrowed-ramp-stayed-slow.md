# A borrowed ramp stayed slow

Found by testing on real processes, and by reading the code for what else could leave it so.

**Seen.** A node that got SIGTERM in a changeover left a battery's `WRmp` at 1%, and after a rollback to 0.3.0 for good. A cap that came in a changeover could leave it so for as long as the order stood.

**Cause.** [The ramp](every-changeover-dropped-a-battery.md) has no timer, and a node stopped without ceremony. Parking gave it back in its last write. If that one failed, the device counted as parked, and only got renewals.

**Fix.** A reading tells whether the ramp is lent. A node that stops cuts off the writes that are under way, reads those devices, and sends a fallback to each that still has its claim. Parking gives the ramp back first.

**Not chosen.** Letting the changeover finish before the stop: a neighbour's lost device can hold it for most of a minute.

**Afterwards.** A kill followed by a lost disk needed [a receipt](a-lost-disk-kept-a-borrowed-ramp.md).

**Cost.** A stop in a changeover takes up to 5 s. The battery then drops its power at its own rate, as it would without the ramp.

**Test.** `a_node_that_is_stopped_in_a_changeover_gives_a_battery_its_ramp_back` and `a_borrowed_ramp_slows_no_cap_wherever_its_writes_stop`.
