# An inverter escaped an order's cap as its timers ran out

Found by a test on real processes that failed now and then, and then shown by fault tests with a slow device.

**Seen.** Its host was killed under a lasting cap of 0. The inverter gave 18 kW for 0.6 s, at 0.3 s a request.

**Cause.** Beside `WSet`, the limit that keeps the cap stood at 100%, and only reverted to the cap. It is renewed one write after `WSet`, so its timer ran out that much later.

**Fix.** A parked inverter's limit stands at the order's cap. Beside a session's setpoint, `WSet` is renewed both before and after the limit. A kill just before that last write still leaves the gap.

**Set aside.** Holding the limit at the cap beside a setpoint too (65bb54fe) closed it. But 0.3.0 renews no such setpoint, so the test of a rollback failed.
Only renewing the limit first would let a kill between two writes leave 100% for a whole interval of renewal.

**Cost.** One more write for each renewal under an order.

**Test.** `the_limit_of_a_parked_inverter_never_stands_above_an_order_s_cap` and `the_limit_is_back_at_an_order_s_cap_before_the_setpoint_runs_out`.
