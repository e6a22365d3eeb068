# A joining bus leaves a session unreported

X20 and K43. A bus that has restarted and has no survivor's answer reports nothing. That has two parts.

**Mended: it stayed silent after it had caught up,** in sweep seed 43002414, and the session was in no log. Its neighbour had been up since before the forecast and had not voted, which proves failure.
But that neighbour had seen a site change, and then vouched for no earlier session, in case a survivor had joined. Only a change of the tree's buses can bring one, so it now keeps its answers over any other.
The test is `kept::a_session_that_only_a_joining_bus_had_is_reported_after_a_change` in the simulator.

**Open: it reports nothing by the deadline while it hears nobody.** No fix is possible. A bus boots, hears no neighbour, and 4 s later gets a forecast that is new by its clock. It cannot tell these runs apart:

1. The forecast is new. The bus has never voted in it, and the session fails. A record allows `in_doubt` without a vote only if every bus has restarted since the issue, so the report must be `failed`.
2. The client's clock is 10 s ahead, or the bus's own is behind. The bus has voted, the session was committed, the disk has come back as it was before the vote, and the forecast has been sent again. `failed` is false.

A wrong clock stretches those 4 s to any length. Enough hosts that hear each other could outvote it, but a node with an old disk must catch up before it answers.
The bus reports `failed` once its neighbours are back, and the survivors, if there are any, report in time.
`restarts::known_issue_a_session_that_only_joining_buses_knew_of_is_not_reported_in_time` shows it.
A bus without its disk is silent about sessions from before its boot even beside a survivor, while another neighbour is down: the controller's `restarts::known_issue_a_bus_without_its_disk_is_silent...`.

Sweep seed 77005149 ends so: a restarted bus with an old bundle and a clock that is ahead takes a forecast while its neighbour is paused, and every disk is lost 2.7 s later. With a right clock it logs the forecast at once,
and with the disks all buses report it once they are in touch. No fix has been tried. Test: `kept::known_issue_a_restarted_bus_whose_clock_is_ahead_...`.

**What failed.** We had the bus report `in_doubt` as it gave the session up. But it cannot tell whether others have answered for the session, and they nearly always have:
74 of 2,000 seeds, and 39 of 1,000 with standbys, then had doubt without a vote. It was undone.
