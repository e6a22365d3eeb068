# An old disk confirmed a hand-back that was not made

Found by a review, and then shown in the simulator.

**Seen.** A device was handed back, and the order was lifted. Its host came back with a disk from between the two, and got a second hand-back. That showed `complied` at once, while the device kept its setpoint.

**Cause.** The record said that the device was handed back, but not for which order. The host never saw it without one, so nothing cleared that.

**Fix.** The record names its orders. Once all of those have ended, the hand-back is made again. It takes on a further order only while the host has the lease, which comes after its orders are back.

**Set aside.** Repeating the hand-back for every new order would switch off what the owner has set meanwhile.

**Cost.** A host without the lease shows `pending` for a second hand-back. A record that release 0.3.0 has saved names no order, and is believed.

**Test.** `an_old_disk_s_hand_back_does_not_confirm_a_later_one`, and `a_hand_back_that_overlaps_another_leaves_the_owner_s_setpoint_alone` for the other side.
