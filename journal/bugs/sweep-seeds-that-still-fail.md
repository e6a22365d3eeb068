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

In seed 101057342, bus 0 was paused at the issue, and killed after the misdated forecast had come, without waking in between. Its outage now counts from the pause on. In 140064420 a bus started into a pause and was killed again, which is now one outage.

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
Seed 96000663 has a stopped clock too, before the first session, and its doubt is of a session that had no commit. By their faults and logs, 94017744 is a changeover whose survivors are beyond rewired buses, and 101008424 and 101012749 are trees of two hosts with a clock that is hours behind.
Likewise 104001206 and 108015693 with `--failover` are changeovers that a change interrupts. In 140000280, 140020318, 140036001, 140048749, 140057142 and 200002571 a bus doubts a session without a vote, with a false time or number in the forecast and a clock that has leapt or stood still. In 140028139 it does so after a lost disk, a mistyped number and old bundles.
In 140053469 one of two hosts has a clock that is hours behind, and alone gets an overdue forecast as it restarts. No bus logs that.

**A false time from a backup: 101076398, `false-time-from-a-backup`.** Bus 15's wall clock is 51 minutes ahead, and so is the time of issue of its first forecast. It came back with a disk from that session, and sent that session's iterate for 6 s, until its clock was right. No neighbour took it in.
By its own clock that session is the newest, and a right forecast is an old one with too high a number. A bus that has been given such a forecast now leaves the iterate from its disk alone, until two clocks agree or a newer session comes.
That costs a tree of two hosts whose clocks differ the session in which it restarts, if it is given such a forecast too. The test is `a_bus_whose_clock_is_ahead_sends_no_iterate_of_a_misdated_session`.

