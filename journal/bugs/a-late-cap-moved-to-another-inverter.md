# A late cap moved to another inverter

Found by tests on real processes that tried to break [the keeping of orders](../keeping-orders.md).

**How it showed.** `provision` wrote a fleet in which two inverters had exchanged their numbers. The former fleet then confirmed a cap for one. After the changeover `order status` capped the other, and exited with 0.

**Cause.** `provision` checked only the orders that stood as it ran. The new log went on reading the former one, in the former numbers.

**Fix.** `provision` saves how the numbers differ beside the new log, which reads the former one through that. An order follows a serial number. One that names any other renumbered device or bus is held back, and fails `order status` until it is lifted.

**Cost.** One more file, `renumbered.json`, and a mark on such an entry of the log.

**Test.** `a_late_order_follows_its_inverter_into_a_renumbered_fleet`, and `a_late_order_of_the_former_fleet_follows_its_device_or_is_held_back`.
