# An inverter with an aged cap failed every session

Found by testing on real processes. 0.3.0 commits the same case.

**How it showed.** An inverter with 28 kW of sun and a cap of 6 was alone behind a line for 15. After 15 minutes of silence, every session of its tree failed as `limit`.

**Cause.** Its line was exposed, so it was solved at the end of its range that loads the line most. No setpoints keep the rating there, and nothing undid that turn.

**Fix.** It turns back for the rest of a session that has no solution. On 2,000 buses with slow links that took 29 s, and the session still failed. So a device turns only while its tree has time for a second try.

**Cost.** Each such session first finds that out, which takes some seconds. A slow tree exposes such a line even where the turn would have protected it.

**Test.** `room::an_inverter_whose_cap_has_aged_fails_no_session_by_its_sun`. The slow tree has none: it is `generate --region --buses 2000 --trees 1 --start 12.5 --seed 930001` with `area-devices.toml`, session 5.
