# A wiped bus took a former copy's word for a failure

Found by the sweep, in seeds 5400000180 with `--curves --caps`, and 2321000023.

**How it showed.** Bus 1 applied session 2 at 71 s, and reported it as failed at 178 s.

**Cause.** The corrupt disk in session 2 was a wrong lead. The source's host, which has no devices, was replaced at 22 s while it ran. Bus 1 lost its disk at 141 s, and its link was cut.
When that came back, it heard the former copy first. That answered as a survivor whose last vote was in session 1, which rules out a commit of session 2. No mark in a device could warn it.
It had known of a second copy for over 20 s. That kept it from reporting failures itself, but not from vouching for them.

**Failed attempt.** A bus that may have a copy answered that it may have voted in its current session. The seed failed as before, since the former copy is the centre and its outcomes tell of the failure too.

**Fix.** There are two parts, and each mends what the other does not.

| part | its own gain |
| --- | --- |
| A host that has heard of a second copy restarts its shard when a neighbour restarts. That is a restart with an old disk, which the agreement bears, so no field of a message needs a rule of its own. | Both seeds. It does nothing for a former copy that has been cut off throughout. |
| A bus that has no record of a neighbour which knows it has lost its disk. It joins none for 2.5 s, and then prefers the highest that it has heard. | With both copies alive, the wiped bus called a commit failed in 3 of 20 phases of their hellos, and now in none. |

Such a restart is now put on record, as is the one for a lower rival. The first build had not, and `verify` then rightly found doubt without a vote or a restart.
Seeds 3400002321 and 2100000874 pass too. The first has such a restart. The second has not, and its fault showed with 1 of 100 seeds of its script before, and with none now. That is no proof of a mend.
The later rejoining also hides three open bugs from their seeds. The scripts of 57006727 and 1300102179 show theirs again with one fault moved by 3 s, and 2340000309 still shows that of 2340000260.

**Cost.** Without standbys, a host with an empty disk rejoins about 3 s later, which is within its wait for the lease. A session that it then misses is lost: the script of 57006727 lost one of five, with a session every 20 s.
In 2,500 seeds from 6600000000 with `--caps`, 7,271 sessions were applied in time against 7,286, and there were 9,829 doubts against 9,687. That build had the mends of the ranges and the stamps too.
A post to such a host then got 503 in two tests on real processes, so the answer now waits 4.6 s for it, and not 3.
A successor that has met its former copy cannot tell which it is. So until its process is restarted, each restart of a neighbour counts as one of both hosts, and can leave a session in doubt.

**Left.** [A former copy that has no sign of a successor](a-successor-left-no-trace-of-its-commit.md), if that is silent or the neighbour's disk is old and not empty.

**Tests.** `kept::two_copies::a_copy_that_knows_of_another_does_not_speak_for_a_restarted_neighbour` and `second_copies::a_wiped_bus_hears_both_copies_of_its_neighbour_before_it_believes_one`.
