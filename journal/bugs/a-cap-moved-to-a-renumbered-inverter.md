# A cap moved to a renumbered inverter

Found by following the manual on real processes.

**How it showed.** Two inverters exchanged their numbers, and the cap went from one to the other in silence.

**Cause.** An order has only numbers, and `change` did not look at the orders.

**Fix.** `change` and `provision` refuse while an order names a number that changes hands, by names or serial numbers. Both read the log beside the bundles, and `change` also asks the hosts of a fleet that has a register.

**Cost.** The order must be lifted and given anew.

**Test.** `a_device_under_an_order_is_neither_renumbered_nor_removed`.
