# `drain` compared counts of devices

Found by testing [an earlier fix](a-holdover-ended-for-a-successor-without-the-devices.md) on real processes.

**How it showed.** A host and its standby each missed another device. `drain` let the host stop, and a setpoint was lost. And a device that had died just before a drain held that up for good.

**Cause.** The successor told only how many devices it had failed at. The former holder compared that with its own count at the moment when it stopped.

**Fix.** The successor names them, four in each message in turn, but only to a host that holds over or is drained. Until all are named, any device may be one.
A holdover goes on reading the named ones, and counts one as lost once it fails and its setpoint has run out.

| not built | why |
| --- | --- |
| A digest of the set | It shows equality. A host that misses more than its standby would never be spare |
| A bitmap or ranges of fixed size | In a large shard a few dead devices would cover live ones |
| Comparing in the command | The holdover needs the answer too |

**Cost.** About 60 bytes in each such message. A drain takes a second longer for every eight dead devices.

**After the holdover** the host read no device. If one that only it reached died then, it stayed `draining` until the drain was undone and given again. A drained host now reads the named devices every 10 s, and counts one as lost after three failures in a row (`host/src/left.rs`).
To forget them when the holdover ends was not built: `drain` would then let the only host stop that reaches a live device. A client of IEEE 2030.5 cannot be asked, since only a holder may serve it, so it stays counted.
The test is `a_device_that_dies_after_the_holdover_holds_up_no_drain`.

**Tests.** In `takeovers`: `a_host_is_needed_for_its_device_although_its_standby_reaches_another`, `a_device_that_has_just_died_holds_up_no_drain` and `a_drain_finds_the_one_device_that_only_its_host_reaches_among_many_dead_ones`.
The expected failure that the first replaces was wrong: it cut each host off from a whole site, and so could never have passed.
