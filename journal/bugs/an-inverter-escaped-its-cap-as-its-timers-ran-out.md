# An inverter escaped an order's cap as its timers ran out

Found by a test on real processes that failed now and then, and then shown by fault tests with a slow device.

**Seen.** Its host was killed under a lasting cap of 0. The inverter gave 18 kW for 0.6 s, at 0.3 s a request.

**Cause.** Beside `WSet`, the limit that keeps the cap stood at 100%, and only reverted to the cap. It is renewed one write after `WSet`, so its timer ran out that much later.

**Fix.** Under an order that limit is lifted no further than the order's cap.

**Set aside.** Renewing the limit first mends the usual kill. But one between the two writes would then leave 100% for a whole interval of renewal.

**Cost.** The limit has coarser steps than `WSet`, so an inverter may give up to one of those less than its cap.

**Test.** `the_limit_beside_a_setpoint_never_stands_above_an_order_s_cap` in the SunSpec driver.
