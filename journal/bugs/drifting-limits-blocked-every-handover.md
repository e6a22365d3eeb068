# Drifting limits blocked every handover

Found by fault tests on real processes. A host had 30 inverters whose `WMax` drifted, on links of 1.5 s. With a full disk it kept its shard and failed the session, and `drain` gave up after 120 s.

**Cause.** The holder gave up its lease only at a moment when no copy awaited its acknowledgement. Records that change more often than a round trip leave no such moment.
The wait for the standbys to have an order had the same mistake.

**Fix.** The holder waits only for what it had copied when the handover became due. It then stops the shard, which ends the changes, and keeps its claim until the rest is acknowledged, for 7.5 s at most.
So a stepper's last record and the last order still come first. An order waits only for the copies of orders.

**Not chosen.** Saving limits less often passes the case and leaves the wait. Releasing at once after the first step lets the last records arrive after the successor has started, which drops them.

**Cost.** A shard whose records keep changing is stopped for one more round trip. Its devices are held over meanwhile.

**Test.** `slow_paths::handovers::a_holder_that_never_stops_copying_hands_over_with_its_last_record`.
