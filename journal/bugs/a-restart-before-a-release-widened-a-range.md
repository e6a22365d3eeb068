# A restart before a release widened a range

Found by the sweep, in seeds 7796, 2325000205 and 3600000309.

**How it showed.** A silent device's range was its whole rating, so sessions kept more room than they needed.

**Cause.** A silent device holds its bus's release up for about 45 s, and may have the setpoint of the commit before. The bus kept that only in memory, so a restart or a takeover in that time lost it.

**Fix.** It is saved with the new commit, in the same write. That stays true however old the disk is. The record also says whether the commit is the first of a new tree.

**Cost.** Until the release, the commit record and its copies hold one more set of the bus's setpoints, and up to four after takeovers in a row. Release 0.3.0 skips the two new tags.

**Left.** We shrank the ten seeds with a wide range in about 4,300 from 6600000000, with `--caps`. This fix mends none of them outright, so it was the rarer cause.

| seeds | cause | why it stays |
| --- | --- | --- |
| 7 | The whole tree has restarted. | [No design can narrow that.](../two-runs.md) |
| 1 | The bus has heard of the commit only after its restart. | Its disk cannot show that no other commit came between. Each vote would have to name the commit that it follows. That was not built. |
| 1 | The bus has been rewired twice. | Its votes are for another site. |
| 1 | It has regained the lease, and allows for its own setpoint in a commit that it has not applied. | A second copy may have applied it. |

**Tests.** In `kept::mixed`: `a_silent_inverter_keeps_its_range_through_a_restart_before_the_release`, the same for an `untimed` device, and `so_does_one_whose_bus_restarts_in_the_first_changeover`.
The model check's planted bug `TrustedOrders` needed this gap, so its search now has old disks too.
