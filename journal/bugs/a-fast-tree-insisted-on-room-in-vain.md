# A fast tree insisted on room in vain

Found by a script on real processes that runs one session after another, with two silent loads. It got under 50 commits in five minutes.

**Cause.** In four sessions of ten, the room made the relaxation inexact. The tree was at rest after 0.3 s, and then [insisted](room-was-given-up-on-a-guess.md) for all of 10 s.

**Fix.** Once the centre has found that for 10 s of the solver's time, twelve crossings and 2 s, it tells the tree to stop. It has all the votes then, so no slow device or late forecast can end the insisting.

**What failed.** Neither was committed. Letting each bus judge by the multiplier of its own line changed nothing, since the proof misses the 1% only narrowly. Speeding the solver up again at 10 s saved 2 s of 13, and the script got 46 commits.

**Cost.** Slow trees insist as long as before. But a later test on three real hosts showed that the room is not always in vain. In this test's own case, the code before proved all of it after 10 s.
This gave it up after 2 s in nine sessions of nine, and exposed three voltages by up to 0.0067 pu. The case is at the edge: in the simulator the code before exposes them too. The room's new size came in the same commit, and the two were not told apart.
That stays open, with the other needless marks.

**Test.** `room::a_fast_tree_soon_stops_insisting_on_room_that_no_proof_allows`.
