# A dear guess, windows in a row, and what is left of the timetable

**The session that took 45 s beside 30% of silent devices now takes 8.2 s, and its tree is outside its limits for 166 s, where it was for 595.** It had three causes, of which one is no bug.
Findings now also narrow the regions. **The timetable is not deleted:** most of its rows gain nothing on new seeds, but each of those has a kept case that fails without it.

All runs are simulated once, in the real layout with `bursty` links. The options were switched in scratch builds that are not in the repository.
Seeds 941106, 8300 to 8329, 8400 to 8414, 9008, 9028, 9031, 9056, 9061, 9073, 9080 and 9092 are now development seeds.

## Seed 941106
It is `generate --region --buses 40000 --trees 1 --start 11.5 --sessions 2`, with `area-devices.toml` and standbys.

| | decided, s | last bus applied, s | s outside the limits |
| --- | --- | --- | --- |
| [as it was found](where-the-time-goes.md#harder-runs-on-one-tree-of-40000-buses) | 2.8, 45.0 | 4.4, 74.6 | 595 |
| with "Keep a dear guess until the cost is found wanting", and all before it | 2.8, 8.2 | 4.6, 42.5 | 166 |

**One guess held up the tree.** The inverter of bus 14137 had never answered, so it was expected at its sun. Once its neighbours fell silent, the limits could still be kept at that sun, but at a premium of -5 typical prices.
Wasting power pays there. From 3.1 s on the centre found no lower bound, and tried its ways in vain. The timetable took the guess back at 12.8 s. The solver's speed-up had ended by then, and no vote reached the centre for twelve more seconds, where we stopped that run.

| the guess goes | its feeder cut out: decided, s | 79 small cases: seconds gained, of 347 |
| --- | --- | --- |
| at -100, and from 5, 10 and 15 s at -20, -5 and -1 | 2.4, 13.3 | |
| at -2 from the start | 2.4, 1.9 | 12.6 |
| at -1 from the start | 2.7, 1.9 | 15.7 |
| **at -100, and at -1 once the cost is found wanting** | 2.4, 5.6 | 2.8 |

The third row was "Take a guess back as soon as it makes waste pay, and let findings narrow the regions". It is faster, and no total of the marks told against it.
But one swing of a cold iterate then drops a guess for good, and one case under best effort went from 2.2 to 11.7 s. Worse, a limit *holds* for a guess, while its room is given up at about the same prices. An inverter that was never reached has no cap, so that overload would be real.
We took the slower row. Its figures, but not those of the two above it, include the other changes of this entry.

**One rating was about 0.6% over nearly throughout.** That was read from a run of an older build, and is [the three-phase inverter](four-traces.md#outside-the-limits-under-a-mark) that one phase curtails. A rating's room is now judged by the mean of its phases' prices.
Alone, that changed 5 of 54 small cases, and lost none. Doing so for voltages too changed 8, with no clear gain, and was left out.

**The 27% is no bug.** Bus 10321 was proved with its batteries charging. They fell silent two minutes after the commit, and their timers ran out. The contract promises nothing for that, and the service would answer `proof_void` with a new session. `sim` publishes none, so these are most of the 166 s.

## Windows
The line to bus 15862 of region 941101 was exposed by 36%. On its cut-out feeder an older build showed that, and the build before this entry did not, on three draws of the links. Their traces showed that it was luck.
A window retreated by 4, 16 and 48% of its rating whenever its toll was too dear for 0.7 s, and was then dropped. A block's step can last 1 s, so each retreat rested on one step, and windows in a row spent each other's retreats.

It now retreats to the flow that it has reached, once that has stopped improving. On sixteen new regions of 400 buses with large marks, `verify` rejected one commit with that, and with the old rule at least three.
The one was seed 9092. Its eleven windows each kept a toll after retreating. Those add up, so burning reactive power paid, which shut the windows again. **A retreat now clears its toll.**

| a window that is too dear | 9092: the sum of the marks on ratings; decided, s | 9056 | 9061 |
| --- | --- | --- | --- |
| retreats by fixed shares | 11.2; 27.6, 5.8 | 1.6; 17.9, 2.1 | 14.9; 9.9, 6.6 |
| the same, and clears its toll | 3.7; 8.0, 5.2 | 2.0; 14.3, 15.9 | 17.6; 11.7, 6.1 |
| retreats to the flow that it has reached | 9.2; 10.2, 5.1 | 2.0; 15.3, 13.5 | 14.3; 10.6, 5.3, rejected |
| **the same, and clears its toll** | 3.3; 6.8, 3.0 | 2.0; 14.8, 15.5 | 14.2; 9.6, 5.1, rejected |
| "Never drop a window, and let its toll begin anew after a retreat" | 3.3; 6.8, 3.0 | 2.2; 14.8, 25.9, rejected | 14.2; 9.6, 5.1, rejected |

`verify` was not run on the first two rows. **No row is best on all three,** and 9061 is a known issue, with a line 14% over. Windows in a row should probably share one toll, or judge waste by their bus's whole price.
The table is of a later build than the sixteen. With the third row, 9056 had taken 4.1 and 2.1 s, and 9061 5.3 and 2.1 s with no breach. "Keep an unbalanced iterate from diverging after a jump in the price" lies between the two, and makes a block skip less of the solver's time. [It is the cause](withdrawn-guesses.md).

Letting any other limit keep 0.8 of the room that it has reached changed 3 of the 79 for ratings, and 11 with voltages, whose marks then grew by 1 pu in all. Capping a step's share of the patience changed 10, to no effect. Neither is built.

## Devices that answer and are left out
The 129 of the evening region were not run again. An older build left out 20 on a tree of 3,000 buses, and 56 on seed 941106. Each was beside a silent device, and some site was dark from its first start.
That is [the buffer in a new fleet](four-traces.md#buffers-in-a-new-fleet), whose mend was not in that region's run. Both trees now leave out none, and nor do two new evenings of 6,000 buses (8801, 8802).
What must remain is a bus next to a dark site that may be holding over, by promise 2.

## Each rule alone
There were 120 new cases of 50 to 120 buses from seed 8400 on: family members and sunny feeders, with margins, best effort, steps of 50 W or 15% of the devices silent. A rule was tried on those that committed after its age.

| off | cases | sessions lost | seconds lost | verdict |
| --- | --- | --- | --- | --- |
| narrow regions at 10 s | 20 | 4 | 131 | **now by a finding** |
| the same again at 41 s, with more doubt | 8 | 0 | 0 | **deleted** |
| more doubt at margins' edges, at 19 and 22 s | 11 | 0 | 0 | deleted and put back, for `an_estimate_that_rests_beside_the_truth_…` |
| the end of insisting, at 10 s | 20 | 0 | 61 | kept |
| the end of the speed-up | 20 | 0 | 63 | kept |
| only cheap room | 11 | 0 | 27 | kept |
| narrow edges; other roundings; resets; the greatest shortfall; thorough votes | 10 to 22 | 0 | 0 | kept, for [the cases that they were made for](strategy.md#each-row-of-the-timetable-alone) |
| declaring a shortfall | 26 | 0 | 1 | begins at 10 s, and its own age of 7 s is deleted |
| the wait for swings to rest (the 79 cases) | 79 | 0 | -45 | kept, for promise 5 |

**Narrow regions** are now part of the second and third ways to a bound. We first let only the centre's findings on the cost lead there, and lost two sessions: with wide regions their *limits* fail, so the centre finds nothing of the cost.
Now any bus with priced limits moves the tree on after a failure that lasts. Those two are decided after 4.0 and 5.1 s, where the timetable took 10.0 and 10.7.

**Declaring first stays.** Balanced votes, bounds on flows and a silent curve's bus all prove what they declare, on wire 7 too.

Fourteen lesser rules, mostly of the room, were switched off alone on 23 cases, and no session was lost. Thirteen were off together on 102 more, which lost none, and had 15 fewer marks of 543.

| | |
| --- | --- |
| deleted | the allowance for merging (three constants); more waste for held setpoints; a toll's own patience; the least time of insisting, and the two waits before a refinement, which now take the centre's answer time |
| kept, since one case took 22 s for 10, or a test failed | the fading of a room's patience; the greatest scale of a corner; the shortfall's allowances |
| kept, since these cases are too small or too easy to tell | the 7% of a swing that no vote waits for; both prices of cheap room; the doubled allowance; the bend; trying again for a range that has shrunk |

## What stands in the way
- **The p99 of 13 s.** Nothing here bears on a site that goes dark in a session, or on a neighbour's wait for a silent device's timer.
- **Votes.** Warm sessions of the two evenings had 1.3 to 3.4 a bus, and their cold ones 5.7 and 5.9. So a mean over four sessions is mostly that of the first. Seed 941106 had 6.5 and 5.3.
- **Flat marks.** `verify` finds marks overstated in 3 of the 206 new cases (9028, 9058 and 9062), with the build before this entry too. Each has ranges that are too wide for tangents. Slack marks were not worked on.
- In a deep tree, a guess that goes after the room is held can leave a new range without room.
