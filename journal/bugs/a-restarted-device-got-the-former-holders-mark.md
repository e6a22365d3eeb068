# A restarted device got the former holder's mark

Found by a tester of the fixes to the holdover.

**Seen.** A home was cut off, and one of its devices restarted and cleared its timer. The standby took over and set it up again. The home then reached the device again, the standby lost it, and a session committed.
The home kept the old setpoint up beside newer neighbours, and all buses showed `applied`. That breaks promise 2, with no pause.

**Cause.** A mark is chosen to differ from the one that is found. The device had forgotten the home's, so the standby chose the same, and wrote the same values. The home saw no break, while the standby took its mark to have shut the home out.

**Fix.** A mark that was chosen while no setpoint was in force shuts nobody out. The successor then waits for the former holder's word, as for a device that it cannot mark.

**Test.** `hosts::a_device_that_restarts_during_a_takeover_is_still_waited_out`.

**Cost.** If such a device is lost within 500 s of a takeover from a host that stays silent, the tree's sessions fail for the rest of that time.
And each commit in that time waits for a renewal that may be under way: its bus and the adjacent ones applied after 13.5 s, against 1.5 to 1.8 s.
