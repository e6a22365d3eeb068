# Slow devices shorten the time that a node may be down

Found by a tester of the operator's tools.

**Seen.** With a device that answers in 0.4 s, a node that was down for 15 s lost its setpoint until it had caught up and written it again. The manual allowed 18 s.

**Cause.** The manual left out the first visit. The node had read the device after 8.9 s and 22 requests, and had marked and renewed it after 12.5 s and 31. The timer had been started 7.5 s before the kill, so it ran out during the reading.

**Fix.** The manual counts that visit. The node is unchanged: it may renew only what it has read in full, or it could keep up half a setpoint. Renewing before the mark would gain four requests, and would not have saved this one.

**Test.** None, since only the manual has changed.
