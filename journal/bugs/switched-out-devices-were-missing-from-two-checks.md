# Switched-out devices were missing from two checks

**Found.** By testing on real processes. The live view listed no problem while an inverter in a switched-out section gave 9 kW under a cap of 0. And `change` removed such a device under a cap that its log lacked, so that it stayed at 0 kW for good.

**Cause.** Both went by the statuses of the buses, and a node has none for a bus without supply.

**Fix.** A summary counts the defiant devices that its notes do not name. A node's report on orders says which devices are capped, and `change` reads that too.

**The same mistake once more.** With the host silent, the log's cap for the whole fleet was held against the roster, which also lacks such devices. It is now held against the former bundles.

**Test.** `order_delivery::a_switched_out_device_of_a_silent_host_is_not_removed_under_a_cap_for_the_fleet`, and `order_delivery::a_switched_out_device_that_has_not_complied_is_counted`.
