# A session was committed twice after a reload

Found by the review of 0.2.0's protocol.

A2. A commit was applied near the centre while the link to the rest was cut. Those buses lost their disks, came back with a bundle that lacked that line, and got the right one within the 60 s.
The centre then committed the session again, with other setpoints.

**Cause.** A bus that had found no survivor told the restarted centre that it recalled every session above its disk's. That is true only if it had searched the whole tree.

**Fix.** Such a recovery reply names the tree that was searched, and counts only in that tree. Never believing it would lose a tree's first session whenever the centre restarts in it.

**Cost.** A field in the recovery reply, which changes the wire.

**Test.** `restarts::a_search_of_part_of_the_tree_does_not_let_the_centre_decide_again` in the simulator.

**K28: every disk lost before the time of issue.** With the client's clock 8 s ahead, a tree committed, lost all its disks 3 s later, got the forecast again, and committed other setpoints.
Its boots were before the time of issue, so the forecast looked new. Now no bus votes until its own reading of the tree's time has reached the time of issue. Any later boot is then after that,
and the tree reports `in_doubt`. Every bus waits, and not the centre alone, because hosts' errors under 3 s are not corrected: a centre that is ahead would decide before the others' clocks got there.
It costs nothing with right clocks. Otherwise the first votes wait for as long as the client is ahead of a host, 13 s at most, out of the same 60 s.
Of 3,750 sessions in 750 sweep seeds, 2,165 were applied in time both before and after. With standbys it was 2,615 before and 2,612 after, and six more failed, which we did not trace. Random faults set clocks wrong, so some waits do occur.

It still rests on the clocks: a host whose time goes back to before the issue as it restarts sees just what a new fleet sees before its first forecast. For an uncorrected error, that takes a commit, the loss of every disk and a boot within seconds of the issue.
Test: `restarts::a_tree_that_loses_every_disk_commits_a_session_once_...`. The controller's `wall_clocks::known_issue_a_tree_that_loses_every_disk_as_its_clocks_go_back...` shows what is left.

That argument did not cover clocks that are behind at the start, and are put right before the forecast is repeated. The boots kept their early stamps, and the session was committed again.
Now a bus moves all stamps forward by as much as the tree's time has gone forward since, if it has found no survivor, or has lost its disk in a tree that has been changed.
With fewer than three clocks, its own must have gone forward too. At first that was demanded always, and one clock that stayed behind then let the session be committed again.

A monotonic clock that has stood still looks the same, which gave doubt without a vote and a missing report in sweep seeds 83032683 and 83033676. But it shows on the links, and a wall clock that is set does not.
So a bus leaves out what it has gained while a link showed a jump, as far as [the link has measured it](a-wiped-bus-doubts-a-session-after-its-clock-stood-still.md). Without that limit, a short pause just as the clocks were set hid all of it. A pause that no link shows, as of a tree's only host, still counts as a later boot. Until a session has been dated, that can cost one, which is reported as `in_doubt`.

Tests: the three in `wall_clocks` with `put_right` in their names, and `pause-after-a-restart` in the simulator's `kept`.

**Left.** If one of only two clocks stays behind, each bus sees just what it would in a new fleet of which one clock has gone ahead: `known_issue_one_of_two_clocks_that_stays_behind_...`.
A host whose wall clock is put right by a leap of both its clocks sees just what it would after a pause with its clocks running. It keeps its stamps, and dates the session for the rest: `known_issue_a_wall_clock_that_is_put_right_by_a_leap_...`.
If that host then restarts, measuring the pause has changed which wrong answer comes: of 248 probes, four with empty disks went from a false `failed` to a second commit, and four with old disks the other way. It mended 12 others, and none that was right went wrong.

## A restart after the clocks were put right

Without any leap, a bus that restarted after the clocks were put right made the tree report the repeat as `failed`. The probes above showed it.

**Cause.** Each bus moved the stamps only by what it had seen itself. The restarted one had seen nothing, and was told the oldest boot as it had been stamped. So it believed that the tree had been up since before the issue, and had not voted.

**Fix.** The stamp now travels with the latest that the boot can have been. A bus raises that by what it has seen, and of one boot it takes the neighbour's newest word.
Of 1,000 random orders of setting clocks and restarting hosts, 583 had the false report before, and 6 have it now.

**Cost.** A second time in the versions of a message, which are sent only when they change.

**What failed.** Telling only the moved stamp left 220. A neighbour keeps the earliest stamp, and one that restarted while the clocks were being set had heard it before it moved.

**Test.** `wall_clocks::a_restart_after_the_clocks_are_put_right_...`.

**Left.** The six are trees of two hosts, of which neither saw its own clock go forward and lived to tell. Each saw only the other's go ahead, as in the case of two clocks above: `known_issue_two_hosts_that_restart_with_their_clocks_put_right_...`.

An aimed simulation shows the same as a false `failed`. Every disk of three is lost or old, and two clocks are set back by 40 s, the second after the deadline. The boots are then stamped before the issue, as they would rightly be had those clocks been ahead.
No fix was tried. The test is `kept::known_issue_a_wiped_tree_whose_clocks_go_back_to_before_the_issue_fails_its_commit`.
