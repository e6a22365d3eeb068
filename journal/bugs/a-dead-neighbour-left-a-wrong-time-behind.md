# A dead neighbour left a wrong time behind

Found by the sweep.

Sweep seed 77013807.

**How it showed.** A bus without any fault refused a right forecast as 13 s from the future, and the session was committed on its provisional one. The centre of a star had been paused for 25 s with its clocks standing still, and was killed 0.1 s after it woke.

**Cause.** A trace shows it. On waking, the centre sent a report of the clocks from before the pause. The link would have given its true age of 25 s. But the centre had also read a datagram that had waited for it, and so told of a lag that was a little lower.
The leaf's round trip became slightly negative. It took that for drift, and started afresh from the present lag without a word, although that was 25 s higher. Half of that now counted as the link's delay, so the report's age came out as 12 s.
The leaf took all other clocks to be 13 s behind, and a neighbour's last report stands while it is down.

**Fix.** A link tells of a jump whenever its least lag rises by over a second, whatever the reason. The bus then does without the tree's time until the neighbour has answered it, which shows that neighbour its pause.

**Cost.** A link whose least delay really rises by a second makes its bus compare the clocks once more.

**The provisional forecast.** A bus that has refused the real forecast knows that its provisional rows are outdated, so [the argument for using them](a-provisional-forecast-is-not-the-real-one.md) does not hold. It now notes the refusal, on its disk too, and the session fails unless the client posts again.
At first it dropped the rows. But then a refused forecast with a false time or a missing row cost the right session that followed, and rows that had been confirmed as saved were lost (sweep seed 85007307 with `--failover`, now `refused-after-provisional` in `kept`). So the note holds only for that very time of issue.
A second refusal then overwrote the first, so a bus now keeps the last eight, at one byte for their count (`a_second_refusal_does_not_make_the_bus_forget_the_first`). The simulator's `hosts` show that they survive a restart.
That costs a session where a woken host refuses its forecast. A bus that is already solving on them takes the real one whatever its clocks say.

**Tests.** `no_age_leaves_out_a_neighbours_pause_...` in the link, and `kept::a_centre_that_wakes_and_dies_...` in the simulator. The simulator and the controller each have a test in `provisional` with `refused` in its name.
