# A holdover ended for a successor that never reached the devices

Found by fault tests on real processes. A cut-off host heard its standby again, which still could not reach the site. It stopped renewing, and the devices fell back 33 s into a holdover of 360 s.
In the same way, `drain` said that a host might be stopped although its standby reached none of its devices.

**Cause.** A successor that had failed at a device counted as done with it.

**Fix.** The successor says how many devices it has not marked, and the newest commit at their buses. The former holder goes on while it reached more itself, until a newer commit or bundle makes its setpoints useless.
So buffers end as early as before. A drained host stays `draining` until the successor reaches as many.

**Left.** Hosts compared counts, which was [a bug of its own](drain-compared-counts-of-devices.md).

**Tests.** `takeovers::a_device_that_the_successor_cannot_reach_is_held_over_until_the_next_commit` and `a_device_that_nobody_reaches_holds_up_no_drain`.
