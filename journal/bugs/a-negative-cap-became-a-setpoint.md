# A negative cap became a setpoint

Found by a mock of a faulty host among real processes.

**How it showed.** A standby capped the import at -7 kW, and the holder wrote 7 kW under the operator's cap of 1.

**Cause.** Only the API checked an order.

**Fix.** Reading a book checks each order, so that covers copies, notes and disks.

**Cost.** None.

**Test.** `a_record_yields_no_cap_that_is_a_setpoint_and_no_long_list_of_kinds`.
