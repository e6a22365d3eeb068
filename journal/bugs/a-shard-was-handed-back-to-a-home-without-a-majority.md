# A shard was handed back to a home without a majority

Found by a tester of the agreement and failover, on real nodes.

A home was cut off from all of its group but two standbys. One of those took its shard over, and gave it up again every 5 s for as long as the cut lasted. The shard had no controller for most of that time, and slow devices went to their fallbacks.

**Cause.** A holder gave its lease up for any better candidate that it heard itself. The home could not gain the lease, so the standby claimed it again.

**Fix.** A host tells each other candidate of the shards for which it hears no majority. It is handed none of them until it has not said so for 10 s. That also holds for a holder whose disk has failed or whose bundle is older.

**Cost.** One byte in each message between hosts, and a shard's number for each such shard. The wire's version 5 is unreleased, and stays.

**Test.** `failover::a_home_gets_its_buses_back_only_once_it_hears_a_majority` in the simulator.
