# Coarse steps failed sessions on an unbalanced feeder

Who found it was not recorded.

`devices::a_step_that_would_break_a_voltage_limit_is_rounded_the_other_way` passed only by its seed. With steps of 200 W on 30 unbalanced buses, 10 of 12 seeds failed a session as "the iteration has not converged".

**Cause.** A late vote rounds every coarse step the way that relieves the limits by their prices. Between phases that need not relieve each limit, and once the solver had settled, no other rounding was tried.

**Fix.** From 19 s to 35 s, such a bus leans by another share of a step in each of four stages, unless its tree is deep. Each rounding is proved like any vote. All six sessions now commit on 30 of 30 seeds, by 20 s.

**What failed.** Leaning further each time, in both setpoints or in real power alone, failed more sessions than before.
Three more ways were tried from 35 s on, on 12 such feeders with steps of 200 W to 2 kW and a policy that may give up the cost. Of their 96 sessions, 53 commit as it is.
Curtailing by 5% more in each stage left 44, and doing so with the reactive power too left 46. Five more random roundings gave 57, but not the case below. None was kept.

**Cost.** Up to five more votes from a bus with coarse steps on an unbalanced feeder, in a session that lasts over 19 s. It is a search, and some cases still find no rounding that holds. One with 30 buses commits nothing with steps of 500 W, 1 kW or 2 kW: `test_known_issue_coarse_steps_commit_on_an_unbalanced_feeder_that_is_safe_with_idle_devices`.

**Test.** That test, with all six sessions on six seeds.
