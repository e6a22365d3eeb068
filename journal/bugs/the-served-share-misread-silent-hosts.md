# The served share misread silent hosts

Found by using the pages in a browser.

**How it showed.** With every node stopped, the live view showed 100%. A host that died just after a session lowered that session's share.

**Cause.** The last share was shown whatever answered, and was counted anew until the deadline.

**Fix.** A tree that does not answer has no share. A session's count never falls.

**Cost.** None.

**Test.** `test_the_served_share_does_not_fall_when_a_host_dies_and_is_unknown_when_all_have`.
