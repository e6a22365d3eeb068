# A full disk was not named

Found by fault tests on real processes. Without standbys, one full disk failed a session, and all 24 buses blamed the votes' travel time.

**Cause.** A vote that waited for its save was no blocker, so the centre fell back on `out_of_time`.

**Fix.** While its host's writes are overdue, a bus that waits for a save names itself. That refuses no vote, since a slow disk may still do. The cause is `silent`.

**Cost.** Wire 6 has no number for that reason. It travels as a silent bus with one needless byte in its number, so 0.3.0 names the same bus as down.
A new wire version would have given no name at all until a whole tree was upgraded.

**Test.** `blocks::no_vote_leaves_a_host_whose_disk_is_full_and_the_failure_names_it`.
