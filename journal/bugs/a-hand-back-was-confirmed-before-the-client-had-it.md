# A hand-back was confirmed before the client had it

Found by tests on real processes.

**Seen.** The command ended with 0 before any poll.

**Cause.** It was judged by the default control on offer.

**Fix.** It is judged by the one that was fetched.

**Cost.** The command waits for up to two polls.

**Test.** `a_hand_back_is_confirmed_only_once_the_client_has_its_default_control`.
