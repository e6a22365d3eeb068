# A wiped bus took a former copy's word for a failure

Found by the sweep, in seed 5400000180 with `--curves --caps`. **It is open.**

**How it showed.** Bus 1 applied session 2 at 71 s, and reported it as failed at 178 s.

**Cause.** The corrupt disk in session 2 was a wrong lead. The source's host, which has no devices, was replaced at 22 s while it ran. Bus 1 lost its disk at 141 s, and its link was cut.
When that came back, it heard the former copy first. That answered as a survivor whose last vote was in session 1, which rules out a commit of session 2. No mark in a device could warn it, as in [the case that is left](a-successor-left-no-trace-of-its-commit.md).

**What is new.** The former copy had known of a second copy for over 20 s. That keeps it from reporting failures itself, but not from vouching for them, so a mend may be possible here.

**Failed attempt.** A bus that may have a copy answered that it may have voted in its current session. The seed failed as before. The former copy is the centre, so its outcomes probably tell of the failure too.
It would have to call those sessions forgotten. A successor that has met a former copy would then do the same, which keeps restarted buses from applying the commit before them. That was not built.

**Test.** `known_issue_a_wiped_bus_takes_a_former_copy_s_word_that_a_committed_session_failed`.
