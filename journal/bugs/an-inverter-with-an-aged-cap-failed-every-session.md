# An inverter with an aged cap failed every session

Found by testing on real processes. 0.3.0 commits the same case.

**How it showed.** An inverter with 28 kW of sun and a cap of 6 was alone behind a line for 15. After 15 minutes of silence, every session of its tree failed as `limit`.

**Cause.** Its line was exposed, so it was solved at the end of its range that loads the line most. No setpoints keep the rating there, and nothing undid that turn.

**Fix.** It turns back for the rest of a session that has no solution.

**Cost.** Each such session first finds that out, which takes some seconds.

**Test.** `room::an_inverter_whose_cap_has_aged_fails_no_session_by_its_sun`.
