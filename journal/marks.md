# Marks, and the room of a rating

**The commit works out how far silent devices can take each limit, and a rating whose flow they can reverse keeps a window.** On three regions of 6,000 buses, marks fell from 1,736 to 657,
and none was missed. About half are still slack. Easy sessions take up to 2 s longer, and hard ones a half to two thirds as long. [The manual](../docs/develop/unbalanced.md#marks) says how it works.

Unless it says otherwise, each figure is one run of `sim --layout real --links bursty --failover` on `generate --region --buses 6000 --sessions 4`, with the area outage of its sites or of its devices.
A mark is *real* if an exact power flow at the worst corner of the linearised circuit passes its limit, and otherwise *slack*. A Python program outside this repository judged that, and made the random small cases.

## The problem

In release 0.4.0 a bus guessed its excess, and the votes had to prove the guess. A guess that fell short failed somewhere further in, and news of that went out and back, from 7 s on, up to four times.
So guesses were generous. Nine marks in ten were slack, some said 1,023%, and `verify` rejected a third of the commits of five regions for that. A deep tree had no time for even one such trip.

## Letting the commit work them out

The votes already prove that a power flow exists in their regions for all that the ranges may do. Each vote has its bus's phasors as affine functions of its summary's input, and the centre has no input.
So one wave from the centre gives every bus a bound, and the commit is such a wave.

| seed, outage | marks, real and slack: 0.4.0 | now | the two largest trees, decided after, s: 0.4.0 | now | s outside the limits |
| --- | --- | --- | --- | --- | --- |
| 9100001, sites | 308, 1,261 | 301, 240 | 2.5, 9.6, 7.7, 12.4, 8.5, 2.1, 3.7, 1.7 | 2.3, 7.3, 6.3, 6.6, 5.5, 2.5, 3.5, 3.0 | 130 to 124 |
| 9100002, devices | 3, 77 | 6, 38 | 3.9, 1.5, 3.2, 1.3, 2.1, 2.3, 3.0, 1.6 | 2.3, 1.6, 5.0, 2.4, 3.4, 4.0, 2.8, 3.5 | 121 to 130 |
| 9100003, sites, evening | 0, 27 | 0, 25 | 2.2, 1.7, 5.2, 1.1, 4.6, 2.0, 2.2, 0.9 | 2.3, 1.7, 5.5, 1.2, 3.5, 3.6, 2.5, 1.0 | 148 to 148 |
| 9100004, sites | 6, 81 | 16, 46 | 5.8, 3.7, 5.3, 1.9, 6.3, 2.0, 11.2, 2.7 | 5.7, 3.7, 5.2, 1.9, 6.4, 2.5, 11.2, 2.5 | 204 to 209 |

That is this change alone, on 0.4.0. The opening's 657 marks are of seeds 9100001, 9100002 and 9100004 with [coarse sessions](blocks.md) too. `verify` rejected two commits of 0.4.0 on the first seed, and none now.

Seeds 9100005 and 9100006 were run only afterwards, with the windows, coarse sessions and the narrower ranges of dark sites too. Marks fell from 121 to 45, of which 29 are slack, and no session failed where 0.4.0 failed 5 of 80.
But the feeders were outside their limits for 416 s against 391, since one small tree took 19 s over a session. So the aims of fewer slack marks than real ones, and of no more such seconds, are both missed.

### Each part alone

These are seeds 9100001 and 9100004 together, with coarse sessions, and one part switched off in a scratch build. There are 80 tree-sessions.

| | decided after, s: sum, and the most | marks: real, slack | s outside |
| --- | --- | --- | --- |
| all of it | 124, 5.8 | 315, 303 | 337 |
| declaring first, as before | 107, 10.9 | 332, 1,327, and `verify` fails | 303 |
| votes do not name the ranges | 92, 5.8 | 328, 258 | 322 |
| room for the whole allowance, however wide | 125, 5.5 | 329, 269 | 316 |
| the allowance is not charged 1.45 times | 120, 6.1 | the first seed: 309, 236, against 308, 249 | 334 |
| votes wait for 99% of a swing, and not 93% | 120, 5.8 | 315, 303 | 335 |
| no windows | 123, 5.8 | 315, 303 | 337 |

- **Naming the ranges is the price.** It takes a trip to the source and back, and makes the mean session a third slower. It stays, because without it nothing refuses a vote whose room was made before a site went dark, and that limit is then really exposed until the next session.
  Naming only ranges that have grown by 15% was not built. In these runs each tree of 1,200 buses or more had such a range in every session.
- The further charge is deleted. The faded allowance spares real marks, and took one session from 5.5 to 2.4 s. The 93% shows no gain here, and stays only because the swings of a large tree never quite rest.
- A prototype also had a bit for subtrees that cannot be commanded, and faster multipliers. Neither gained alone there, so neither was built.

### What went wrong

| | |
| --- | --- |
| A commit with no range at all had marks | Its votes still counted on the last session's ranges, and the errors of their wide regions were enough. Each vote now says whether it has a range, and the decision voids the marks if none has. |
| A byte more in every message moved unrelated seeded tests | The input now trails the message, and the flag is inside the part that only votes with ranges have. |
| Buses near the centre applied with wide marks, in the prototype | They hear a proposal before it is a commit. The input now names its own votes, so it does not wait for the agreement. |
| Narrowed marks were lost in a restart after the commit | The commit's record now has them. |

A bus that restarts *between* its vote and the commit still leaves wide marks on itself and all beyond. Saving a vote's affine functions would cure that, at over a kilobyte for each vote on the disk and at each standby. That was not built.

### Why half are slack

On the first seed a mark overstates its swing by 38% for an upper voltage, 52% for a lower one, and 25% for a current, in the median. A limit that has just its room is therefore marked.
Most of that is probably in a leg's tangent: a range's current is bounded for every voltage in the region, and the region is at least 1.4 times the spread. The floor under a wide range is still tuned. Only its lowest value is derived.

## Balanced feeders

Their range half encloses each voltage in an interval already, so the commit only has to sweep that with what the centre's side does. The vote still declares first, and the commit narrows it.
Since a generous declaration then costs nothing, a balanced bus declares the most as soon as it has its room, where it used to wait for up to 35 s.

Declaring first is therefore not deleted. Balanced votes, bounds on flows, a bus whose own device with a curve is left out, and trees with a host of wire 6 use it.

## The window

A rating kept its room by a lesser current. But if a silent load of 15 kW stands behind a line of 8 kW, the line must *import* 7 kW or more. The solver found its room hopeless, gave it up, and left the line 96% over its rating.

| option | |
| --- | --- |
| solve for the device's worst end, as 0.4.0 did for some | It serves only the device's own line, misses targets, and can pose a problem with no solution. |
| a disc about the middle of the ranges | Exact for reactive power too. It needs a new term in both solvers, both lower bounds and the central solver. Not built. |
| **a bound on the line's real power** | Tolls, their proofs and the central solver had that already. It does not price reactive power, and serves three phases only if all need it. |

These are random chains of up to five buses, balanced and not, with one silent device of 0.85 to 1.9 times a rating. *Needless* is what `verify` now rejects: the central solver protects the line.

| | cases | needless | marked by over 10% | a session over 9 s | a session fails |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, the first 120 | 120 | 58 | 83 | 5 | 3 |
| the window, tried without its allowance for 10 s | 799 | 14 | 29 | 30 | 9 |
| the same, declaring the most at once, with at most a third of its width as allowance | 799 | 4 | 19 | 19 | 0 |
| 600 new ones: 0.4.0 | 600 | 286 | 424 | 35 | 16 |
| 600 new ones: now | 600 | 3 | 14 | 17 | 0 |

Of the 799, all that are left are balanced. Their proofs fail until the session turns to cheap room after 22 s, and the window is then given up.
The first window left slack marks on voltages where the turn to the worst end had left none. That is what led to narrowing on balanced feeders.
