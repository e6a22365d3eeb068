# A clock that was set back confirmed an old forecast

Found in one of eight storms of faults on real processes. Release 0.3.0 has it too, in a shorter window.

**How it showed.** A host with standbys had started with an empty disk, and held its answer to a repeat of an old forecast. Its clock was set back meanwhile, and it answered 200, although a later session was committed.

**Cause.** A host that runs no bus yet confirms a forecast that was issued after its start. It judged that by a clock that had just been set, before the other hosts could correct it.

**Fix.** It then waits until the clock has been compared, or its buses have caught up.

**Cost.** Such a host that hears no other answers 503.

**Test.** `forecasts::a_wiped_host_whose_clock_is_set_back_confirms_no_old_forecast`.