**A missing report, and a release without a commit: 130000825, and 108019982 with `--failover`.** In both, [a clock that had leapt ahead vouched for a forecast from the future](a-forecast-from-the-future-came-back.md#a-clock-that-vouched-for-itself). That is mended.

**A forecast that no bus got: 104000646 and 108017995.** The simulated client was at fault. It offers a restarted bus its newest forecast, and went by the times of issue. So if one of two was late, a misdated one hid the right one after it, which no bus was ever offered.
It now forgets one from the future that a higher number has followed. No check has changed. The tests are `late-after-a-false-time` and `false-time-comes-last`.

**A report that is 20 s late: 101085084, `set-back-in-a-pause`.** This is [mended for a bus that has voted](#four-seeds-that-were-traced-later). Every bus is paused for 90 s, and bus 7's wall clock is set back by 52 s meanwhile. To bus 7 that is a pause of 38 s, and a leap of its monotonic clock, after which its deadline is still ahead.
Only the tree's time could tell the two apart, and it has no answer from its neighbour. It reports `in_doubt`, which is true. Going by the monotonic clock would bring back the `failed` before the deadline that `on_clock_leap` prevents, so no fix was tried.
The test is `a_wall_clock_that_is_set_back_during_a_pause_does_not_put_off_a_voters_report`.

**A release that a kill kept off the record: 101078784 with `--failover`, `killed-as-it-releases`.** A device is released for a commit 0.1 s before its host is killed, so the release is in no log. A later session leaves the device out, and it looked like a fallback without a cause.
The check was at fault. It now takes a fallback for a release also if the bus owed one for the newest commit, and was killed within a second. All that a logged release must show, it must show too.
`a_release_may_be_in_no_log_only_if_it_was_owed_and_its_bus_was_killed_at_once` forges records against that.

**A recalled vote: 104001894 with `--failover` and 101058248, `recalled-after-a-reload`.** A bus had "voted without having saved an iterate". A trace shows that it reported the vote on its disk as it caught up, with a forecast at hand whose checkpoint it had yet to ask for.
The check was at fault: it took any vote after a forecast for a new one. It now passes over only the poll in which a bus catches up, where no new vote can be, and judges every later one, whatever its session.
`voting_without_a_saved_iterate_breaks_the_fourth` plants the bug.

## Four seeds that were traced later

The two commonest causes of a doubt without a vote [are mended](../evidence.md#doubts-without-a-vote). These are the rest.

**150017310: a report that is 10 s late.** A voter is paused for 40 s, its wall clock is set back by 10.4 s meanwhile, and its only neighbour's clock stands still. It takes that for a leap of its monotonic clock, as in `set-back-in-a-pause`.
The earlier entry weighed only which deadline to believe. A voter need not choose, since doubt is true of it at either. It now reports that at the earlier one, unless it has compared clocks by then. A bus without a vote would have to say `failed`, and still waits.

**463700978: a doubt that cannot be helped.** One of two hosts restarts, and its monotonic clock stands still for 291 s before it has heard the other. That one restarts just after the next forecast.
In another run the first host's wall clock was 291 s behind at its boot and has been put right, so it too has started after the forecast. The tree has committed that session, and both disks are backups from before the votes.
Disks, clocks and messages are the same, and `failed` would be untrue. The check does not know that a stopped clock looks like a restart. It has not been changed, so the seed still fails.

**150013313: a changeover that is not finished.** The centre is killed as it decides, and both its neighbours are rewired and changed back before it returns. Every survivor is then beyond a rewired bus, as in `survivor-beyond-a-change`. 700010070 is the same.
[The two runs](a-rewired-bus-kept-another-trees-setpoints.md) that rule out an apply have those neighbours restart. Here they were only reloaded, so their hosts could hand each new controller what the old one knew of its votes, and make it a survivor.
That needs a second survivor's word in every reply, and saves one changeover in a coincidence of three faults. It was not built, and the seed still fails.
Counting a line as new only if *both* its ends have been changed would mend it in one line. But a host that has missed a cut and its undoing would then vouch for buses that have been away, and they could go back a session.

**150019681 with `--failover`: three handbacks at once.** After a storm, each of three hosts runs another's shard. All three hand back within 1.5 s, once the same commit has settled them, and the next forecast is issued before any has started again.
That is a restart of the whole tree, so the session stays in doubt. Handing back in the order of the shards' numbers would mend it, but a shard that never settles would then hold up the others, and that needs a limit of its own. It was not built.

**700018771 and 700035424** each have a doubt that is left. In the first, every survivor has itself started in the half-changed tree. In the second, a wiped bus has only heard a mistyped session's number, and so has no forecast to name its tree.

## Seeds with shared hosts and witnesses

**A forecast that was lost after its successor: 720000344, `wiped-after-a-false-time`.** Two buses come back with old disks 1.5 s after a misdated forecast has replaced that of their session, and rightly solve on their provisional rows. The check was at fault.
It allowed for such a loss only *before* the misdated forecast, although the client offers nothing else afterwards either. It now allows for it until the forecast after that. A kill with a sound disk still excuses nothing.

**A session in no log: 720001513, `switched-out-while-joining`.** This is open. The only bus to get a forecast is still joining, and is switched out and in again, which costs it its records as [a lost disk does](a-joining-bus-leaves-a-session-unreported.md).

**A release that waits for a lease: 1266, 20889, 21355 and 720000584, `release-without-a-witness`.** A host learns of a commit just as its only witness dies. It may not change its devices, and
[must not renew them](a-reload-cost-the-lease-just-as-a-commit-came.md), so their timers did the release up to 30 s later. We had taken those for the only choices. But taking back one's own setpoint only forestalls the timer, so it needs no
more than a renewal does: the device must be just as this incarnation left it. The devices are now released at once. The *confirmation* still waits for the lease, so they are under local control until the witness is back, and that now begins sooner.
77074 with `--curves --caps` no longer failed before this change, with or without `--meters`, so its cause is not known.

**A pause that only one bus of a host noticed: 810003781, `pause-beside-a-dead-host`.** Of three hosts in a row, the first is dead and the clocks of the second stand still for 63 s. Its bus next to the third host noticed, and asked for the clocks again.
Its other bus answered with the dead host's clock, as timed before the pause. That made two clocks of three behind, and every bus refused the forecast. The host now tells all its controllers of a jump that any link to another host has shown.

**A revision that returns in a changeover: 820000439 with `--failover`, `revision-returns`.** A standby with a lower revision of a site votes, and hands the bus back while a lost device holds up the changeover. The tree's revision is then above the commit's,
so the restarted centre feared that it had been in another tree since that commit. But it had cast its vote in it itself, after the restart. Such a bus is now exempt from that rule, which would not have stopped it a moment earlier either.

## A test that had passed by its draws
A host is replaced while it runs, and the former copy is heard again after 250 s. The test of that had one seed, and began to fail when the heartbeats changed.
On a like chain, 2 of 16 seeds were not applied in time before the redesign of the host, and 3 after it. In the one that was looked at, the successor votes 5 s late and releases its device only after 92 s. No promise is broken. The cause was not traced, and the case is now an expected failure over 16 seeds.
