# An advisory standby committed for driven devices

Found by a tester of the operator's tools.

**How it showed.** One host had all of a tree's devices. Its standbys had none of their own, and were left `advisory`, as `provision` writes them. `validate` passed.
After a takeover every bus showed `applied` without `proof_void`, nothing was driven, and the feeder was at 1.082 pu against 1.05.
The simulator then showed that such a standby also confirmed a release that it had not made, so that a neighbour applied a new session beside the old setpoint.

**Cause.** A vote compares the drivers of the hosts that run the buses now, and all of those only advised. `validate` looked at each bundle alone.

**Fix.** A home tells its standbys its devices' timings, which are zero if it only advises. An advisory standby of a home that drives does not vote for a bus with equipment, and says why.
It confirms a release only once the home's setpoints have surely run out. `validate`, given the bundles of both, names the devices that lack units and exits with 1.

**Cost.** The tree's sessions fail until the home is back or the standby has its driver. The standby still takes the lease, even if the second one has a driver: changing who may claim seemed the greater risk.

**What is left.** A standby that has never heard the home, or has lost its disk since, cannot tell that the home drives: only the home says so. It looks like the standby of an advisory fleet whose home has been down from the start, which must commit.
Refusing in both cases would fail `a_dead_host_whose_name_no_longer_resolves_keeps_no_other_from_starting`. The other members could pass on what they have heard, which was not tried: it needs a new message, and fails too if they have not heard it either.
Only `validate` guards against this. The test is `known_issue_a_standby_that_only_advises_and_loses_its_disk_commits_for_a_home_that_drives`.

**Tests.** `hosts::a_standby_that_only_advises_...` in the simulator, and `failover::validate_names_the_devices_that_an_advisory_standby_lacks` among the process tests.

In a fleet with a [register](../register.md), a standby that is left `advisory` does not start.
