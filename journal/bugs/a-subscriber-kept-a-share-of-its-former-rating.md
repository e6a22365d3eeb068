# A subscriber kept a share of its former rating

Found by tests on real processes.

**Seen.** `setMaxW` rose from 5 to 10 kW under a cap of 2 kW. The client kept its default control of 40%, and gave 4 kW once its host was down.

**Cause.** A notification was due only if the cap had changed in MW.

**Fix.** It is also due when new ratings change how the cap is written.

**Cost.** None.

**Test.** `a_subscriber_gets_its_cap_anew_as_a_share_of_another_rating`.
