# A dead timer went unseen under load

**How it showed.** `a_device_whose_timer_is_dead_holds_its_neighbour_until_it_is_mended` failed once on a busy machine: the neighbour applied session 2 while the device still held session 1.

**What is known.** It passed 64 of 64 times with cores to spare. With 64 copies on one core it failed so in 7 of the 59 that ended, and in 10 of 51 with the daemon from before the host's redesign.

**Likely cause, not proved.** A dead timer shows only in a reading that is taken after it should have run out. If that one reading goes unanswered, the device counts as silent, and so as lapsed.

**Left to try.** A device that has answered since its last write should miss several readings in a row before it counts as lapsed. That would not delay one that has been silent all along.
