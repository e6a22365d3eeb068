# A damaged store grew without end

Found by fault tests on real processes. After one page was zeroed, every sweep failed, and the store grew from 2.2 to 15.8 MB in 75 sessions. The status showed no failure, and the next start would have lost any orders.

**Cause.** Only a start acted on damage. A sweep logged it, a commit tried again for ever, and a damaged pack was swept out in silence.

**Fix.** The store's thread keeps the newest record of each slot in memory, but for votes and iterates. On damage it writes a new file from those, and only then sets the old one aside. Until that has worked, nothing counts as saved.
Ending the process would have lost the orders.

**Cost.** Each bus's commit, forecasts and devices' records are in memory once more.

**Tests.** `store::renewal`.
