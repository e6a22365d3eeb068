# A new token lost a replaced host's cap

Found by tests on real processes that tried to break [the keeping of orders](../keeping-orders.md).

**How it showed.** A host without standbys was replaced under a cap, and got a new token before its first start. Its inverter was freed.

**Cause.** The key that seals a host's deposit is derived from its token, so the host could not read what its neighbours returned.

**Fix.** None: the bug is open. The token is a bundle's only secret that no other host has, so a fix needs a new one in the bundle and in its delivery. The runbook has the token replaced after the host has its orders back.

**Cost.** The old token is valid on the new machine until then.

**Test.** `known_issue_a_host_without_standbys_loses_its_orders_with_its_disk_and_its_token`.
