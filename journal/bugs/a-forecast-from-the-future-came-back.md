# A forecast from the future came back

Found by the reviews of 0.2.0's protocol and security, and by the outside audit.

A1, H1 and P2. Running nodes refused a forecast that was dated ahead, but a starting node or a standby kept it. After a restart or a takeover it shut out every right forecast, or was committed over newer sessions when its time came.

**Cause.** A controller checked nothing until it knew the tree's time, and a standby checked nothing at all. A refused forecast was taken once it was no longer ahead.

**Fix.**
- A forecast is judged as of the moment when it came, so waiting never makes it right.
- Until the tree's time is known, a host's own clock vouches only for what is current. The rest waits. A standby goes by its corrected clock.
- A neighbour's vote or iterate waits while its session is more than 20 s ahead, so one misled host takes no other along.
- A controller whose own session is that far ahead, by the tree's time *and* by a current forecast, is restarted with its records erased. The agreement already survives that.
  The tree's time alone would not do, since all clocks can be behind after a power cut.

**Cost.** A host whose clock is over 10 s behind answers 503 for a right forecast until it has heard other clocks. After all clocks were ahead, the buses start cold once.
A starting host whose clock is far ahead answers 200 for a forecast that it may then find to be from the future, and drops that.

**What failed.** Letting the own clock vouch for everything behind it, with or without the tree's last known time, let a clock that jumped ahead revive a refused forecast in the sweeps.
Holding back only the agreement's messages let a restarted bus take in a misled neighbour's iterate.

**Tests.** `wall_clocks` in the controller. In the simulator's `client_mistakes`: `a_forecast_from_the_future_comes_back_with_no_restart_or_takeover` and `a_tree_loses_no_session_when_all_clocks_have_been_ahead_for_a_while`.

## Where only two clocks were in touch

Sweep seed 61002374, and 61100597 and 61108805 with `--failover`. A forecast was dated an hour or so ahead, and one host's clock was further ahead still. A pause, a cut or an old bundle left it in touch with one other host.
Of two clocks the later counted, so the forecast was taken as an old one. The right forecast was refused as stale, and a bus that had taken it gave the false session's iterates to its solver.

**Fix.** The later of two clocks vouches only for a forecast that it finds current, since the client's clock then agrees with it. Any other must have been issued by the earlier.
A host with standbys now also knows how far its only other clock is *behind*. And a solver gets only iterates of its own session: one of a later session waits for that forecast.

**A regression.** Of two hosts with one clock behind, a forecast that came over 60 s late was then refused, and no bus reported it: sweep seeds 77000594, 77004189 and 77009835. For a while the sweep excused that, and no longer does.
Time does not go back, so a bus now remembers the last time that two clocks agreed on, the client's among them, and carries it on with its monotonic clock. That stands against the earlier clock. So does the session that the tree is in.

