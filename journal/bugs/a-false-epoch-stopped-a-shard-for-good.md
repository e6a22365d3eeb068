# A false epoch stopped a shard for good

Found by the review of 0.2.0's security.

H8.

**How it showed.** A witness said once that the highest epoch was 2⁶⁴ − 1. After the home's next restart nobody could gain the lease, and restarting every host in turn did not help.

**Cause.** Each lease needs a higher epoch than the last, and any member was believed about that.

**Fix.** No epoch above 2⁶² plus the corrected wall clock in milliseconds is believed, in a grant, a claim or a neighbour's hello, whether that names its own epoch or a rival's. That limit rises, so there is
always a higher epoch. For a grant it is 10 s lower, so that the claim which follows is credible to a member whose clock is behind.

**Cost.** None without an attack. After a standby's lie, the next lease can wait 10 s and the difference between the clocks.

**Tests.** In the failover crate: `no_epoch_that_a_witness_tells_of_stops_a_shard`, and the two after it. In the link: `an_incarnation_with_an_incredible_epoch_does_not_keep_its_successor_out`.

The model check's rule that epochs rise was excused after any restart, refill or pause. A second rule now gives the members wall clocks, as the real ones have, and checks those cases too.
