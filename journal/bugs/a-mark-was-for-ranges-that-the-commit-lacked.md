# A mark was for ranges that the commit lacked

K34, found by the sweep's seeds 57006727 and 6100001449.

**How it showed.** A commit marked a limit as `exposed` by far more than its listed ranges could cause.

**Cause.** A bus voted without ranges, was reloaded, and then told of wide ones. Its former vote stood, since one that no range moves went with any other. Its parent was marked and credited for the new ranges.

**Fix.** A bus that counts on ranges from a neighbour takes no vote from there that no range moves. It waits for the next. A deep tree has no time for that, and is left as it was.

**Cost.** Such a session waits for the reloaded bus, and fails if that cannot prove its wide ranges.

**Still open.** A former vote with narrower ranges is still taken. Seed 6100003234 overstated a mark in 0.4.0, and was not traced. It passes now, as does 6100007953.

**Test.** `kept::changes::a_reload_in_a_session_overstates_no_exposure`.
