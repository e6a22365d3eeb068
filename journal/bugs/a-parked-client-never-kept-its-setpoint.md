# A parked client never kept its setpoint

Found by tests on real processes.

**Seen.** Under any cap, an IEEE 2030.5 battery stayed at 0 after a commit, at 1.066 pu. In `sweep --orders --poll-s 5`, 11 of 40 seeds failed.

**Cause.** Writing the setpoint ended the editing of readings that hid the parking. The unchanged device then looked changed, the permit was lost, and it was parked again.

**Fix.** Readings are not edited, and a device is not parked while a setpoint within the cap is on its way. None of those seeds fails.

**Cost.** None.

**Test.** `a_parked_client_keeps_its_new_setpoint_while_the_lease_is_being_confirmed`.
