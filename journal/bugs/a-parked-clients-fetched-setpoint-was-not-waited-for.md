# A parked client's fetched setpoint was not waited for

Found by tests on real processes.

**Seen.** Under a cap and one cut, adjacent buses applied different sessions.

**Cause.** The last report was of parking, so the reading was made to show nothing in force.

**Fix.** Each control has a purpose. A client counts as only parked while no session's control is open.

**Cost.** None.

**Test.** `a_parked_client_that_has_fetched_a_setpoint_is_waited_out`.
