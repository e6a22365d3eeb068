# A mistyped number broke the order of sessions

Found by the reviews of 0.2.0's protocol and checks, by both audits, and by the simulated day with every fault.

A4, A5, A6, K1, K2, K3, P3, P8, P9, P10 and S15. In the older lists they are K14, K16, K17, X24 and the first half of X26.

**How it showed.** After a mistyped session number:

| id | what happened |
| --- | --- |
| A4, K1 | a session was committed twice, or was applied and reported as failed |
| K2, P3 | an old forecast, or the commit on an old disk, outranked newer sessions |
| A5 | restarted buses went on sending iterates of the session before |
| A6, P9, K3 | the next session was refused or failed |
| P8 | a number that every host had refused was committed |
| P10, S15 | a node answered 200 for a forecast that its buses never took |

**Cause.** Sessions were ordered by *era* and number, and a bus worked out the era from what it remembered. Buses with different memories gave one forecast different places, or none yet.
The check that refused implausible numbers needed a memory too.

**Fix.** Both are gone. A session is its time of issue and then its number, which follows from the forecast alone.
A label must still have one outcome, so two forecasts with one number and times under 60 s apart are [namesakes](../../crates/core/agreement/src/machine/namesakes.rs): the first stands, and `failed` is never reported for the namesake of what may be a commit.
A number that was typed one too high is free again once it is committed, since the next session rightly bears it. A standby now judges a forecast by those that it holds.

**Cost.**
- Wire and store 5. Each session that a message names takes six bytes more, by arithmetic: once in an iterate, and usually three to five times in a vote's message.
- A number that jumps is no longer refused, so it shows in the logs.
- A client that skips exactly one number, and posts that session again with a fresh time after its commit, has it solved and committed again.
  After 5 and a committed 7, a bus whose rows have not changed cannot tell that repeat from the right session 7, which must be taken. Only a skip by one makes a number the next session's too, so no narrower rule will do.
- A bus that restarts while the tree has two namesakes reports `in_doubt`, although it has not voted, unless a survivor has not voted for the other either.
  It used to do so even then, in strained seed 83506822 with standbys. The test is `a_namesake_that_cannot_be_committed_leaves_a_restarted_bus_in_no_doubt`.
- A restarted bus skips the wait for a device that was left out only if it has confirmed its saved session, since the next number no longer proves that no session lay between.

**Tests.** `session_numbers` in the controller, `client_mistakes` in the simulator, and the model check's `a_mistyped_number_...`, which no longer excuse a failed session, and `namesakes_...`.
Every sweep now draws mistyped numbers, wrong times of issue and switching, and its client no longer offers a confirmed forecast again to a host with a sound disk. A host that starts without one fails the run.
