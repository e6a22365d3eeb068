# A plant was planned from a standby's last minute

Found by a tester of the clients and connectors.

**How it showed.** After a takeover under a cloud, `publish --history` planned 5 kW for a plant that had been at its cap 55 s before. It went uncapped, and the feeder was 0.033 pu over its limit when the cloud lifted.

**Cause.** The dead home's history was missing, and the standby's began at the takeover.

**Fix.** A plant keeps the clear sky while any host that can run it gives no history. Time in which no host took readings, or whose readings were lost with a disk, still says nothing, as the sun before a first start does not.

**Cost.** While a host is down, the plants of every shard that it is a member of are planned for a clear sky, and so may be capped for sun that does not come.

**Test.** `access::a_plant_keeps_the_clear_sky_while_a_host_that_can_run_it_gives_no_history`.
