# A handback dropped setpoints behind a gateway

Found by a tester of the fixes to the marks and to [the holdover](a-moment-of-contact-ended-a-holdover.md#a-split-during-a-handback). It is partly mended.

**Seen.** Eight inverters shared a gateway that takes one connection, at 40 ms a request. Their home died and came back, and nothing else failed. In most handbacks, some of them fell back for some seconds. The standby could also log that something else had written to a device.

**Cause.** The home needs about 2.3 s for each device, and 20 to 30 s for all, which is about as long as their timers last. That is old, and two fixes had made it worse.
The standby now held over after a handback, and went on reading every device at its usual pace although it renewed none until late, so it took the one connection from the home. And [its marks](a-paused-holder-finds-its-mark-again.md) were now 29 and 25 s.

**Fix.** In a holdover a device is visited only when its renewal is due, or a step of its shedding. Where hosts share marks it is read as often as before, since those could come round between two renewals.
One that has been found not to be the host's own can never be renewed again, so it is not visited at all. What may be a successor's doing is not logged as a problem.

These handbacks dropped a setpoint, with real processes on a loaded machine:

| | under a mark of 29 or 30 s | under the shorter one | all |
| --- | --- | --- | --- |
| before those two fixes | 3 of 24 | 10 of 12, at 27 s | 13 of 36 |
| with them | 17 of 24 | 12 of 12, at 25 s | 29 of 36 |
| with this one too | 9 of 36 | 17 of 18, at 25 s | 26 of 54 |

**Cost.** A holdover logs a device's failure only when its renewal is due. Splits of 130 s behind that gateway dropped nothing, with or without the fix, at 20 to 60 ms a request.

**Tests.** `a_holdover_visits_only_to_renew_unless_hosts_share_marks` and `a_holdover_leaves_a_device_that_a_successor_has_marked_and_reports_no_problem` in the supervisor.

## What is left

It is still somewhat worse than before those fixes. The shorter mark is 2 s shorter, and the home's first write came about 2 s later in the runs that were traced, perhaps because the standby finishes the visits that it has begun.
The holdover was kept, since without it a split during any handback drops all of a shard's setpoints until the next commit. The marks were kept for promise 2.

Two attempts had the new holder renew a device at its first reading, before it marks any. The first did so only if no order had come. The second did so also under the order that a controller repeats as it starts, unless a visit had failed.
They dropped setpoints in 8 and 9 of 18 handbacks, and the traces still showed each mark before the first renewal. Why was not found, and both were taken out.
To renew under another's mark after failed visits too would let a paused host do so long after its start, so that was not tried.

None of 12 handbacks dropped a setpoint with a `revert_s` of 45, and none of 6 with the default at 20 ms a request.
The test is `known_issue_a_new_holder_is_too_late_for_some_of_eight`.

## The queue

A trace of every request at the gateway showed two more causes.

1. The new holder's units are turned away while the former still has the connection. They then counted as perhaps dead, and such units get one turn between them in each round. One device waited 17 s for its first reading.
2. The former holder read every device that its successor had failed at, at its usual pace, [to see whether it had died](drain-compared-counts-of-devices.md). That kept the successor out for up to 30 s.

A unit that was turned away at once now queues like any other. And a holdover reads such a device for its renewals, or every 15 s if it has no setpoint.
These handovers dropped a setpoint, with eight devices at one connection and 110 ms a request:

| design | |
| --- | --- |
| before | 7 of 12 |
| **with both changes** | 2 of 12 |
| and a renewal at the first reading (`62f31ae7`) | 2 of 12, and 6 of 12 at 130 ms |

The two were not measured apart. The last passes the test of eight devices, but on a real gateway it lengthens the first round, and was taken out.
The earlier attempts at it most likely never ran: a controller probes its devices as it boots, and a reading from before a probe leads to no write.

**Left.** The gateway is busy nearly all the time, and visits to the marked devices take turns from the others.

**Tests.** `a_unit_that_was_turned_away_does_not_queue_with_those_that_may_be_dead` in the node, and `nor_does_it_take_the_gateway_from_a_successor_that_has_failed_at_the_device` in the supervisor.
