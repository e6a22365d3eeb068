# A wrong clock archived hours as empty

Found by tests of the history on real processes.

**Seen.** The service was two hours ahead for 10 s, and `history` then gave 0 kWh where the host had 0.051. A host that was five minutes behind lost the end of each hour.

**Cause.** An hour was closed by the service's clock alone, and its first answer stood for good.

**Fix.** An hour is closed once it has ended by the host's clock too, and is opened again if both go back. A table `closed` has each host's span. Other stored hours are fetched again while the host has them, and merged row by row, so fairness counts only what is new. A host that does not answer is logged.

**Cost.** After an upgrade the last week is fetched once more.

**Test.** `an_hour_is_closed_only_once_it_has_ended_for_its_host`, `hours_that_were_closed_while_all_clocks_were_ahead_are_fetched_again`, `an_hour_that_an_earlier_release_stored_too_soon_is_mended_and_counts_once`.
