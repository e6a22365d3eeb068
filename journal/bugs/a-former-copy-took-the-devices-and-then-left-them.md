# A former copy took the devices, and then left them

Found by a test of two copies.

**How it showed.** A test of two copies failed once leases took a heartbeat longer to gain. The former copy was heard again, gained the lease and marked the devices, so the other stopped
renewing them. Only then did it learn that it was displaced, and stop too. The devices fell back.

**Cause.** An idle link asks after its neighbour only when 17 s have passed, and a lease can change hands twice in less. The test had passed only by the phase of a heartbeat.

**Fix.** When buses lose their lease, their links to other hosts ask every 2 s until they are answered.

**Cost.** Those links then show as `suspect`, which without standbys changes nothing.

**Test.** `a_former_copy_that_is_heard_again_learns_that_it_is_displaced_before_it_takes_the_devices`, at every phase.
