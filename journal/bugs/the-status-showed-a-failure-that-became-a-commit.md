# The status showed a failure that became a commit

Found by a tester of the agreement and failover, on real nodes.

On slow links, a centre gave a session up at 34 s while its host was cut off, and showed `failed`. It was restarted, found the links faster, and committed that session at 44 s. The log had no `failed`.

**Cause.** The centre gives up at 60 s less its lead, and does not save that. [The report waits](../votes.md#failed-waits-for-the-deadline) for that reason, but the status did not. A successor can measure a shorter lead.

**Fix.** The status waits for the deadline too. Until then a bus that knows of the failure goes on showing `solving` or `voted`, with the reason.
Saving the failure would not have covered a lost disk or a standby.

The first fix waited for 50 s, since no lead is under 10 s. The tester of that fix broke it with a client's clock 8 s ahead: the centre counted from the forecast's arrival, and its successor from the time of issue.
A client may be 10 s ahead, so a successor's 50 s end by the first centre's deadline.

**Cost.** A failure shows later by the tree's lead, which is at least 10 s.

**Test.** `a_centre_that_gives_up_early_shows_no_failure_while_a_commit_is_possible` in the agreement.
