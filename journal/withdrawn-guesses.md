# The prices that a guess leaves behind

**Only one slow street is mended.** Since [a block skips less time](price-jumps.md), about one session in thirteen beside many unseen devices is slower, mostly by 1 to 4 s.
On slow links, a street can give up its room for nothing. Each other mend that we tried failed a session, left a line further over its rating, or gained too little.

Every run was simulated once, with `bursty` links and switches in a scratch build. Seeds 9200 to 9279 and 9300 to 9379 of the small regions are now development seeds.

## Slower sessions in the real layout
The regions are those of `marks_beside_unseen_devices`: 400 buses, of whose devices 30% are silent, and two sessions. On a third of the seeds those had answered before. A fifth are evenings.

| undone alone | 9056: decided, s | 9061 | 9200 to 9239: mean, s | their commits that `verify` rejects |
| --- | --- | --- | --- | --- |
| nothing | 14.8, 15.5 | 9.6, 5.1 | 2.66 | 0 |
| the lower gains | 14.8, 15.5 | 9.6, 5.1 | not run | |
| no skipping after the first refinement | 13.9, 15.1 | 10.1, 5.8 | 2.65 | 0 |
| **no skipping while prices swing** | 4.1, 2.1 | 4.1, 4.0 | 2.41 | 1 |
| keeping a dear guess until the cost is found wanting | 4.1, 13.7 | 4.7, 5.1 | 2.48 | 0 |

So it is no noise: without the rule on swings, six of those 80 sessions gained over 1 s, and none lost as much.
We first thought that the guess now went later. It does not: on 9056 it goes after 0.24 s either way, at a premium of over 10,000.
That rise counts as a swing, so the multipliers presumably fall in real time, where they used to fall in skipped time. We did not trace their fall.

| option | gain | why it lost |
| --- | --- | --- |
| count only moves to and fro as a swing, in two ways | none on 9056 | |
| skip while prices move one way | 9056 takes 4.7 and 2.1 s | 120 sessions with price jumps take 2.15 s on average, for 1.85 |
| skip at a premium of over five typical prices | 2.51 s for 2.66 | K1 fails its jump to 15,000, on one draw of three |
| the same, unless the energy price is extreme | 2.87 s for 3.23, on 9240 to 9279 and four hard seeds | `verify` rejects 9092 and 9211, though no longer 9061 |
| skip in any swing, unless the energy price is extreme | 2.55 s for 3.23 on those, and 2.55 for 2.72 on 9300 to 9379 | the same, and 9056 too. A line of 9092 is needlessly 51% over |
| begin the session again whenever a guess goes, or only a dear one | 4.91 and 4.73 s for 5.55, on 14 hard seeds | 9056 takes 19 and 33 s |
| let a guess go at the first refinement | none | |
| let it go at -10 or -5 typical prices | 4.5 s for 5.55, on the 14 | 9092 takes 29.9 s |
| let it go at -30: "Take a guess back before it is dearer than room" | 2.57 s for 2.72 on 9300 to 9379, and at worst 7.9 for 13.1. 9056 takes 4.1 and 2.2 s | a line of 9092 is marked 27% over, where its test allows 25% |

**The last came nearest.** On its 80 new seeds it had 536 marks for 549, and `verify` rejected none. It changed none of 36 hard sessions.
We did not look for a threshold between 30 and 100 that passes the test, since that would only fit one seed.

**Skipping is no clean gain either.** The patience of rooms and windows passes in skipped time too, which may be why it brings needless marks.
On 72 hard sessions, the rule on swings costs 0.2 s on average.

## A street that gives up its room
On real machines, with every link slow, a cold commit left a line 10% over its rating for nothing. A cut of 207 buses shows that on three draws of three.
We had blamed held room, but that cut is not deep, and holds none. A trace of the line shows this:

| s | |
| --- | --- |
| 6.2 to 8.1 | The unseen inverter is guessed at its sun, which its service cannot carry. Its premium falls to -10,000, and the guess goes. |
| 8.6 | Its upward range reaches the line. The guess's multipliers still make waste pay there. |
| 8.9 | The room has been short for its whole patience, and is given up. |
| 9.9 | The rating's own multiplier is back at 0. Nothing tries for the room again. |

The same forecast passes in a second session, and in the real layout. `known_issue_a_far_street_gives_up_its_room_…` has a made-up street of the same kind.
The table counts the commits that `verify` rejects, of three draws each.

| | the cut | that street behind 60 buses | behind 120 |
| --- | --- | --- | --- |
| as it is | 3 | 3 | 2 |
| a room that began at wasteful prices waits 6 s of the solver's time | 1 | 3 | 1 |
| the session begins again | 2 | 3 | 0 |
| the guess goes at -1 | 2 | 1 | 3 |
| the guess goes at -30 | 2 | 0 | 1 |
| the guess goes at its first step | 1 | 1 | 0 |

On eight more draws, -30 left 4 of 8 and 5 of 8, where there are 8 and 5. One more try for the room, once waste stopped paying, came too soon on the one draw that we traced.

**The guess is not the whole cause,** since the last row has hardly any. The room's own prices probably overshoot on slow links, for longer than its patience.
And room takes time: the cut is decided after 19 to 21 s as it is, and mostly after 28 to 40 s when an option has kept the room.

## A threshold that had seemed to gain nothing
At "List the slow session after an area's devices fall silent", the street behind 60 buses passed. A guess then went at -20 typical prices from the age of 5 s, which [was deleted](dear-guesses.md) since it gained nothing in the real layout.
It is back for trees that are too slow to insist on room. These are the commits that `verify` rejects, and after a `+` the failed sessions, of six draws each.

| the street behind | 20 buses | 60 | 120 | 250 |
| --- | --- | --- | --- | --- |
| that earlier commit | 0 | 0 | 3 | 6 |
| without the threshold | 0 | 6 | 4 | 5 + 1 |
| the same, and no margin in a tree of middling depth | 0 | 6 | 1 | 5 + 1 |
| **with the threshold** | **0** | **0** | **2** | **5 + 1** |
| with it from the session's start | 2 | 0 | 2 | 1 + 5 |

So that undoes the harm at 60 buses, and is no cure for deeper streets. The session that now fails behind 250 buses is not traced.
