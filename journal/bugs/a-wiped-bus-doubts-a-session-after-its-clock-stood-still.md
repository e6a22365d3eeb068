# A wiped bus doubts a session after its clock stood still

**Open, and a regression.** In the kept case `stop-after-restart`, a whole tree restarts, bus 1 with a corrupt disk. Its machine is then paused for 51 s with its clocks stopped, and reports a session from that time as `in_doubt` without having voted.
The case's own seed passes. Of the 20 from 49207 on, none fails at 8ed1b816, 10 at 88a8e1d0 and 9 at e24108a4.

**Likely cause,** from reading `set_clocks`. A bus without its disk now moves the stamps of boots forward when the tree's time jumps, so that [no session is committed twice](a-session-was-committed-twice-after-a-reload.md) once clocks are put right.
A stopped monotonic clock looks the same, and the boot then seems later than the session. That rule stays, since a second commit is worse than a doubt. No fix has been tried.

**Test.** `kept::known_issue_a_wiped_bus_whose_clock_stood_still_doubts_a_session_from_after_its_boot`.
