# Buses stayed joining until the next forecast

Found by fault tests on real processes. Two adjacent hosts lost their disks in turn, and then all restarted. They were never `ready`, and the procedures publish only once they are.

**Cause.** An idle bus showed `joining` until each neighbour had sent an iterate, or said that its whole side had none. A bus without a forecast can do neither if some bus behind it has one.

**Fix.** An idle bus has joined once the agreement has caught up and each neighbour has spoken. It still needs the iterates before it votes.

**Test.** `disks::adjacent_buses_that_have_lost_their_forecasts_do_not_stay_joining`.
