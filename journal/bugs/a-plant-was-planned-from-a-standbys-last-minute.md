# A plant was planned from a standby's last minute

Found by a tester of the clients and connectors.

**How it showed.** After a takeover under a cloud, `publish --history` planned 5 kW for a plant that had been at its cap 55 s before. It went uncapped, and the feeder was 0.033 pu over its limit when the cloud lifted.

**Cause.** The dead home's history was missing, and the standby's began at the takeover.

**Fix.** A plant keeps the clear sky while any host that can run it gives no history, unless the others' readings leave no gap in the 30 minutes. Time in which no host took readings, or whose readings were lost with a disk, still says nothing, as the sun before a first start does not.

**What failed.** At first any silent host cost the plan. The tester of that fix killed only a standby on a dark day, and the feeder fell to 0.837 pu under setpoints for a clear sky.

**Cost.** That can still happen for 30 minutes after a takeover, or after a gap in the readings while a standby is down, as it always could without readings. The table's own forecast then counts.
The readings that tell a dark day from a passing cloud are on the dead host. Both choices have been tried, and each broke a limit in one of the two.

**Mended since** by a third choice: [the plant is planned from saved readings, and capped](../publisher-memory.md#the-sun-after-a-takeover).

**Tests.** `access::a_plant_stays_capped_while_a_host_that_can_run_it_gives_no_history` and `missing_readings_cap_a_plant_only_if_the_others_leave_a_gap`.
