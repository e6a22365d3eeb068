# An applied session was reported as refused

Found by the outside audit, against its row 23, in `mqtt_broker_restart` with seed 941300.

**Seen.** Every host took and applied session 3, but the receipts were lost in a restart of the broker. Session 4 was published before the first `publish` had repeated its messages.
It then said that every host had refused session 3, and exited with 1. A lost answer over HTTP does the same.

**Cause.** A bus keeps only its newest forecast, so it answered the repeat of an older one like a forecast that it had never seen.

**Fix.** A node remembers the hashes of the last 128 forecasts that all its buses took. If one comes again after a newer one, its receipt has no error, and `publish` says that the host took it earlier.
Of any other older forecast the node says that it cannot tell, and `publish` no longer calls that a refusal, but still exits with 1. Over HTTP both stay a 409, as is promised for an older forecast, and `earlier_copy` tells them apart.

**Cost.** One hash for each post. They are not saved, so after a restart or a change the node cannot tell. A repeat whose rows no longer fit its buses is refused for that, as before.

**Tests.** `over_http_a_repeat_after_a_newer_session_is_not_called_refused`, and the same `through_a_broker_...`.
