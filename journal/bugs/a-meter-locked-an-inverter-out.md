# A meter locked an inverter out of their gateway

Found by tests of the drivers on real processes.

**Seen.** After the gateway had restarted, the meter kept its only connection, and the inverter gave all its sun at 1.082 pu.

**Cause.** A meter let go only while the gateway was narrowed, and a unit that has failed narrows nothing, since it may be dead.

**Fix.** A meter keeps no connection for 10 s after any unit has been turned away. The rule for narrowing is as it was.

**Cost.** Beside a unit for which the gateway closes connections, a meter connects once a second.

**Test.** `a_meter_reports_that_it_cannot_be_read_and_later_leaves_room_for_a_unit_that_has_failed`.
