# A host ran no bus between the ends of two releases

**Found.** By a sweep with `--mixed` that never ended. Seed 6100006683 stood at one instant, and a profile showed `Host::review` polling supervisors over and over.

**Cause.** A host releases each switched-out bus for 10 s, or longer for a polling client, and ends all releases together. But it asked for its next review at the *first* of their ends. Once that had passed, every step was a review.
A real host would have kept its lease, and polled none of its controllers or supervisors until the last release ended. We did not try that on real processes.

**Fix.** It asks for the last of the ends.

**Cost.** None.

**Test.** `a_host_does_not_spin_between_the_ends_of_two_releases`, which does not end without the fix.
