# A client that reported a fault was counted on

Found by tests of the drivers on real processes.

**Seen.** A battery that said that it was off or faulty was told to charge, at 1.066 pu. After a restart, so was one that had said that it was disconnected.

**Cause.** The best of three connections won, `inverterStatus` was not read, and no status at all counted as running.

**Fix.** The connection of the device's kind counts, with both states. SunSpec's numbers, which py20305 passes on, are told apart by a pair that makes no sense otherwise. What is ambiguous or unsaid leaves the saved state as it is.

**Cost.** None.

**Test.** `each_way_to_say_that_a_device_is_off_or_has_a_fault_counts`, `a_new_server_does_not_say_that_a_device_runs`.
