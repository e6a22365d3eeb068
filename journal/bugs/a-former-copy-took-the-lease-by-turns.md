# A former copy took the lease by turns

**How it showed.** A host was replaced while it ran, and was later heard again. In 5 of 24 seeds the next session failed or was late, since the successor lacked the lease.

**Cause.** Both copies get the witness's datagrams, so both echo fresh stamps, and the witness followed whichever had spoken last. The lease went to the one with a lucky run, which could be the displaced one.
Our first guess was that the former copy got in only when the successor was 3 s late. A longer wait changed nothing.

**Fix.** A host remembers the process that another has taken the place of, if it had known that for 6 s. It goes back to it only when the other has fallen silent.

**Left.** A witness that restarts meets both at once, and follows them by turns as before.

**Test.** `shipped::a_former_copy_that_is_heard_again_costs_no_session`.
