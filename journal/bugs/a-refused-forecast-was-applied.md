# A refused forecast was applied

Found by the outside audit.

Finding 32 of the audit, against its row 23. With most clocks 11 to 16 s behind, every host answered 422 for a right forecast, and `publish` ended with 1. The forecast was applied 4.5 s later.

**Cause.** A host kept what it had refused as being from the future, and took it once better clocks showed that it had been current. That was meant for a host that has just started with a wrong clock.

**Fix.** A refusal is final, and the host forgets the forecast. A host that has yet to compare its clock does not refuse: it answers 503, or sends the broker no receipt, and `publish` asks again.
The publisher withdraws a refused forecast from the broker, which would hand it out again at each connection.
A repeat is judged as of the first arrival, so asking again makes no forecast from the future right.

**Cost.** A bus whose compared clocks are wrong, such as one that has just woken from a pause and does not know it yet, no longer takes its forecast afterwards.
`publish` says of a host that cannot compare its clock for 40 s that it did not answer.

While most of a tree's clocks stay over 10 s behind, as after pauses of its machines, every right forecast is refused. That costs those sessions and nothing else, as `restarts::clocks_that_are_mostly_behind_...` shows in the simulator.
To every bus it looks just like a forecast from the future and a minority of clocks that are ahead. `verify` used to call that "no bus received the forecast". The simulator now counts it as withheld, if most of that tree's clocks were behind by the lead that was refused.

**Tests.** `a_forecast_that_slow_clocks_refused_is_not_taken_once_they_are_set` in the simulator's `hosts`, and `a_forecast_from_the_future_is_refused_even_just_after_a_boot_...` in the controller.
With real processes, `a_forecast_that_is_refused_as_being_from_the_future_is_not_retained`.
