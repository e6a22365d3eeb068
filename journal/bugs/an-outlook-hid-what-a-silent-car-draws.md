# An outlook hid what a silent car draws

Found by checking a record of real processes under faults.

**How it showed.** A car that had nearly got its need drew the 22 kW of its table, and was proved for 2.4. A line was 41% over its rating, unmarked.

**Cause.** The plan lowered `p_kw`, which is also the end of a silent device's range.

**Fix.** The row keeps the table's power as `unattended_kw`.

**Tests.** `a_car_that_needs_little_more_may_still_draw_all_that_its_row_says`.
