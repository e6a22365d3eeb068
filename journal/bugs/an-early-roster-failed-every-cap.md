# An early roster failed every cap

Found by tests on real processes that tried to break [the keeping of orders](../keeping-orders.md).

**How it showed.** In an upgraded fleet with a flexible load, `order cap` and `order status` exited with 1 although every inverter had complied.

**Cause.** An early release's roster has no kinds, so each device passed for a battery. The audit expected the load to show a cap on exports.

**Fix.** With such a roster, a host that has confirmed its orders says which devices they bear on. A silent host still fails the command.

**Cost.** A fleet of nothing but batteries without capacities has the same roster, so its hosts are believed in the same way.

**Test.** `a_roster_without_kinds_leaves_it_to_a_host_which_devices_a_cap_bears_on`.
