# A standby without the copies took over

Found by fault tests on real processes. A home was cut from its first standby, and died after its vote. That standby took over with an old copy, and the commit never reached the shard's devices, although two others had every vote.

**Cause.** Copies went only straight from the holder. A standby that does not hear the holder claims all the time, so it is the first to be granted.

**Fix.** A standby that hears such a claim beside a live holder relays the stream to the claimant, from its beginning and then frame by frame.

**Not chosen.** Ranking standbys by their copies needs new fields, and would leave the cut-off one without orders and devices' records.

**Cost.** While the cut lasts, each other standby sends the stream once more. The fragments are the holder's own, so 0.3.0 can take them.

**Test.** `slow_paths::cuts::the_standby_takes_over_with_every_record`.
