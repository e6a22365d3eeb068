# A hung disk was shown as healthy

Found by the review of 0.2.0's behaviour on healthy feeders and hosts.

F3.

**How it showed.** With a disk that hung, no session could commit, but `feederwided status` exited with 0 and `watch` listed no problem. With standbys, that host still counted as a spare.

**Cause.** The node knew, as `has_working_disk`, but neither tool read that, nor did `failures_tolerated`. A host that is in no group did not even know, since it looked only when a lease was due.

**Fix.** All three read it now, and the status looks for itself.

**Cost.** One sync of over 3 s makes `status` exit with 1 until a later one has been in time.

**Tests.** `a_host_whose_disk_does_not_work_is_no_spare`, and `on_a_full_disk_nothing_is_confirmed_or_applied_until_there_is_room` for the status.
