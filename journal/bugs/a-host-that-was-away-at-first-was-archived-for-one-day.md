# A host that was away at first was archived for one day only

Found by tests of the tools on real processes.

**Seen.** A host's API was closed for the service's first 26 hours. Its first hours were never archived.

**Cause.** Until a fetch had succeeded, each began a day before the present.

**Fix.** The first attempt fixes where a host begins.

**Cost.** None.

**Test.** `a_host_that_is_away_for_the_services_first_days_is_archived_whole`.
