# A silent plant was proved for the last cloud

Found by judging commits on real processes by a separate power flow.

**How it showed.** With `--history`, a plant that last answered at 30 kW got room for that. It gave the 150 kW of its table, and a line carried 158%, unmarked.

**Cause.** The plan replaced `p_kw`, which is also the top of a silent plant's range.

**Fix.** A planned row keeps its clear sky in `unattended_kw`. The range reaches that, and the plant is still expected at the plan.

**Cost.** Room for a clear sky on a dull day, unless a cap counts. A node of 0.3.0 refuses the field, so the hosts are upgraded before the publisher.

**Tests.** `a_clear_sky_widens_the_range_and_a_full_battery_moves_only_the_expected_point` and `a_row_says_what_its_device_may_do_unattended`.
