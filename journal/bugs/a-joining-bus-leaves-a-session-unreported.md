# A joining bus leaves a session unreported

Found by the outside audit and the sweep.

X20 and K43. A bus that had restarted and had no survivor's answer reported nothing. That had three parts.

**It stayed silent after it had caught up,** in sweep seed 43002414, and the session was in no log. Its neighbour had been up since before the forecast and had not voted, which proves failure.
But that neighbour had seen a site change, and then vouched for no earlier session, in case a survivor had joined. Only a change of the tree's buses can bring one, so it now keeps its answers over any other.
The test is `kept::a_session_that_only_a_joining_bus_had_is_reported_after_a_change` in the simulator.

**It showed `joining` and logged nothing while it heard nobody.** A bus boots, hears no neighbour, and 4 s later gets a forecast that is new by its clock. It cannot tell these runs apart:

1. The forecast is new. The bus has never voted in it, and the session fails.
2. The bus's clock is behind. It has voted, the session was committed, the disk has come back as it was before the vote, and the forecast has been sent again.

So it must not say `failed`, and `verify` allowed it no `in_doubt` without a vote. Only silence passed, which promise 3 forbids, so that check was wrong. The same held for a bus without its disk beside one survivor.

Such a bus now shows `in_doubt` at the deadline, by its own clock if it has no other, or `failed` if it has reported that. `is_joining` says that it has not caught up, and its node is not `ready`.
It logs `in_doubt` a minute after it took the session up, with a reason of its own, and `failed` once it knows.
The tests are `restarts::a_session_that_only_joining_buses_knew_of_is_reported_in_time` in the simulator, and `restarts::a_bus_without_its_disk_reports_an_earlier_session_while_a_neighbour_is_down` in the controller.

**It waited for the rest of its tree without end,** in seed 77005149. An old bundle had cut it off with one other host, and its clock was ahead, so that every forecast looked old. It now logs the forecast at once, and waits a minute.
The test is `kept::a_restarted_bus_whose_clock_is_ahead_logs_a_forecast_before_it_hears_others`.

**The checks.** `verify` accepts doubt without a vote in one more case. The row must give that reason, the bus must have started at least a minute before and not have voted until then, a fault must bear on that minute, and the session must have no commit.
The minute was at first cut to 51 s for every bus, because leaps of 1.6 and 2 s had failed seeds 91000153 and 91100341. The record now lists the leaps, and only a bus's own shorten its wait.
`a_bus_is_out_of_touch_only_after_a_restart_and_a_wait` forges records against that. The model check accepts it only from a bus that does not see the session's tree, and now demands a report from a bus that cannot catch up.

**What is left.** A bus shows `joining` with a session that it knows to be committed, and with one whose deadline has not come. Neither is due a report.
If the only buses that had a forecast lose their disks while they wait, nothing is left that could report it: `known_issue_a_joining_bus_that_loses_its_disk_leaves_a_session_unreported`.

**What failed.** We had the bus report `in_doubt` as it gave the session up for a newer commit. But it cannot tell whether others have answered for the session, and they nearly always have:
74 of 2,000 seeds, and 39 of 1,000 with standbys, then had doubt without a vote. It was undone.
