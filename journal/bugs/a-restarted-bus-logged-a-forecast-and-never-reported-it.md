# A restarted bus logged a forecast and never reported it

Found by the sweep.

Sweep seeds 81001185 and 81001743, once a kill no longer excused the next incarnation's silence. A bus voted, lost its disk, put the forecast on record again, and said nothing while all others reported doubt.

**Cause.** A bundle lacked a line, so the bus saw another tree. That tree might have committed the session, so it was sure to report `in_doubt`, and logged the forecast.
Then the line came back. The reason for doubt was gone, but the bus still could not tell whether it had voted, and in that state it waits for word that may never come.

**Fix.** Once the forecast is on record, a bus that cannot tell whether it has voted reports `in_doubt` at the deadline, unless it knows the outcome.
Another change had by then hidden the first seed: a bus that has once seen the session's own tree suspects no other. Restarting the bus while the line is out showed it again. The second seed passes, and was not traced.

A restarted bus that never puts the forecast on record still owes no report, as in the first seed now. Its doubt [could be without a vote](a-joining-bus-leaves-a-session-unreported.md).

**Test.** `kept::a_restarted_bus_that_takes_a_session_up_again_reports_it` in the simulator.
