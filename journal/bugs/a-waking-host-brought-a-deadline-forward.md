# A waking host brought its neighbour's deadline forward

Found by a tester of the core promises.

**How it showed.** One of two hosts was paused with its clocks for 62 s, and woke just after a forecast with its wall clock set right. The other reported that session as `failed` 0.6 s after its issue.
If that one then lost its record, the repeated forecast was committed and applied, so its log had both.

**Cause.** The woken host reported its clock before it had heard anything. Until the link has shown the pause, it counts as delay, which is added to the reading. So that clock and all beyond it seemed ahead by the pause. Where they make the tree's time, that brought the deadline forward for good.
A woken host between two others did the same with the session's age, which it had from one side and passed on to the other. Real nodes showed that once the first was mended.

**Fix.** A report that seems delayed by over 5 s, and that puts the neighbour's clock further ahead than was known, is not taken. The clocks are compared again, and the neighbour can answer that only once it has heard from this bus, and so has seen its pause.
The tester of the fix woke a host whose wall clock was still behind, in a chain of four. Its own reading then looks right, and the clocks that it passes on look ahead, with the same result. So those are compared with what was known too.
Such a delay also makes a session no older than the tree's time does.

**Cost.** A bus does without the tree's time for as long as every report of a neighbour that has a clock which is ahead takes over 5 s. If most clocks are behind, a message that really is so late tells too low an age.

**Still open.** The next tester showed that this can cost a session that used to be applied: a link took 6 s, and a clock beyond it went 30 s ahead. Each answer looks further ahead again, since comparing anew forgets the last.
Keeping the last report across that might mend it, and was not built. The test is `known_issue_a_clock_that_goes_ahead_beyond_a_very_slow_link_fails_a_session`.

**Tests.** `a_host_that_wakes_makes_its_neighbour_fail_no_session`, `a_host_that_wakes_passes_on_no_age_with_its_pause_added` and `..._no_clocks_...` in the simulator's `scripted`.
