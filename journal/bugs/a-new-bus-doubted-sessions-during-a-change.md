# A new bus doubted sessions during a change

Found by the sweep, in seeds 88004720, 88005330, 88009143, 89004658, 89008508 and 89017441, and in 89003009 with standbys.

A bus that had booted with an empty disk reported `in_doubt` without having voted, after a change that came later than its boot and had not restarted it. In the last seed its report came 20 s after the deadline.

**Causes.**

- Such a bus [allows 13 s](a-moved-bus-reported-another-trees-failure.md) for the clocks of a tree that it may have been moved from, unless it sees the session's own tree. It noted that only while the session was open.
  So a late forecast, or a session of which it heard during the change, looked foreign, although the bus had come up in that very tree.
- It also suspects a session that began before its boot by the monotonic clock. After that clock had stood still, sessions from long after the boot looked so.
- It waited 30 s before it logged such a doubt, also if the forecast had been on record for 50 s.

**Fix.** The bus remembers its *home*: the tree that it sees when it first has a survivor's word or the age of a session. That tree's clocks have stamped its boot, so it allows nothing for a session of the same buses.
It goes by the monotonic clock only for sessions of which it heard before it had a home, or before any change. And the 30 s end at the latest a minute after it took the session up.
A bus that was moved before its boot has its new tree for a home, so the allowance still protects it.

**Cost.** If a whole tree loses its disks, its clocks go back to before a session that it has committed, and the forecast is repeated after another session and a change, more of its buses can report `failed`.
That is the open `known_issue_a_wiped_tree_whose_clocks_go_back_fails_a_repeated_forecast_after_a_change`, which used to need a commit in that other session at a bus that the change does not restart.

**What failed.** Dropping the allowance only in trees that had never been changed mended three of the first five seeds that were tried. In the others, an earlier change had left a revision.

**Tests.** In the simulator's `kept`: those that begin with `a_change_after_its_boot` and `a_change_makes_no_new_bus`, `a_stopped_clock_makes_no_later_session_seem_older_than_the_boot`, and `a_late_suspicion_of_another_tree_does_not_put_off_the_report`.
