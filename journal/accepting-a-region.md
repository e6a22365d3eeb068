# Accepting a region

**The full region does not meet its target.** Its largest tree failed one session of twelve in the real layout, and its cold session with every link slow. An earlier build failed three of four.
This entry has the traces, the harder region and the stricter checks behind those figures. [The last section](#a-region-too-small-and-a-wave-that-ran-backwards) has the latest causes, and what is still open.

## Why the largest tree took 42 s
One tree of 40,000 buses had decided every session after 42 to 46 s in the real layout, with all its silent devices `assumed`, even with no site dark. The first guess was the lower bound. That was wrong:
a build that printed each refusal to vote showed that the centre was not even asked until the end. Every figure here is one run on a loaded machine, of the region as it was generated before
[it was made harder](#a-harder-region), with `--start 12 --seed 7108` or `--start 18.25 --seed 7109`.

There were three causes.

1. **The spread of a cold iterate.** In the first half second, buses estimated that the ranges could move them by 0.1 to 7,462 pu, where the settled figure is 0.003. That marked their devices for the whole session.
   It showed on 3,000 buses too, but only in the cold session, so totals over many sessions had hidden it.
2. **Merged conditions.** From 9 s on only the source refused, for a high voltage, until the ranges were given up at 35 s. Small trees do not merge so many limits into so few conditions.
3. **Ratings that creep.** With no device offline, the source refused for a current for 7 to 12 s after the streets had settled. With every link slow that lost the cold session, and one lost session in twelve is 91.7%.

[The ranges](ranges.md) and [the unbalanced sessions](unbalanced-sessions.md) have the changes. Each column has only its own.

| 40,000 buses, decided after | before | with the ranges' change | with the solver's |
| --- | --- | --- | --- |
| real layout, noon, cold, no fault | 13.1 s | | |
| the same, with 5% of the devices offline | 45.6 s, marked | 18.5 s, unmarked | |
| the same, warm | 47.6 s, marked | | |
| slow links, no fault, noon, cold | failed | | 27.9 s, applied at 45.7 |
| the same, warm | 18.8 s, applied at 35.3 | | |
| slow links, no fault, evening, cold | failed | | 32.9 s, applied at 49.6 |
| the same, warm | 32.0 s, applied at 50.1 | | |

## A harder region
- **Devices inside the tree.** 15% of a street's poles and 4% of a feeder's now have a meter, so a buffer can cost a served device.
- **Steppers.** Each feeder has a capacitor, and a regulator every 80 spans. They begin in the positions that the lines were sized for, so the first session has a solution.
  They drop out and go dark, but none is among the 5% that are offline throughout: a silent stepper under its own control fails every session, since nobody knows where it stands.
- **Areas.** Zones and the area outage follow the lines, and no longer the hosts' numbers.

Two kindnesses stay. Only inverters have a `fallback_kw`, since it caps an injection: a battery's fallback is to idle, and a load's to draw what it prefers. And each street can carry its own fallbacks, or a session with a dark site there would have no solution.

## The checks
| what passed or was misreported | now |
| --- | --- |
| A session round a dark site was `late` | Nothing waits for a bus that has no setpoint, at or next to one that has a left-out device and has not released. That needs no new row, so old records are judged alike |
| Any fault in a tree excused any late bus, and 5% of the devices always have one | A device excuses its bus and the adjacent ones. A site that has been dark for a minute excuses no more than that |
| A needless buffer | It is a breach if its neighbour released within 40 s with no news, or has had none for longer than any setpoint lasts |
| The plant's excursions while a device lingered | They have the stage `partly_applied`, and are judged |

Letting buffers log an apply was the other way. It was not built: promise 2 is judged by buses, and the lingering bus has not released.

The new stage went wrong twice. It first counted a device that had been released from the session's own setpoint as obeying, which failed 1 of 800 seeds. The mend for that made the plant sample one moment for ever, and was merged without having been run.

The outside referee finds no broken promise in a record with a cut-off site, if it is told that the buffers' devices were unreachable. It calls the session late. It does not know of buffers, so it must object to those devices otherwise.
They are not added to `unreachable.txt`, which would be untrue.

## Searches on whole hosts
The agreement's model has no timers, and the lease's has no devices. Hosts cannot be copied or compared, so these searches run every sequence from the start, on one schedule of datagrams. They are exhaustive only in the faults' order.

| search | runs | result |
| --- | --- | --- |
| A site is cut off. Then any two of: it or its standby flaps or restarts, it is paused unseen, or a session is published. Two waits, and four sets of timers | 576 | ended, with no finding |
| The same with any three | 6,912 | not run |
| One split of 14 hosts with leases on both sides, at eight moments and of three lengths | 24 | ended, with no finding |
| Two splits | 216 | stopped after four minutes |
| Three | 1,944 | not run |

No planted bug was tried on them. The one that was meant to serve, lengthening a holdover while no standby hears, broke nothing.

## Left as it is
- **A successor withdraws its predecessor's vote** until it has cast its own. Keeping the old one would commit setpoints for devices that are known to be gone. The cost on the largest tree was not measured.
- **A device that is removed while its home is silent** blocks votes for 500 s. No range covers a device that the bus no longer has, and the sessions fail safely.
- Seed 5081 of `sweep --sites` no longer fails. Its faults were not kept, so that does not show a mend.

## The acceptance
These ran at noon on new seeds, with `bursty` links, in the optimised development build of `fdc12d62` with `Keep room for silent devices whatever it costs`. That was before the leases became quiet.
The machine's load was 50 to 160, and 300 tree-sessions did not fit. The slow run was stopped after its second deadline, and was not verified. `verify` passed all the others.

| buses, trees | seed | layout and faults | sessions | served | the last device was told after |
| --- | --- | --- | --- | --- | --- |
| 120,000, ten | 913401 | real, `outages` | 2 | **83.2%** (99 asked); 50.1% on the largest tree (97 asked) | largest tree: **failed**, then 13.9 s. Second largest: 49 and 51 s, as `assumed`. The other eight decided within 10 s |
| 40,000, one | 913402 | slow, `outages` | 2 | **none** | both failed |
| 6,000, one | 913403 | real, none | 4 | 100% | 3.1 s in the median, and 7.1 s at most |
| the same | | real, `area-sites` | 4 | 100%, a quarter of it under a mark | 9.9 and 17.2 s |
| the same | | real, `area-devices` | 4 | 100% | 6.5 and 11.1 s |
| 12,000, one, on 100 real processes | 913404 | real, `area-sites` | 3 | 100%, 63% of it under a mark | 16.5, 51.1 and 46.9 s |

In the full region a machine used 10.3 GB a month, none saw a whole tree, and none more than 862 buses. Every device that was not served was in the one failed session, which the central solver shows to have a solution.
Those two sessions took 4,423 core-seconds with `verify`, and 9.5 GB. That is 18 ms for a bus and session, with half of them cold. The slow run took over 3,890.

| 6,000 buses, 20 minutes from 11:30 | money | kWh curtailed | s outside the limits |
| --- | --- | --- | --- |
| without faults | 32 | 40 | 22 |
| `area-sites` adds | 27 | 275 | 136 |
| `area-devices` adds | 50 | 469 | 224 |

**What stops it is not proved.** All three failures were "not converged", and each had a site that was dark from before the first forecast. What is known:

- Before a tree's first commit, a standby cannot tell what a dark site's devices hold. So their ranges are their whole ratings, with all their reactive power, and a load may even inject. On 1,500 buses that alone made three cold sessions take 11, 17 and 33 s.
- The second largest tree had sites cut off, and the real processes had a dead area. Both committed only after giving up the ranges at 35 s. With slow links there is no time for that.
- Without faults the largest tree commits its cold session with slow links. But that was measured before it had steppers, so those are not ruled out.

Next would be the largest tree without faults, to rule the steppers out, and then with one dark site at a time.

## What a simulation costs
The 22 ms for a bus and session came from sessions of 45 s, and not from the simulator. With quick sessions, 3,000 buses in the real layout take 3.7 ms. The profile is flat, so nothing was changed.

| share of the processor time | 3,000 buses, real layout | 40,000 buses, slow links, 8 s of one session |
| --- | --- | --- |
| votes' summaries | 8% | 21% |
| iterating | 14% | 8% |
| leases, and taking in copies | 22% | 7% |
| making copies | 2% | 8% |
| the simulator's look at each iterate | 4% | under 2% |

**The regulators alone are not the cause.** At 7d80467c, the same tree of 40,000 buses commits both sessions with every link slow, without faults and with 5% of its devices offline, with no limit exposed.
The last device was told after 41.7 and 40.6 s, and after 44.0 and 37.8 s.
That leaves the dark sites, or something that was mended in between: the run with outages was not repeated on that build.

## Declaring what the proof lacks
At `c89a7b91` that tree committed both sessions in the real layout under its outages, but only after 47 and 46 s, by the last resort. A build that printed each refusal showed the same on 3,000 buses, with one site cut off before the first commit.
From about 3 s on, one or two buses between that site and the source went on refusing, for a condition on the ranges. So the proof needed more room than the solver had estimated.
More caution at 10, 15 and 22 s hardly helped. In one draw it left the gap at 1.04%, and from 22 s on the iterate was unsettled again.

Declaring an excess moves no setpoint and costs nothing. So an unbalanced tree now keeps its first caution, and declares more from 10 s on (`bfbbbaa3`). These are single runs on the seeds that the constants were chosen on.

| decided after, s | 3,000 buses, seed 41003 | 41004 | 41012, evening | 40,000 buses, seed 913402, two sessions |
| --- | --- | --- | --- | --- |
| before | 29.4 | 34.0 | 30.9 | 47.3, 46.0 |
| more caution at 10 s, and one step declared at 15 s | 34.8 | 31.3 | 22.4 | 46.7, 46.6 |
| only merging each scope's conditions for its own offset | 29.4 | 34.0 | 30.9 | |
| that, and declaring from 5 s | 11.5 | 6.4 | 5.9 | |
| declaring 2, 3 and 4 steps from 10, 15 and 22 s | 13.2 | 11.9 | 10.4 | the first was open at 25 s, in a build with no hurried stage |
| **2 and 4 steps from 10 and 15 s, each with 7% of the swing too** | 13.2 | 11.9 | 10.4 | 15.0, 17.9 |

The large tree then assumed no device, and the plant was outside its limits for 32 s in place of 64.

- **The price is marks.** No bus knows which feeder is stuck, so the large tree exposed 1,183 and 3,294 limits. A session that would have committed unmarked after 10 s is now marked. Declaring from 5 s was quicker, and was not taken for that reason.
- **Merging was a wrong guess.** An offset for each scope, a heavier weight on the expected point's conditions, and a loss relative to the slack gained nothing. Those variants were switches in a scratch build, and are not committed.
- **Whole ratings stay.** A site that was cut off after a commit cost those draws at noon 2.1 and 6.8 s, so they are the main cause. But a tree that knows of no commit may have lost every disk while the dark site holds one. Ruling that out needs new evidence in the agreement.
- **An area outage is not mended.** With 4 of 25 sites cut off (3,000 buses, seed 41011, `area-sites`), the second session took 43 s, and 42 before. The first stayed in doubt: the outage began in it, and took the controllers that could have committed it.
- A silent stepper that has never answered still fails every session.

**The served share was counted again** from the raw setpoints and the fault script, by a separate script. It agreed exactly on three records, among them the full region's 79,463 of 95,524.
A buffer's device gets no setpoint, so it is not served by either count. None of those records lost a reachable device that way. The outside referee has no served count to compare with.

## New seeds, after that mend
These are the figures of `2c09ff71`: 94.5% in an hour of the full region, none with every link slow, and 92.1% under an area outage.
The first is no measured gain over 83.2%, which was of two sessions on another seed. The new seed's first two served 67.6%.

| buses, trees | seed | layout and faults | sessions | served | on the largest tree, the last device was told after | `verify` |
| --- | --- | --- | --- | --- | --- | --- |
| 120,000, ten | 570101 | real, `outages` | 12 | **94.5%** (99 asked); 83.3% on the largest tree (97 asked) | two **failed**; then 17.0 s in the median, and 39.4 s at most | passed |
| 40,000, one | 570102 | slow, `outages` | 3 | **none** | all **failed** | passed |
| 12,000, one | 570103 | real, `area-sites` | 12 | **92.1%** (95 asked) | one **failed**; 14.2 s in the median, and 51.1 s at most | **failed**: two commits overstate an exposed current |

In the full region, only the largest tree's first two sessions failed. The other 118 missed one reachable device between them. It ran with `--buses-at-once 120000`.

| the full region's hour | |
| --- | --- |
| served by a commit with a mark | 71.8% of the reachable devices |
| outside the limits | 1,297 s |
| data, without forecasts and monitoring | 5.35 GB a machine and month (5 asked), and 26.8 for the busiest |
| privacy | no machine sees a whole tree, or more than 514 buses |

- **The largest tree lost both sessions in which its dark sites could have whole ratings,** and none after that. The first missed the 1%, and the second had not converged. The two feeders with those sites, each cut out and run alone, committed after 13.6 and 15.2 s.
  So the cause may be another feeder, or the tree's size. The changes at 22 and 25 s are a suspect, since they unsettled many feeders of the other large tree for over 10 s.
- **With every link slow, all three sessions failed.** Declaring from 22 s in such a tree had not been measured before it was merged, and has shown no gain.
- **The declarations can be too generous.** `verify` rejects two commits of the area outage, which declare one current 246 and 257% over its rating. The steps grow with the allowance, which grows faster with the spread than `verify` permits.
  The draws that the constants were chosen on had all passed. That cause is inferred, and not traced. Next would be to cap each step's allowance at a share of the swing.

## Three causes, traced
A build that printed each refusal, and then each vote's conditions, was run on seeds 570101 to 570103. So those are now development seeds. Every figure is a single run.

1. **News moved one bus in 300 ms.** The source went on refusing a condition that had been mended 4 s before, 40 buses away on the same host. Many branches of a block are equally long, and each one's vote set off a wave.
   So a trunk's block voted 20 times in 50 ms, and had spent its 55 slots after 2 s. Each bus then waited for its own next slot, the inner ones a moment sooner than the outer. That explains why large trees were slow to answer any change.
2. **The proof counted a range up to four times.** The error of a leg's tangent grows with how far its power can change, and that was bounded by the sum of the range's steps. The farthest corner is enough. Whole ratings have the most steps, which is why they looked like the cause.
3. **Declaring by the clock** marked every feeder, and six allowances were more than `verify` permits. Now the bus that refuses tells the branch from which the condition came, and the most is three.

| 12,000 buses, seed 570103, `area-sites`, session | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before: decided after, s | 11.4 | 17.6 | 13.0 | 13.0 | 12.4 | failed | 17.0 | 21.4 | 47.8 |
| its exposed limits | 478 | 3,192 | 1,706 | 881 | 1,129 | | 4,373 | 4,482 | 4,131 |
| only `Declare more only on the branch whose proof falls short` | 8 to 12 | 12 to 16 | 16 to 20 | 12 to 16 | 12 to 16 | not run | | | |
| also `Begin a wave only when its buses have slots for it` | 4.6 | 10.0 | 7.6 | 9.7 | 8.8 | 8.2 | 19.1 | 9.1 | 20.5 |
| its exposed limits | 4 | 243 | 202 | 346 | 380 | 253 | 1,053 | 811 | 1,550 |

Sessions 9 and 11 had their limits proved by 12 s, and waited for the lower bound's tactic of 19 s. `Keep a block's waves half an interval apart` saves the slots in the first place. Its own gain was not measured.

- **The shortfall alone made the largest tree of 570101 worse:** about 35 s, against 16 to 20 in a run of that tree without the other nine. A condition fails only where it holds nowhere in the region. So each bus asked until it just passed,
  and the next began again from one step. The steps of a path now add up. With that and the farthest corner, the feeder with the cut-off site, run alone, decided after 4.6 and 8.7 s. The two were not measured apart.
- **Curvature was a wrong guess.** A product of a spread and an offset is bounded for a likely offset, which one wide lateral can use up. Taking it from the bus's own spread changed no exposed limit in four draws
  (`Bound a spread's product with the offset that is likely`, reverted).
- **Wider regions hurt.** With 2 spreads and 0.003 pu in place of 1.6, more currents failed in all four draws. Merging each scope for its own offset again gained nothing clear. Both were scratch switches.

## A region too small, and a wave that ran backwards
The new seed 670103 failed every session that we traced in its area outage, on 12,000 buses. It, 670101 and 570102 are now development seeds. Every figure is a single run. Only the last row of the last table was verified, and it passed.

**The centre's region was too small.** The dark area could move the trunk's current by 0.92 pu, and the summary from the source's side held for 0.74. Its discs had been shrunk until any current in them kept the voltages in their regions.
That includes the zero sequence, with about three times the impedance, although a dark area's range is nearly balanced. No declaration could help, since no limit was at fault.
Such a summary now bounds [the drop itself](../docs/develop/unbalanced.md#ranges) (`ccd4fe4d`), for three more bytes. Wider regions had already lost, above.

| 670103, with the outage before session 2 | that session |
| --- | --- |
| before | failed |
| only the drop's radii | decided after 9.8 s, with 2,185 limits exposed |

Four trees of 4,000 buses (770001 to 770004) had committed all twelve sessions without it, so small trees hide this.

**The last resort came too late.** No bus refused after 44 s, but the new votes moved one bus in each wave, and the centre gave up at 50 s.

- We blamed the slots again, since a wave asked only its borders and the centre for theirs. It now asks every bus (`0295141d`). **That was a wrong guess,** whatever its message says: the next trace had the same crawl, and no gain was measured.
- The buses between the source and the centre had their turns from the inside out. A first vote hides that, because a turn lasts until its bus has one on offer.
  On one host with 300 buses, a commit at 0.187 s stood on the source's vote of 0.000 s. With `2e842bad` it stands on that of 0.186 s.
- Our first test of that could not fail. The record has only a bus's first vote and its committed one, so the latter is always its last.

These are the times to the decision on the hardest feeder of 670101, cut out with its hosts and 5,030 buses. Both builds have the two changes above. The second also has some mends of other parts.

| s | a site is cut off throughout: session 1 | 2 | it dies between two: session 11 | 12 |
| --- | --- | --- | --- | --- |
| from the inside out | failed | 23.9 | 19.6 | 21.3 |
| **from the outside in** | 6.5 | 8.3 | 6.0 | 8.5 |

### Still open
The whole tree was run only with the backward wave.

- **Session 12 of 670101's largest tree fails.** A site on a weak street had died. By 3 s the tree was searching for its [nearest miss](no-solution.md), at 50 tolerances. That fell to 1.1 by 22 s, and then diverged to 130, and no bus votes meanwhile.
  We suspect inverters that are solved at full sun until 5 s. The feeder, cut out with its last two sessions, did not show it.
- **Session 2 of that tree** had its limits proved at 10 s, but a gap of 2% until 30 s. On the feeder alone, upper and lower limits in a dark street pressed against each other, at prices near waste.
  Three scratch switches left that feeder's first session failing: a soft start with each reset of the multipliers, no such reset, and giving room up at 0.6 of a wasteful price. The first and the last lost its second session too.
- **With every link slow,** 570102's first votes reach the source after 24 s, and its dark feeder's proof is short. A shortfall cannot go out and back in time, and the last resort unsettles the ratings.
  On that feeder with the deepest path, a scratch build that declared the whole shortfall from the start committed the warm session after 29.8 s. The cold one had a gap of 1.2% at 30 s, and failed. Next would be that, with a smaller budget for the allowance.
