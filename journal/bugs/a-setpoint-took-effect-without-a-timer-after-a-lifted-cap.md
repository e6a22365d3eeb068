# A setpoint took effect without a timer, after a lifted cap

**Found.** By `sweep --mixed`, seeds 2100000102, 2100002459 and 2100003431. The record had two setpoints of one session for a device, 40 ms apart, and the first had no real power.

**Cause.** Under an order, a device whose timer runs out stays switched on at the cap. If it next answered after the lifting, with a setpoint waiting, the driver prepared that as for a function that is off.
So the real power took effect before the lease was confirmed, before the reactive power, and under no running timer. A host that died there would have left it in force for good.

**Fix.** A function that rests at a former cap is switched off first, as in a changeover.

**Cost.** One more write, and a moment of local control.

**Test.** `a_device_that_rests_at_a_lifted_cap_gets_no_real_power_before_its_timer_starts`, and `a_load_that_rests_at_a_lifted_cap_goes_straight_to_its_setpoint`.
