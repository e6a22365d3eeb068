# A table without one phase's loads was proved

**Found.** By testing on real processes. A table lost all load rows of phase 3, got 200, and its commit let the true loads import 150 kW under a limit of 120.

**Cause.** Loads were remembered by bus, so any row of the bus stood for all of them.

**Fix.** The publisher, the service and the node remember a load by its bus and its connection.

**Cost.** A table that moves a load to another connection needs a row with 0 for the former.

**Test.** `tables::a_table_that_has_lost_the_load_of_one_connection_is_refused_by_publisher_and_node`.
