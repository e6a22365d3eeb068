# An old disk without standbys lost a cap

Found by fault tests on real processes.

**How it showed.** A host came back with a backup, and its inverter gave 18 kW within 15 s under a confirmed cap of 0. With an empty disk it did so at the next session.

**Cause.** Its disk was the only copy.

**Fix.** The host deposits its book with its neighbours, sealed. They grant its next process no lease until that has acknowledged the book.

**Set aside.** Naming the orders in each forecast; see [Keeping orders](../keeping-orders.md).

**Cost.** Once a fleet has had an order, a restarted host's first lease can take a handshake and a round trip more. A host without any neighbour is not helped.

**Test.** `a_host_with_an_old_or_empty_disk_has_its_orders_back_before_it_frees_a_device`.
