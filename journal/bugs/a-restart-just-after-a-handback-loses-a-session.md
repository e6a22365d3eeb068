# A restart just after a handback loses a session

`upgrade::no_session_is_lost_with_standbys` failed twice under load.

**Cause.** A bus that is handed back needs about a second to catch up, since its neighbour answers only once its own lease has been confirmed. If that neighbour is the centre, and stops meanwhile, both have restarted.
The only survivor has voted, so nobody can rule out a decision between the two, and the session ends in doubt. One of 40 copies of the test on two cores logged that very reason, as did a run of the suite in which it failed. A handback counted as a crash.

**Designs.** Members could grant an urgent renewal at once, and not with their next heartbeat. That would shorten the window, and not close it.
Three designs would close it. Only the first was built.

| design | what it takes |
| --- | --- |
| The holder that hands a shard back names the newest session that it has heard of. Its successor is then a survivor for all later ones. | A proof that nobody held the lease in between, and a centre that waits for that word. It costs no time. |
| A timekeeper votes only once all the others have joined the session. | Two waves across the centre's shard, also after each takeover next to it. |
| The bus goes by its boot having been before the issue. | Clocks would then overrule a vote that has been seen, and wrong ones could get a session committed twice. |

**Fix.** The holder stops the shard, and then names that session in every message that tells of its release. So the word is there before the successor can claim.
The successor believes it only if a majority, in the first round of its claim, names the former lease's epoch as the highest. Its buses then answer a restarted centre that they recall every decision on a later session.
That is all that the word is used for: they still catch up before they vote.

**Cost.** About 45 bytes in each message for 6 s after a handover, as a *remark* that 0.3.0 passes over. A handback from or to 0.3.0 has the old window.
So has one in which a member of that majority has restarted since the release.

**Tests.** `blocks::a_session_outlasts_a_centre_that_dies_before_its_neighbour_has_caught_up`, and for safety the model checks `a_handover_beside_a_lost_disk` and `handovers_at_the_deadline`.
