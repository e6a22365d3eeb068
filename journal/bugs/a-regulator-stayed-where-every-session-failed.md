# A regulator stayed where every session failed

Found by a review of a fix for coarse register steps.

**How it showed.** With register steps of 10 kW, a regulator with steps of 0.04 and the policy *safe but unproved*, the regulator never stepped, and the feeder stayed over its voltage limit.
The reviewer's case, of two buses, was lost. Three buses show the same: all of twelve sessions failed, although safe setpoints exist two positions down.

**Cause.** Unproved setpoints are committed only just before the deadline, but at 35 s the regulator had retreated to where it stood, which was infeasible or could not be proved.
And after two such sessions it aimed [back](taps-led-to-where-every-session-failed.md), which was that position again.

**Fix.** After four sessions in a row that were infeasible or unproved, steppers search for four: they follow their prices, and do not retreat for lateness. Then they have two sessions as before, and so on.
The four such cases that were tried now commit from their fifth or sixth session on. Nothing changes before the fifth failure.

**What failed.** Searching with the retreat left in mended none of those four.

**Cost.** If the cause of the failures passes during a search, and the aim cannot be proved, up to four more sessions can fail. A restart begins the count again.

**Test.** `neither_a_retreat_nor_the_way_back_keeps_it_where_every_session_fails`.
