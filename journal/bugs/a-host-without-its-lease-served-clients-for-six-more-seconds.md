# A host without its lease served its clients for six more seconds

**Found.** By `sweep --mixed`, seed 2100000425. A client took a setpoint of session 1 just as its neighbours applied session 2. The order in that seed played no part.

**Cause.** The home was paused for 40 s with both clocks stopped, and with a control that had not been fetched. It learnt at once that it had lost the lease. But its port closed only after 6 s without a visit, and the client polled 2 s later.

**Fix.** The end of a lease ends the service of its clients. A poll that comes before the host has heard anyone is still answered, which the manual does not promise against.

**Not built.** Holding each poll until the lease has been confirmed again would close the rest, and cost every poll a round trip between hosts.

**Cost.** A client misses a last renewal that it could have fetched in those 6 s.

**Test.** `a_client_is_no_longer_served_once_the_lease_has_ended`, and `a_host_that_wakes_with_stopped_clocks_serves_no_client_once_it_knows_that_its_lease_has_ended`.
