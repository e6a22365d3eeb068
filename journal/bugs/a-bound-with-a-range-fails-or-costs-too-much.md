# A bound with a range fails, or costs too much

Found by running small random cases on 0.3.0 and on the build whose strict policy no longer assumes a silent device after 35 s. **Both faults are open.**

**How it showed.** With one silent device, 14 of 824 cases fail a session that 0.3.0 commits as `assumed`. Nine of them are among the 206 unbalanced ones, each with a bound on a flow.
A bound on a host of 0.3.0 fails likewise, since it cannot be exposed. And 5 of 600 cases, all with a bound on export, cost more than `verify` allows, by 2.1% in one.

**Cause.** Why the iteration does not come to rest is not traced. The cost is probably the credit for the linear swing, which bounds now reach.

**Not undone.** Assuming the device is worse, since its excess has no bound.

**Tests.** `room::known_issue_the_iteration_does_not_come_to_rest_with_a_bound_and_a_range` and `room::known_issue_room_for_a_bound_on_export_costs_more_than_is_proved`.
