# A lost disk kept a borrowed ramp

Found by tests on real processes of [the first fix](a-borrowed-ramp-stayed-slow.md).

**Seen.** After a kill in a changeover and a lost disk, a battery's `WRmp` stayed at 1% for good. With the disk, an installer's 1% that was set while the node was down went back to the former value.

**Cause.** Only the memo had the battery's own ramp, and nothing in the device told our 1% from an installer's.

**Fix.** Before it slows the ramp, the driver writes a receipt into the revert timer of a power factor that is off: 2^30 plus the ramp. It clears that after the ramp is back. A timer of 34 years does what the 0 in its place did, even if someone switches that function on. A 1% without a receipt is the installer's, unless a write may have landed late.

**Not chosen.** `WSetRvrt` has no value that cannot be an installer's, and an order needs it. Not borrowing the ramp at all brings back an overload of 47% in every changeover, with no fault.

**Still open.** A device that lacks or refuses both timers has only the memo, as before. Release 0.3.0 knows no receipt, so a host that is killed in a changeover and then rolled back leaves the ramp slow, until a host of this release reaches the device. No write of ours can make that program undo it.

**Cost.** Two more writes a changeover, both while a setpoint is in force.

**Test.** `a_ramp_is_given_back_although_the_disk_is_lost_after_any_write_of_a_changeover` and `a_ramp_that_an_installer_slows_while_the_node_is_down_stays`.
