# A spare service with a fast clock spoilt every session

Found by tests of the service on real processes.

**Seen.** With its clock 20 s ahead, the spare issued each session early, and the hosts refused it.

**Cause.** A claim was judged by comparing two wall clocks.

**Fix.** A claim lapses once a copy has seen it unchanged for 4 s by its own monotonic clock. A briefing has the node's time, and a copy that most hosts disagree with, or that reaches none, makes way for the other.

**Cost.** A lone copy waits 4 s after a restart, and 8 s once a minute while no host answers.

**Test.** `a_wrong_clock_voids_no_claim`.
