# Letting the proof steer

**Where things stand.** [One state machine](../docs/develop/strategy.md) owns the remedies of an open session. Findings pick the width of a branch's regions and an unbalanced tree's way to a
lower bound. [They also](dear-guesses.md) take back a dear guess, and narrow the regions. The rest still goes by the clock. No guess can keep a session from a solution that it has. A range that moves a voltage by over about 0.2 pu still fails it.

Each figure is one simulated run of `hard_sessions`, with `bursty` links in the real layout, unless it says otherwise. Times are until the decision. Seeds below 1000 were used in development.
The options were switched in scratch builds that are not in the repository.

## The problem
The largest tree of a region failed a third of its sessions, each of which had a solution. Traces showed two causes.

- **A guess with no solution.** A silent inverter whose cap had aged was solved at its full sun, which overloaded its own line. The search for the nearest miss began, the guess was dropped, and the search then diverged.
  Its stake is the cost of the whole tree, divided by the miss. So its prices grow without end just as the problem turns out to be feasible.
- **A region that runs out.** A dark site's whole ratings move the trunk by more than the proof's regions hold.

Nobody could act on either. The proof said only "not converged", and some twenty remedies began at fixed ages, on three clocks.

## The benchmark
We wanted cases that cost seconds, so they are regions of 1,200 buses on 20 hosts, drawn from a seed. Both causes showed at once. Aged caps took 10.5 to 12.9 s on six seeds of six, though a tree so small recovers in the end.
Two dark sites failed both sessions on one seed of four.

Twice the benchmark misled us. One seed had a returning inverter among those that stay offline, and so had no solution. And once standbys had [evidence](what-a-dark-site-holds.md) of what a dark site holds,
the dark sites no longer tested any region. `forgotten-sites` takes that evidence away.

## Guesses
| second session, s | aged caps, seeds 0 to 3 | returning inverters, seeds 0 and 1 |
| --- | --- | --- |
| before | 11.2, 12.2, 10.5, 11.1 | 14.7, 13.6 |
| a guess goes at a premium of 100 typical prices, and the tree begins again if one goes during the search | 6.7, 8.9, 7.8, 5.7 | 7.5, 9.4 |
| no guess at the worst end at all, with the commit's marks and windows | 1.9, 2.1, 2.7, 1.7 | |

The returning inverters show what beginning again gains alone. The last row has three changes, so it does not show the guess alone.
The worst end made room on a line whose flow can reverse. A window does that without changing the problem, so the guess is deleted.

We first let a session begin again only once. But two devices seldom return together, and the second would then meet the diverging search. Three times is a bound, and no measured choice.
Capping the search's prices was not tried: that would change which limit is blamed, and the tree would still have to find its way back from them.

## Regions
A bus at which the ranges leave a region now asks the cramped branch to widen.

| both sessions, s | seed 1 | seed 14 | seed 19 |
| --- | --- | --- | --- |
| no widening | both fail | | |
| each step adds half of a bus's own spread | 4.6, 3.7 | unproved at 17 | both fail |
| each step adds 0.025 pu, where the spread is under 0.1 pu | 2.9, 3.7 | 6.0, 4.4 | the first 7.3 |
| the same at every bus | 2.9, 3.7 | 6.0, 4.4 | the first 9.1 |
| a first step from the start | 1.2, 2.0 | 5.1, 5.1 | |

These are `dark-sites` before the evidence. The first form came from one traced feeder, and failed on the next seeds that needed it. Each step moved the failure two hops inwards.
The regions that ran out were those of stiff buses, with spreads of 0.004 to 0.025 pu, so we took the step out of proportion.

A first step from the start is sooner, but raised the marks of seed 14 from 508 to 590, and every session with a silent device would pay so. It may be right for deep trees, which cannot wait for advice.
Remembering a branch's steps from one session to the next has only a unit test, and was not measured.

**What no region mends.** The weakest services could move their voltages by 0.28 and 0.50 pu. A load of constant power collapses at a linear fall of 0.25, so those corners probably have no power flow.
Widening every branch, and raising or lowering the floor with each step, proved neither. Such a session now says that its ranges are too wide.

## The lower bound
[The seven ways have since become three](first-bound.md), and buses with priced limits climb them too.

| `weak-neutrals`, seeds 0 to 39 | failed, of 160 | the sessions of seed 7, s |
| --- | --- | --- |
| only the wide search | 4 | all fail |
| the centre asks for the next way | 0 | 6.3, 5.0, 4.1, 5.6 |
| and a session begins with the way that proved the last | 0 | 6.3, 4.8, 0.6, 1.0 |

