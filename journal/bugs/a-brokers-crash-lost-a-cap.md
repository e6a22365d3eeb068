# A broker's crash lost a cap

Found by fault tests on real processes.

**How it showed.** The broker was killed 65 s after a cap for an absent host, which then never got it.

**Cause.** Mosquitto saves every half hour unless it is told otherwise.

**Fix.** The settings from `provision` have it save every 5 s. A crash within those still needs the next delivery, for which the command has asked by exiting with 1.

**Cost.** More writes at the broker. Existing settings need the line added.

**Test.** `neither_another_desk_nor_a_crash_erases_the_order_that_waits_at_the_broker`.
