# A table too long for a host was confirmed

Found by tests of the service on real processes.

**Seen.** A table with 1,500 load rows at one bus got 200. Each session was issued and sent to nobody, and no alert had cause to fire.

**Cause.** A table was first cut when it was delivered.

**Fix.** [The same as for a battery without capacity.](a-battery-without-capacity-crashed-the-service.md)

**Cost.** None.

**Test.** `a_post_is_refused_if_a_host_would_not_read_so_many_rows`.
