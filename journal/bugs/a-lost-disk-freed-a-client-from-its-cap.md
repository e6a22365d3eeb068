# A lost disk freed a client from its cap

Found by tests on real processes.

**Seen.** A host without standbys came back with an empty or old disk. A client that polled in its first seconds gave 4 kW under a cap of 0, until its next poll.

**Cause.** The port opened at once, and the default control was that of a device without orders. The neighbours had yet to return those. A SunSpec device shows the cap that it keeps, and a client does not.

**Fix.** The default control is withheld until the bus first has its lease, since the orders come back before that. The first request waits 4 s, and then gets 503. A saved cap is served after 14 s, so that a host without neighbours still delivers it, and a cap of 0 at once.

**Still open.** Such a saved cap may be looser than a newer one that the disk lacks.

**Cost.** A client keeps its former default control for as long as its restarted host has no lease, and a new one has none until then.

**Test.** `a_host_that_may_have_lost_an_order_serves_no_looser_default_control`.