[What is left](#what-cannot-be-mended) takes a start of both hosts with different clocks. They then answer 503, and take the forecast as soon as two clocks agree that it had been issued, as in seed 83001679.
The fix stays, since the old bug shut out right forecasts and gave a solver false iterates, while this one delays the report of a session that could never commit.

**What failed.** An iterate that had waited in vain at first still counted as the neighbour's answer, and a bus without a disk then sent reset values, in 23 of 800 seeds.

**Tests.** `the_later_of_two_clocks_...` and `no_solver_gets_an_iterate_...` in the controller, the three `false-time` cases and `late-among-two-clocks` in `kept`, and `..._leaves_no_late_forecast_unreported`.

## A clock that vouched for itself

Sweep seed 130000825, and 108019982 with `--failover`. Of two clocks one leapt hours ahead, and a forecast that was misdated by less came to that host before they had been compared again. It was taken. The next right forecast made its buses erase their records, and they released their devices without a commit.

**Cause.** Until the clocks are compared again, a bus took what had been issued by the tree's former time. But it worked that out after the leap, and of two clocks the later counts.

**Fix.** It goes by the last time on which two clocks agreed.

**Cost.** Of two hosts, one that has been paused with only its monotonic clock stopped lets an overdue forecast wait until it has heard the other, as one of three always has.

**Test.** `a_clock_that_has_leapt_ahead_of_the_only_other_vouches_for_no_forecast` in `kept`. Of its 30 draws 10 failed before.

**What that broke.** Its tester cut a host off, and stepped its clock while that was behind. It confirmed a timely forecast, and reported nothing until the cut healed. A forecast that is current by the tree's former time is now taken again.
The test is `a_host_that_is_cut_off_reports_a_timely_forecast_although_its_clock_has_been_set_back`.

## The way back from clocks that were all ahead

| what went wrong | fix |
| --- | --- |
| a bus that missed the first right forecast kept its tree from reporting | a bus that has erased its records tells its neighbours which session is void. They follow if all their clocks put it in the future |
| a right forecast up to 20 s before a false time got 409 | if its number is higher, the false session is judged as of when it came. The successor follows no neighbour back into it |
| an earlier false forecast that a host still held was taken again, and reported as failed | it is dropped with the records, or when the neighbours tell of a void session |
| one host that came back with a false commit, once its time had come, took the tree along | the survivors have never voted in it. They do not listen, and their answers make that bus erase its records |
| a whole tree that was restored in the false commit's lull applied it again | a bus saves that the lull has ended |
| a bus that was away until after the false time kept its commit, and its neighbours erased their records without end, so that no session committed again | a bus erases them for a void commit only once |
| a backup with a false commit took the tree along, if the survivors had voted in a later session that failed | their outcomes refute it too |
| neighbours echo a void for good, so after one from far ahead a tree erased its right records whenever all its clocks fell behind | a void covers no session with a higher number (`an_old_void_makes_no_bus...`). Ending the echo was tried: after a rolling restart, a host that came back then made the tree report a committed session as failed (`..._takes_none_along_that_has_restarted`) |
| it still did if the void's number had been mistyped high as well | a void counts against another session only if a neighbour has an earlier forecast with no lower number (`nor_does_a_void_whose_number...`, and the test after it) |
| a bus that had restarted just before the false time ignored its neighbours' void, and kept them from reporting | it heeds that even when it has caught up |
| such a bus did not know how long it had had the false session, and answered 409 for a right forecast that was issued just before that time | a session from the disk that is still 3 s ahead is void, since a right one can have no vote yet. Otherwise the host answers 503 and keeps the forecast, and takes it once a neighbour tells of the void |

**Cost.** One more write for each bus, 20 s after a commit that began a lull. One more byte in an announcement. A host that has restarted since its last forecast answers 503 and not 409 for an older one with a higher number, until that one is 60 s old.

**Tests.** Those after `all_ahead_once` in `client_mistakes`, and `a_tree_that_is_restored_...` and both `survivors_refute_...` in the controller.

## What cannot be mended

**K45: of two hosts, one clock that is ahead fails every session.** Take two runs. In one, host A is right, B is 100 s ahead, and the forecast comes at once. In the other, B is right, A is 100 s behind, and the forecast comes 100 s late,
as it does to a machine that has been paused. Both hosts read the same clocks and the same time of issue in both, so the client's clock is no third opinion. The first run should commit. The second must not, by promise 3.
A clock that is seen to step tells no more, since it may have been put right. `known_issue_of_two_hosts_...` is the first run, and the test after it the second.

**Two hosts that have started with different clocks, and a forecast that is dated between them.** In one run A is right, B is 200 s behind, and the forecast is 70 s late. In the other B is right, A is 200 s ahead, and the forecast is dated 130 s ahead.
Clocks, disks and forecast are the same. The first session must be reported as failed at once. The second must leave no trace, since the client may post its number again with the right time, and have it committed. `known_issue_two_hosts_that_have_started_...` is the first run.

**A whole tree that has restarted, and a forecast that comes at the false time.** In one run session 2 was committed five minutes ago with a false time, which comes just now, and session 3 was issued 2 s before it.
In the other session 2 is right and has just been committed, and the forecast is the one before it again, with a mistyped number. After the restart the disks, the clocks and the forecast are the same. The first should commit, and the second must not go back.
`known_issue_a_whole_tree_that_restarts_misses_...` is the first run.

**A whole tree that is restored from backups made in a false session or its lull.** In one run the clocks were right, and every host restarts just after the commit. In the other they were ahead, a newer session has been applied since, and
the backups are started when the same time comes again. Disks and clocks are the same in both. The first must apply that commit, or [the changeover is stranded](a-restart-of-the-whole-tree-stranded-a-changeover.md), and the second must not.
`known_issue_backups_from_the_lull_...` shows it.
