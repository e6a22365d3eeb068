# A dead timer went unseen under load

**How it showed.** `a_device_whose_timer_is_dead_holds_its_neighbour_until_it_is_mended` failed once on a busy machine: the neighbour applied session 2 while the device still held session 1.
It passed 64 of 64 times with cores to spare. With 64 copies on one core it failed so in 7 of the 59 that ended.

**The cause.** A dead timer showed only in a reading that was *asked for* after the timer should have run out, while any failure after that moment counted as a lapse.
Our guess was one missed reading. In virtual time, `supervisor/tests/timers.rs` found three ways, and the first needs no reading to be missed:

| the failure that counted | first seen with |
| --- | --- |
| The release is refused just after the moment, and its reading was asked for just before. | answers that take 0.6 s, and a timer of 4 s |
| The first reading after the moment goes unanswered. | two missed readings in a row |
| The host stalls in each reading, and takes its own timeouts for silence. | stalls of 4 s |

**The fix.** A device that last showed a setpoint lapses only when it has also missed three readings in a row, in none of which the host has stalled. A refused write counts for nothing.
Three readings take 10 s, so that delays no device that has been silent for most of its timer.

**What no rule can see** is a dead timer in a device that is silent too. The contract asks for timers that work, and a make whose timer does not can be given the `control` `untimed`.