By the timetable, the second of the ways began at 10 s and the third at 15, in every session. The wide search from the start made no difference to seed 7. We kept it for a region of 1,680 buses that an earlier study took from 16 s to 1.3, and did not repeat that.

We first took the ways out of the timetable for all buses. A sagging feeder with best effort then lost its proof: it needs softened legs and narrow regions at once, and those had come to run apart.
Narrow regions cannot simply become a way. If they fail the limits, the centre hears nothing more, and would never move on. So buses with priced limits keep the timetable.

The centre does not know whether the votes that it has were made with its last advice, and waits for a time. If votes named their way, it could move on as soon as they had come.

## Room
An earlier prototype gave up dear room once the centre had the limits but not the cost, and took one session from 18.9 to 9.2 s. We built that in "Let findings pick the remedies, and solve no device for its worst end", and took it out in the next commit.
It never fired: not in 32 sessions with dark or cut-off sites, nor in three sessions each of that region of 12,000 buses at 11:00, 11:30 and noon, with 15 sites cut off. Those were decided after 4.5 to 6.5 s.
It leaves limits exposed, so it needs a gain to show. A tree that would have used it waits until 10 or 22 s, as before.

## New seeds
Seeds from 1000, once each, with all the changes of that day. The release before was not run on them.

| | sessions | failed | over 10 s | median, s | worst, s |
| --- | --- | --- | --- | --- | --- |
| `aged-caps` | 12 | 0 | 0 | 2.6 | 4.8 |
| `returning-inverters` | 12 | 0 | 0 | 5.7 | 9.2 |
| `dark-sites` | 12 | 0 | 0 | 2.6 | 3.4 |
| `dark-weak-site` | 12 | 0 | 0 | 2.9 | 4.4 |
| `cut-off-sites` | 12 | 0 | 0 | 2.7 | 4.0 |
| `forgotten-sites` | 16 | 0 | 1 | 3.1 | 13.6 |
| `weak-neutrals` | 160 | 0 | 0 | 1.4 | 6.1 |

The slow one, of seed 1005, was not traced.

## Each row of the timetable alone
A scratch build switched one row off at a time. The cases were 465 new ones from seed 7100 on, with 1,345 sessions: members of the family of 200 balanced or 60 unbalanced buses, narrow bands with 15% of the devices silent, steps of 50 W, and `hard_sessions`.
Many are made too narrow to have a solution, and 632 sessions failed with every row on. A row was tried only on the cases that reach its age, and of which some session commits. We also ran 385 tests of the simulator with all but the 10 s price of room off, and the twelve that failed with some rows alone.

| row off | cases | sessions lost, won | seconds gained in all | tests that need it | verdict |
| --- | --- | --- | --- | --- | --- |
| a balanced block's second soft start | 44 | 0, 0 | 49 | none. The case that it was made for is now decided in 1.8 s at most, either way | **deleted** |
| more allowance at 10, 15 and 22 s | 21 | 1, 1 | 8 | none | **deleted** |
| the wait for swings to rest | 84 | 0, 0 | 188 | probably one, where a commit costs 3.2% too much | kept, for promise 5 |
| lesser premiums for a case's cap | 69 | 0, 0 | 0 | none | kept: no case reached it, so nothing is known |
| declaring a shortfall | 47 | 0, 0 | 0 | two | kept, so declaring first is not dead |
| the greatest shortfall at 35 s | 29 | 0, 0 | 1 | one | kept |
| only cheap room at 22 s | 34 | 0, 0 | -85 | not run alone | kept |
| both resets of the multipliers | 60 | 1, 0 | -1 | probably two | kept |
| other roundings | 10 | 0, 0 | 0 | probably one | kept |

None of the rest was turned into a remedy for a finding. Cheap room and the resets answer a gap that lasts, and could be steps of the centre's ladder. The wait for swings costs small trees the most, and a vote that carries its credit for room may make it needless.

## Not done
- The timetable keeps the widths of wide regions, the balanced remedies, and all that bears on priced limits. One weak site waited for its width at 10 s.
- Votes go by the tree's age, and the iteration by the bus's own start. `TimeLeft` holds only the second.
- A finding has no excess, and a missing bound no port, since no remedy would use them yet. The solver still reads whether its tree is deep.
- No test has a stepper's aim taken back in a large tree.
