# A lone host lost its cap at the next session

Found by fault tests of [the keeping of orders](../keeping-orders.md).

**How it showed.** A host with no neighbour on another host lost its disk under a cap. The next `publish` freed the inverter.

**Cause.** Nobody keeps a deposit for such a host, and it cannot tell an empty disk from a first start. `publish` had the log of orders beside it, and did not read it.

**Fix.** While an order is in force, `publish` delivers the log before it issues the forecast, and keeps trying silent hosts for as long as the forecast does.

**Still open.** With an old disk the host frees its devices before any forecast. A client of one's own delivers no orders. A host that starts during `publish` can get the forecast a second before the orders.

**Cost.** Under an order, one more request to each host, and a silent host delays the issue by 2 s.

**Test.** `a_host_without_any_neighbour_gets_its_orders_ahead_of_the_next_forecast`. For what is open, `known_issue_a_host_without_any_neighbour_loses_its_orders_with_its_disk`.
