# A resumed bus said again that it had no iterate

Found by seed 42003305 of the wider sweeps. A restarted bus sent reset values, although a neighbour had an iterate (promise 4).

**Cause.** Before its first forecast, that neighbour had said that its side had no iterate. It was then a session behind, so it paused and sent none. When it resumed, it repeated the last thing that it had said.

**Fix.** A bus that has had a forecast resumes by saying that it cannot answer yet, and its iterate follows. No cost was measured.

**Test.** The kept case `cold-again`.
