# A void proof stood until the next period

**Found.** By a run on many machines: a device that was lost after the vote left a line up to 20% over its rating for 263 s. A whole tree that restarts in a changeover also waited five minutes under local control.

**Cause.** The buses showed `proof_void` or `in_doubt`, and nothing acted on that. Only a new session can prove the lost device as a range, and only a publisher can begin one.

**Fix.** A briefing names such trees. The service asks between sessions, and issues one more session for them. A bus that merely waits for a release does not count, or every period with a slowly polling client would get two. Sending the session to all trees was considered and dropped, since each changeover disturbs batteries and loads. The other trees still get the provisional rows, whose number has moved. The ledger's key is the period plus one second, so the last release reads the file unchanged.

**Cost.** Up to eight more requests a host and period, which is counted and not measured. The excess still lasts until the loss is noticed and the session has ended. Without the service it lasts as long as before.

**The first design allowed one repair a period for the whole fleet.** Testing on real processes showed that one tree's repair then used up that of all others, and that a repair was spent on a tree whose host was still down. It could also replace a session that an operator had just published by hand. Now the limit is by tree and by outcome: only a committed repair that leaves the tree void is not repeated. A repair still waits for an open session, which took 74 s after a whole tree had restarted. Issuing beside an open session was not built, since the buses of the other trees would then answer for two.

**Test.** `processes repairs::`. No test covers `in_doubt`.
