# A setpoint without a timer was taken to lapse

Found by a review, and shown on the supervisor.

**Seen.** A device restarted with its setpoint in force and its revert timer at 0, which means no timer. The node read that, and then lost the device. It confirmed the next release once the usual timer had passed, so a neighbour could apply a new session beside the old setpoint.

**Cause.** A timer that was found counted only if it was longer than the node's own. And after marking the device again, the node left the timer to start with the next ordinary renewal.

**Fix.** A device that is found with the node's own setpoint and no timer does not lapse until it has been renewed, or found without a setpoint. It is renewed as soon as it is marked.
Other values with no timer do not count, since many inverters come with a limit of 100% that is switched on.

**Cost.** If such a device is lost before that renewal, its bus and the adjacent ones wait until it answers.

**Test.** `a_setpoint_that_has_lost_its_timer_does_not_lapse_until_it_is_renewed` in the supervisor.

**What is left.** Only the supervisor that has read it knows, so a restart, a reload or a takeover forgets it. And nobody can know of a device that does this while it is out of reach.
The promises assume that a device [reverts on time across a loss of power](../../docs/operate/sunspec.md#commissioning-a-new-make), and such a make fails that check.
