# A bound with a range fails, or costs too much

Found by running small random cases on 0.3.0 and on the build whose strict policy no longer assumes a silent device after 35 s. **Both faults are mended only in part.**

**How it showed.** With one silent device, 14 of 824 cases failed a session that 0.3.0 commits as `assumed`. And 5 of 600 cases, all with a bound on export, cost more than `verify` allows, by 2.1% in one.

**Cause of the failures.** The iterate was at rest, on its bound. The proof gives away a share of the whole way that a flow can go, but the bound allowed only for the part that leads towards it.
A plant that is expected at all its sun can only lower the export, so that bound kept no room and declared nothing.

**Fix.** Each step of a shortfall, and each further caution, allows for a share of the whole way. The bound keeps that as room if the 1% pays for it, and is otherwise exposed.

**Cause of the cost.** In most cases it was the check's. `verify` took a flow's swing to be the devices' own power. A load of 140 kW that stops also saves losses, so the optimum that it compared with was not safe.

**Fix.** It takes the swing from exact power flows at corners of the ranges. That can be more than before, or less.

| 800 new cases of 3 to 5 buses, half of them unbalanced | "not converged" | too dear | with a mark |
| --- | --- | --- | --- |
| before | 54 | 15 | 106 |
| after | 12 | 6 | 137 |

**Cost.** Such a session waits for the first step, at 7 s, or at 10 s on a balanced feeder. Its mark can be for what only the proof gives away.

**What failed,** on the same cases. These were changes of constants, and were not committed.
- A last step of 10% of the way, in place of 6%, left 4 failures. But `verify` found 8 cases wrong, and those that were read, at 16%, had overstated marks.
- Never assuming a range of over 0.12 pu, with regions that grow faster than the spread, failed 14 more cases. Only 16 had assumed. Most fail since a region does not hold the voltage, even with a faster growth.

**What was left** is in [the wide ranges](a-wide-unbalanced-range-was-assumed.md) and [the credit for room](room-was-credited-by-the-linear-circuit.md). A bound on a host of 0.3.0 cannot be exposed, and fails as before.

**Tests.** `room::a_bound_is_proved_although_the_whole_range_leads_away_from_it` and `room::room_at_a_bound_on_export_is_judged_with_the_losses_that_a_range_saves`.
