# The log left out a session whose number had been used

Found in the review of [the new order of sessions](a-mistyped-number-broke-the-order-of-sessions.md), in which two may have one number. A node logged neither the commit nor the failure of the second.

**Cause.** It logs each step of a session once, and told sessions apart by their numbers.

**Fix.** It goes by the time of issue too.

**Test.** `a_session_is_logged_although_an_earlier_one_had_its_number` in the node.
