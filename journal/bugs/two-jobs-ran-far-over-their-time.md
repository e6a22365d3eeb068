# Two jobs ran far over their time

Found by the runs for the results of 0.2.0.

K19. The results' jobs `plain-0` and `unbalanced-100-1` were stopped after over half an hour, and nobody knew whether they hung.

**Cause.** The plan's estimates were wrong, and no controller was. It allowed 150 and 130 core-seconds a session, and so gave each job one thread. But the first session of each fails, and so iterates on 12,000 buses for all of its 60 s:
one uses textbook ADMM, which takes 5.5 times the usual processor time on 300 buses, and the other is infeasible. Run again, each failed safely at its deadline, and was stopped soon after, at 26 minutes of processor time.
Nor does such a session go quiet then. It goes on preparing a warm start, more slowly: on 12 overloaded buses, 23,454 steps in the first 70 s, and 17,128 more in the next 230.

**Fix.** The plan now allows 1,500 and 600 core-seconds a session, which gives each four threads. The later sessions of the two jobs have still not been run at full size.

**Test.** `awkward::a_session_that_cannot_converge_ends_and_slows_down_at_its_deadline` in the simulator rules out a hang for both kinds, on a small feeder. It passed from the start, since the controllers needed no change.
