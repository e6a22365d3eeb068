# `history` hid the samples that a full disk refused

**Found.** By testing on real processes. With under 64 MB free, `history` exited with 0, and gave a fifth of the energy.

**Cause.** The node only counted the loss in a metric.

**Fix.** A lost sample leaves a row whose `why` is `unrecorded`, in memory until the disk takes it. Being a row, it also reaches the archive, which a header would not. `history` exits with 1 for one.

**Cost.** Up to about 10 MB of memory while the disk is full. A restart or a reload in that time forgets those rows.

**Test.** `an_account_shows_the_samples_that_were_not_kept`.
