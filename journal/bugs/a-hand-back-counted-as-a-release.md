# A hand-back counted as a release

Found on seven real hosts with standbys, by watching the registers of 20 Modbus devices.

**How it showed.** A site was cut off, and kept session 1 up in its devices. They were handed back, which only its standbys heard. Session 2 was applied at the next bus 18 s after its issue, against promise 2.

**Cause.** A hand-back ends the device's goal, and did so by assigning a release that was "already met". The supervisor takes that as knowledge that no former holder keeps a setpoint up, so the device no longer lingered.
Orders and lingering were built side by side, and no test had both.

**Fix.** Only the controller's word counts as that knowledge. A hand-back still ends the goal.

**Cost.** A device that was handed back long ago lingers like any other when its site goes dark.

**Test.** `a_hand_back_that_a_dark_site_has_not_heard_does_not_count_as_its_release`.
