# A lowered `WMax` hid the fallback cap

Found by tests of the drivers on real processes.

**Seen.** The status showed 12 kW for a cap of 6.

**Cause.** It showed the proof's bound, which allows for `WMax` to rise.

**Fix.** It shows the limit that is in force.

**Cost.** None.

**Test.** `the_status_shows_the_cap_that_is_kept_under_a_lowered_w_max`.
