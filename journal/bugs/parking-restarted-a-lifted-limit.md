# Parking restarted a lifted limit

Found by the sweep, with `--mixed` and the seed 6100002871.

**Seen.** A host stopped while it parked an inverter. 30 s later that was free of its cap for the time of one write.

**Cause.** The limit's timer was restarted while it still stood at 100%, after that of `WSet`.

**Fix.** A lifted limit is lowered first, as it already was for a bridge.

**Cost.** None.

**Test.** `parking_lowers_a_lifted_limit_before_it_restarts_its_timer`.
