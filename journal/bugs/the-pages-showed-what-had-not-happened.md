# The pages showed what had not happened

Found by trying the report and the live view under faults.

## The report

**Seen,** on an hour of 300 buses with curves in which one bus gets no forecast from session 7 on:

| | the report | the plant, and now the report |
| --- | --- | --- |
| solar energy curtailed | 103 kWh | 19.1 kWh |
| the line to bus 216 in session 7 | "every limit holds" | 102.2% of its rating |
| bus 267 in session 10 | 1.0445 pu | 1.0846 pu |

The sun above the caps is 17.0 kWh. The rest is real power that inverters at their ratings give up for their curves' reactive power.
The report also left out of its totals a session that no bus had received, and showed a dead host's devices on their last setpoints.

**Cause.** It had a model of its own: each device at its last planned point. That knew no cap, curve or fallback.

**Fix.** The report turns the record into cues, and the plant plays them. The plant's crate depends on the record's, so callers pass the replay in as a function.

**Set aside.** The plant could write its states during the run, which would also show the weather, shedding and defects. But older records have no such file, so the replay would be needed beside it.

**Tests.** The last two in `tests/test_report.py` compare the page with `excursions.csv` and `setpoints.csv`.

## The live view

**Seen.** It was green, or listed no problem, when a small tree had failed, when no forecast had come for ten minutes, when every host had restarted, and for seconds in which it had had no server. With every host down it counted 0 problems.

**Cause.** It listed only faults of hosts, links, devices and buses, and the outcome was worked out in the page, for the chosen tree alone. That fell through to "running". What it did not know, it counted as nothing.

**Fix.** The server gives each tree an `Outcome`, which is a problem unless the session is applied or within its time. The page opens on the worst tree. Counts say whom they cover, and the timeline has gaps.

A forecast's age is by the clock of the machine that watches. A session that is dated ahead of that clock is a problem too, since it would otherwise never be overdue.

**Tests.** Four in `tests/test_watch.py`, on real nodes.
