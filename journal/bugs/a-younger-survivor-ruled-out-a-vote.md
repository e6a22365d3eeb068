# A younger survivor ruled out a vote

Found by the sweep, with seed 107005913.

**How it showed.** A centre committed a session, and then it and one of its two neighbours lost their disks and ran on old bundles for a minute. Back in its tree, it reported that session as `failed`, and then released for it.
With the same faults on other draws of the links, 28 of 60 did so, and 17 of 60 at `94c8ade5`.

**Cause.** A restarted bus goes by the survivor that has seen the fewest of its votes. That was the wiped neighbour, which had booted after the session and so had seen none. Its word does not cover such a session, but the other neighbour's old boot seemed to vouch for it.

**Fix.** For a session that is older than that survivor, any vote that a neighbour has seen counts. None of the 60 draws now reports it as failed.

**Cost.** Such a bus can wait for the outcome where it used to report the failure by itself, and that may never come. In about 27,000 aimed simulations by the tester of the fix, 146 stopped breaking a promise and none began to. In 24 a true `failed` became a doubt or a silence.

**Test.** `kept::a_survivor_that_is_younger_than_a_session_rules_out_no_vote_in_it`.

## What is left

That tester got the false `failed` on real nodes in 4 of 14 runs, with and without the fix. Four of five hosts lost their disks, two came back on old bundles, and the only survivor was behind those.
By the code, the bus catches up on wiped buses alone, so that none has seen a vote, and the survivor's old boot comes later and covers the session. In the simulator the reason can also be that a newer session began first.
A boot should cover a session only together with that bus's word on it. That was not built. The test is `kept::known_issue_a_survivor_behind_wiped_buses_covers_a_session_that_they_deny`.
