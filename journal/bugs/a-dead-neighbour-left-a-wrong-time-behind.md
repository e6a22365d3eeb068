# A dead neighbour left a wrong time behind

Sweep seed 77013807. **Still open.**

**How it showed.** A bus without any fault "solved on its provisional forecast, although the real one was not held up". The centre of a star had been paused for 25 s with its clocks standing still, and was killed 0.1 s after it woke.
The seed passes since an unrelated change, but its network and faults still show it with 8 of 160 seeds of the simulator.

**Cause.** `verify` is right. In both runs that were traced, a leaf refused the next forecast as 13 s from the future, although its own clock and the client's were right.
A leaf knows other clocks only from its neighbour, whose last report stands while it is down. So it seems that the centre sent a wrong sample on waking, and died before it could correct that. That report has not been traced.

**Fix.** None has been tried.

**Test.** `kept::known_issue_a_centre_that_wakes_and_dies_...` in the simulator.
