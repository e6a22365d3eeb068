# A restart hid a dead meter

Found by tests of the drivers on real processes.

**Seen.** The bus showed no meter at all, while its line carried 149%.

**Cause.** A controller learns of its meter from the first reading.

**Fix.** The driver reports a failure too, and the status shows `dead` for it.

**Cost.** None.

**Test.** `a_meter_reports_that_it_cannot_be_read_and_later_leaves_room_for_a_unit_that_has_failed`.
