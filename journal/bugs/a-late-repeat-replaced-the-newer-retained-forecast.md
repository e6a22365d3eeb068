# A late repeat replaced the newer retained forecast

A tester of the clients and connectors suspected it, and a tester of the fixes to `publish` showed it.

**Seen.** Session 1 was published again through the broker after session 2. A host that had been away got the first when it connected, and the second failed with "bus 2 has no forecast".

**Cause.** `publish` sent its messages before it had read what was retained. And it gave way only to a forecast for which it saw a receipt, which a later repeat never does.

**Fix.** It reads the first host's retained forecast first. If that is newer, and its time has come, nothing is retained.

**Test.** `a_late_repeat_of_an_older_forecast_leaves_the_newer_retained`.

**Cost.** One more round trip to the broker.
