# The status showed a failure that became a commit

Found by a tester of the agreement and failover, on real nodes.

On slow links, a centre gave a session up at 34 s while its host was cut off, and showed `failed`. It was restarted, found the links faster, and committed that session at 44 s. The log had no `failed`.

**Cause.** The centre gives up at 60 s less its lead, and does not save that. [The report waits](../votes.md#failed-waits-for-the-deadline) for that reason, but the status did not. A successor can measure a shorter lead.

**Fix.** No lead is under 10 s, so no centre decides after 50 s. Until then a bus that knows of the failure goes on showing `solving` or `voted`, with the reason.
Saving the failure would not have covered a lost disk or a standby.

**Cost.** A tree with a long lead shows a failure up to 20 s later.

**Test.** `a_centre_that_gives_up_early_shows_no_failure_while_a_commit_is_possible` in the agreement.
