# A joining bus leaves a session unreported

X20 and K43, which are **still open**. A bus that has restarted and has no survivor's answer reports nothing. If no other bus had the forecast, and this one then loses its disk or hears of a newer commit,
the session is in no log. Sweep seed 43002414 fails by that.

**Cause.** The bus cannot rule out that it has voted, so `failed` could be false. And a record allows `in_doubt` without a vote only if every bus has restarted.

**What failed.** We had the bus report `in_doubt` as it gave the session up. That mended the seed. But it cannot tell whether others have answered for the session, and they nearly always have:
74 of 2,000 seeds, and 39 of 1,000 with standbys, then had doubt without a vote. It was undone. If every bus that had the forecast loses its disk, no fix is possible.

**Test.** `restarts::known_issue_a_session_that_only_joining_buses_knew_of_is_not_reported_in_time` in the simulator.
