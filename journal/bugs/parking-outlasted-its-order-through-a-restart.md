# Parking outlasted its order through a restart

Found by reading the code of [the orders](../orders.md), and shown on simulated hosts.

**How it showed.** A battery without a committed setpoint was parked at 0. Its order was lifted while it was silent, and its host restarted. It stayed at 0, and `order status` showed no order.

**Cause.** Only the process knew that it had parked the device. The next one kept what it found, as a former setpoint.

**Fix.** Where no controller's order is to follow, the device's record has the parking. A host that finds those values without an order releases them.

**Set aside, and not built.** Releasing whatever equals the parking of any lifted order. A battery whose committed setpoint is 0 looks the same, and would be released after a lost disk.

**Still open.** A standby without the lease saves nothing of the devices.

**Cost.** One write for each such parking.

**Test.** `parking_ends_with_its_order_although_its_host_restarts_before_it_can_take_it_out`. For what is open, `known_issue_parking_that_no_order_explains_is_kept_as_a_setpoint`.
