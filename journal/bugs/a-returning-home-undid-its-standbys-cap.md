# A returning home undid its standbys' cap

Found by fault tests on real processes.

**How it showed.** After a power cut or a lost disk, a home took its lease and freed an inverter to 8 kW. Both standbys had the cap of 0 on disk.

**Cause.** Only a holder copied its book. A standby told only what its present process had from the operator.

**Fix.** Every candidate tells its whole book to each new process of the others. A home also gets its deposit back before any lease.

**Set aside.** A wait for each candidate; see [Keeping orders](../keeping-orders.md).

**Cost.** A host that restarts is sent each of its shards' books.

**Test.** `after_a_power_cut_a_home_gets_the_order_that_only_its_standbys_have`.
