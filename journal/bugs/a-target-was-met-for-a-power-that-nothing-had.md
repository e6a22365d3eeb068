# A target was met for a power that the device never had

Found by judging commits on real processes by a separate power flow.

**How it showed.** A silent battery charged at its preferred 100 kW, and was expected at 0. The outcome said 250 kW, on target, and the tree drew 352.

**Cause.** A device whose fallback was in any doubt was solved at an end of its range, and the prices turned it from end to end. An inverter was expected at a cap that it had never been given.

**Fix.** Each device is expected at its likeliest point. `Doubt` and `Pull` are deleted.

**What failed.** With no turn at all, three tests had a rating exposed that could be kept. The solver makes room on a line by lowering its current, which is the wrong way if the flow may reverse. So one turn is left, where the bus's own line is exposed and a passing limit or an unread cap sets the likeliest point. A target can still be missed there.

**Tests.** `physics::a_target_is_met_beside_a_silent_battery_that_does_what_it_prefers` and `an_inverter_is_expected_at_a_cap_only_if_it_was_seen_with_that_or_strains_a_limit`.
