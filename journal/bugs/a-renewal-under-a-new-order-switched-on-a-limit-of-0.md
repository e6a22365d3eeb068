# A renewal under a new order switched on a limit of 0

**Found.** By `sweep --bounds --upgrades --orders --further-orders --device-request-ms 20`, seed 2340000410. Two commits cost up to 1.95% over the optimum, since a sound inverter was held at 0 W.

**Cause.** An order arrived while a restarted controller kept the setpoint that it had found, and the next write was a renewal. That wrote the switch of every function that the order would use, also of the limit, which still had its factory value of 0%. The driver then took that limit for an installer's.

**Fix.** A renewal leaves a limit alone that is off.

**Cost.** None.

**Test.** `a_renewal_switches_on_no_limit_that_an_order_has_yet_to_set`.
