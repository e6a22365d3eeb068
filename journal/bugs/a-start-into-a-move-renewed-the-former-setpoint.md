# A start into a move renewed the former host's setpoint

Found by reading the mend of seed 57208472, and shown in the simulator.

**How it showed.** A battery was moved to a bus whose only neighbour was dead. That bus's host was restarted with its new bundle, and renewed the setpoint that it found. The former bus waited only for the timer, and then applied the next session beside it.

**Cause.** Only a reload ended a bus's renewals until it had caught up. A start has no former bundle to compare with.

**Fix.** A bus that has yet to catch up also lets its setpoints lapse if a device has moved in at a later revision than its commit record knows of.

**Cost.** A host that starts with a disk from before a move renews nothing at that bus until it has caught up.

**Left.** An empty disk cannot tell a move of a minute ago from one of last year, so it still renews. To do otherwise would cost every bus that has ever gained a device its setpoints after a lost disk.

**Test.** `a_host_that_is_restarted_into_a_move_and_cannot_catch_up_lets_the_setpoint_lapse`.
