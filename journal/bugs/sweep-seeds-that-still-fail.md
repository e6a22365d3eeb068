# Sweep seeds that still fail

Found by the sweep.

Each is shrunk to a test in the simulator's `kept`, which is named `known_issue_` while it is open.

**A changeover behind a session in doubt: 61005521, `doubt-after-commit`.** A cut keeps bus 2 from releasing for session 2, so the centre cannot apply it. Both restart in session 3, in which the only survivor has voted.
Nobody can rule out a commit of session 3, which stays in doubt, so no restarted bus applies session 2. The check was at fault: `stranded_bus` took any survivor to be enough.
In another run, bus 2 takes the centre's proposal of session 3 and applies it, unheard by the survivor, and both come back with backups from before. Every bus then has the disk and the messages of the first run.
Applying session 2 would take bus 2 back, or put it beside bus 2's session 3. So the check now excuses a bus that has restarted in such a session, with all on its way to the centre, and the kept test is an ordinary one.
`a_session_in_doubt_excuses_only_a_bus_that_may_have_applied_it` forges records against that excuse, and `known_issue_a_changeover_behind_a_session_in_doubt_is_not_finished` shows what is left.

That argument needs a bus whose neighbours have all restarted, since it cannot have applied session 3 without the release of each. But buses used to wait as soon as *one* neighbour had.
A recovery reply now says whether its sender has a survivor next to it, and a bus applies the older commit if it and each neighbour have one. That costs one more field in the reply.
The test is `a_changeover_behind_a_session_in_doubt_is_finished_if_each_restarted_bus_is_next_to_a_survivor` in the agreement.

**A forecast that its bus never got: 86012625, `down-until-replaced`.** Bus 6 is down until a misdated third forecast has replaced the second, so it rightly solves session 2 on its provisional rows. The simulator told `verify` only of forecasts that a fault of the *client* had held up.
It now adds those that were replaced during an outage of that bus. The test is `a_forecast_that_was_replaced_while_its_bus_was_down_counts_as_held_up_there_alone`.

In seed 89013526, `torn-until-replaced`, bus 7 had had the forecast, and lost it with its disk before the misdated one replaced it. That now counts too, from the kill on, and only before a misdated forecast.

In seed 101057342, bus 0 was paused at the issue, and killed after the misdated forecast had come, without waking in between. Its outage now counts from the pause on.

**A release for a change: 95030190 with `--strained`, and 101005168, `released-for-a-change`.** A rewired bus released again for the commit that it had applied, but only once a stopped clock had let it catch up. The next commit left its device out, so the record shows that release as a fallback.
The check was at fault: it held the setpoint from before the change against that. It now counts only setpoints since the bus's last reload, and still finds such a release after a crash.
The test is `a_second_release_is_the_fallback_only_after_a_reload_that_no_setpoint_has_followed`.

**A takeover did not end an outage.** The simulator counted a bus as down for ever after one, so a session that no bus reported could pass as withheld. A reading of that check found it. The test is `no_forecast_is_withheld_from_a_bus_that_has_been_taken_over`.

**Doubt without a vote, after a change and a mistyped number: 91100074, `mistyped-after-a-change`.** This is open. A switch is closed while buses 0 and 2 are down. Bus 0 comes back with an empty disk 3.6 s after the issue of session 3, whose number is mistyped at bus 2.
It logs that forecast at once, and `in_doubt` at the deadline, while the others report `failed`. The forecast is for the right buses, and the next session commits.
That showed in 14 of 16 timings. It showed in none of 20 if bus 0 kept its disk, bus 2 stayed up, both were back before the issue, or the switch was closed before they went down, and in none of 16 without that mistyped number.
The likely cause, from the code alone: bus 1 still has bus 2's view from before the change, so bus 0 glimpses a tree of other buses, and puts the forecast on record. It then owes an answer, and cannot rule out a vote. No fix was tried, since doubt is the safe answer.
The test is `known_issue_a_wiped_bus_doubts_a_session_that_was_mistyped_just_after_a_change`.
In seed 94013636 a cut holds up the news of the change, so the wiped bus sees other buses than the forecast names for the whole session. Its informant is of the right tree, but without a disk it cannot tell that it was there itself.
Seed 94000677 looks alike, with a stopped clock in place of the cut.

**Of kinds that the README lists.** In 94000949, 95010975, 101012515, 101017346 and 101020647, [a clock stands still or leaps ahead](a-wiped-bus-doubts-a-session-after-its-clock-stood-still.md), and moves the stamps of the boots past the forecast.
Seed 96000663 has a stopped clock too, and was not traced further. By their faults and logs, 94017744 is a changeover whose survivors are beyond rewired buses, and 101008424 and 101012749 are trees of two hosts with a clock that is hours behind.
Likewise 104001206 with `--failover` is a changeover that a change interrupts. Seed 104000646, in which both buses of a tree are down as three forecasts come in four seconds, was not traced.

**A false time from a backup: 101076398, `false-time-from-a-backup`.** This is open. Bus 15's wall clock is 51 minutes ahead, and so is the time of issue of its first forecast. It comes back with a disk from that session, and sends that session's iterate for 6 s, until its clock is right.
The iterate has its own session's number, and no neighbour takes it in. No fix was tried. The test is `known_issue_a_bus_whose_clock_is_ahead_sends_...`.

**A missing report: 130000825.** This is open, and was not traced. The source's wall clock is 17 hours ahead, its forecast is misdated, and its only neighbour is switched and killed. The check says that it "reported nothing by the deadline".
The kept record has `in_doubt` 30 s after that forecast, and `failed` after 39 s. `verify` of that record names something else: a release with no newer commit as the switching ends, at the source, which has no device. The test is `known_issue_a_report_of_a_misdated_session_is_missed_during_a_switch`.

**Two that seem to be faults of the checks,** which have been left as they are. In 101078784 with `--failover`, `killed-as-it-releases`, a device is released 0.1 s before its host is killed, and the release is in no log. A later session leaves the device out, so it looks like a fallback without a cause.
In 104001894 with `--failover`, `recalled-after-a-reload`, a bus has "voted without having saved an iterate". Its log has no new vote then, so it has probably recalled the one on its disk after a reload. Seed 101058248 has the same message, and was not traced. The tests begin with `known_issue_the_check_`.
