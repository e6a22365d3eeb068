# A battery without capacity crashed the service

Found by tests of the service on real processes.

**Seen.** A `capacity_kwh` of 0 got 200. With an outlook, both copies then aborted, also after a restart. Without one, no session was issued, and `table_refused` stayed 0.

**Cause.** The check was of a stand-in, from which a battery without a `soc` had lost its capacity. The real session got the `soc` later, after the table had been chosen.

**Fix.** One `finish` completes and cuts a table, for a post and for a session. A post is tried with a charge. The whole session is made inside the search for a good table, so any failure falls back on the one before. A plan that does not pass gives way to the fixed costs, and the planner's `clamp`, which panicked on NaN, is gone.

**Cost.** A table is cut four times for a session, in place of once.

**Test.** `a_post_is_refused_if_it_would_fail_once_its_battery_has_a_charge`.
