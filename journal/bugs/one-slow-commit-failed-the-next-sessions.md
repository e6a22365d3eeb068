# One slow commit failed the next sessions

Found by the sweep.

K49. After a commit over very slow links, a chain of 200 buses failed its next sessions with "the votes did not reach the centre in time", although its links were healthy again.

**Cause.** Each link times the urgent news that crosses it, and remembers about 128 such timings. A few of 2.5 s on every link added up to a variance that left the centre no time to commit.

**Fix.** If every datagram has been over 200 ms late for more than 10 s, that is an outage. When it ends, the link goes back to its timings from before. While it lasts they count, and so do those of
a second outage within ten minutes. The profiles' spells of congestion last 1 s on average, and still count, so the margin itself is as it was.

**Cost.** A commit in the second of two such outages is not allowed for, just as one in the first never was.

**Tests.** `restarts::one_slow_commit_does_not_cost_a_deep_tree_its_next_session` in the simulator, and `only_a_lone_outage_is_forgotten` in the link.
