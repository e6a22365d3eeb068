# A mark showed less than the proof allowed

Found by judging commits on real processes by a separate power flow.

**How it showed.** A voltage that was exposed by 0.003 pu passed its limit by 0.00314.

**Cause.** The proof has its tolerance on top of the declared excess, and only the latter was shown.

**Fix.** Statuses and messages show one tolerance more. Votes and records keep the declared number.

**Tests.** `a_mark_shows_all_that_the_proof_allows`.
