# A power flow passed over its setpoints

Found by tests of the Python package as a user calls it.

**How it showed.** `case.power_flow(setpoints=case.solve(3).setpoints)` gave 1.310 pu: session 1 without control.

**Cause.** Rows of other sessions, and of unknown devices, were dropped without a word.

**Fix.** It warns if no setpoint or position is of its session, and refuses an unknown device. The first is no error, since a failed session has no rows.

**Cost.** None.

**Test.** `test_a_power_flow_tells_of_setpoints_that_it_cannot_use`.
