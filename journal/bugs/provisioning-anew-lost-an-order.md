# Provisioning anew lost an order

Found by following the manual on real processes.

**How it showed.** The old fleet confirmed a cap after `provision` had run. The new fleet never had it, and `order status` exited with 0. Any other order lapsed until it was delivered again.

**Cause.** The log was copied once, and each node set its book aside with its store.

**Fix.** A node takes its orders out of the former store, through a file that outlasts a crash, and follows serial numbers to new device numbers. The new log follows the old until all new nodes have answered.

**Set aside.** One log for both fleets; see [Keeping orders](../keeping-orders.md).

**Cost.** A disk that is reused for another network brings its orders along. `order status` lists them.

**Test.** `a_new_fleet_has_the_orders_that_the_former_took_until_it_stopped`.
