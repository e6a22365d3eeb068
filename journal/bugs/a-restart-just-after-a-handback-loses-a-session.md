# A restart just after a handback loses a session

`upgrade::no_session_is_lost_with_standbys` failed twice under load. This is open.

**Cause,** as far as the simulator shows it. A bus that is handed back needs about a second to catch up, since its neighbour answers only once its own lease has been confirmed. If that neighbour is the centre, and stops meanwhile, both have restarted.
The only survivor has voted, so nobody can rule out a decision between the two, and the session ends in doubt. One of 40 copies of the test on two cores logged that very reason, as did a run of the suite in which it failed. No disk is believed about what did not happen, so no promise allows more.

**What would help.** Members could grant an urgent renewal at once, and not with their next heartbeat. That would shorten the window, and not close it.
Three designs would close it. None has been built or measured.

| design | what it takes |
| --- | --- |
| The holder that hands a shard back names the newest session that it has heard of. Its successor is then a survivor for all later ones. | A proof that nobody held the lease in between, and a centre that waits for that word. It costs no time, so it is the one to try. |
| A timekeeper votes only once all the others have joined the session. | Two waves across the centre's shard, also after each takeover next to it. |
| The bus goes by its boot having been before the issue. | Clocks would then overrule a vote that has been seen, and wrong ones could get a session committed twice. |

**Test.** `blocks::known_issue_a_centre_that_dies_before_its_neighbour_has_caught_up_loses_the_session`.
