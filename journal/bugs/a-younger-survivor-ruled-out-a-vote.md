# A younger survivor ruled out a vote

Found by the sweep, with seed 107005913.

**How it showed.** A centre committed a session, and then it and one of its two neighbours lost their disks and ran on old bundles for a minute. Back in its tree, it reported that session as `failed`, and then released for it.
With the same faults on other draws of the links, 28 of 60 did so, and 17 of 60 at `94c8ade5`.

**Cause.** A restarted bus goes by the survivor that has seen the fewest of its votes. That was the wiped neighbour, which had booted after the session and so had seen none. Its word does not cover such a session, but the other neighbour's old boot seemed to vouch for it.

**Fix.** For a session that is older than that survivor, any vote that a neighbour has seen counts. None of the 60 draws now reports it as failed.

**Cost.** Such a bus can wait for the outcome where it used to report the failure by itself.

**Test.** `kept::a_survivor_that_is_younger_than_a_session_rules_out_no_vote_in_it`.
