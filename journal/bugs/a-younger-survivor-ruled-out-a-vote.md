# A younger survivor ruled out a vote

Found by the sweep, with seed 107005913.

**How it showed.** A centre committed a session, and then it and one of its two neighbours lost their disks and ran on old bundles for a minute. Back in its tree, it reported that session as `failed`, and then released for it.
With the same faults on other draws of the links, 28 of 60 did so, and 17 of 60 at `94c8ade5`.

**Cause.** A restarted bus goes by the survivor that has seen the fewest of its votes. That was the wiped neighbour, which had booted after the session and so had seen none. Its word does not cover such a session, but the other neighbour's old boot seemed to vouch for it.

**Fix.** For a session that is older than that survivor, any vote that a neighbour has seen counts. None of the 60 draws now reports it as failed.

**Cost.** Such a bus can wait for the outcome where it used to report the failure by itself, and that may never come. In about 27,000 aimed simulations by the tester of the fix, 146 stopped breaking a promise and none began to. In 24 a true `failed` became a doubt or a silence.

**Test.** `kept::a_survivor_that_is_younger_than_a_session_rules_out_no_vote_in_it`.

## What that fix had left

That tester got the false `failed` on real nodes in 4 of 14 runs, with and without the fix. Four of five hosts lost their disks, two came back on old bundles, and the only survivor was behind those.

**Cause.** The first fix guarded only a bus's own veto. The younger survivor's word still became the watermark, so a centre had forgotten nothing in its own eyes, and closed the session as passed over. Every bus that the old boot covered then reported it as failed, with the reason that a newer session began first.
There was a second way to that. A centre that had caught up among wiped buses wrote the older sessions off when its tree got other buses, but only if it had yet to date a newer one.

**Fix.** For the sessions that the chosen survivor cannot speak for, the watermark and every relayed answer now take the highest word of all sides. The bus with the old boot is on one of those, so its boot comes with its word. That replaces the first fix.
If it joins later, the change of the tree makes those sessions forgotten, whether or not a newer one has been dated.

**Cost.** In 3,000 simulations that wipe most of a small tree and give some of it old bundles, 35 had a false `failed` before and none after. The reports of doubt rose from 4,240 to 4,280, and the same number of sessions was applied. 23,000 more had no false `failed` either.
With only the first half of the fix 8 of the 35 remained, and with only the second 27.

**Tests.** `wiped_buses_do_not_outvote_the_survivor_behind_them` and `a_survivor_that_joins_in_a_later_session_makes_no_forgotten_commit_a_failure` in `kept`.
