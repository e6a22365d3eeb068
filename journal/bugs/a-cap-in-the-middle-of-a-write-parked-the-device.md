# A cap that came in the middle of a write parked the device

**Found.** By a sweep with `--mixed`, as "device 7 has two different setpoints" in seed 6100000743. An inverter was told 0 W and a curve, and a cap of 1 kW arrived during those writes. Its host then parked it *at* the cap, which is above the setpoint, and without reactive power.
A kill in the parking left the setpoint's real power without its curve for 10 s.

**Cause.** After an order, a setpoint that lacks only the new revert value still counts as followed, and is adjusted. That was noted only for a device that was following already. This one was not yet, so the next reading looked like another host's doing.

**Fix.** It is also noted while the setpoint is being written.

**Failed attempts.** Counting the write as still on its way, and counting its own reading as its effect. Neither helped: that reading was made under the former orders and was whole, and the parking came in the next visit.

**Cost.** None.

**Test.** `a_cap_that_comes_as_a_setpoint_within_it_is_written_does_not_park_the_device`.
