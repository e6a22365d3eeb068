# Dark sites

A standby votes at once for a site that has gone dark with its devices. The proof covers the setpoints that those may still hold, and the adjacent buses give no orders.
In every run here that had a solution, over 99.6% of the reachable devices were served. A site that was cut off but alive could take a small tree
beyond its limits. [Sessions now keep room for it](ranges.md#room-at-any-price).

## The problem

A host that is cut off renews its setpoints for six minutes, and its standby cannot tell it from a dead one. So the standby refused to vote until it had waited 500 s,
and the whole tree failed its sessions. On a tree of 333 sites, some site is nearly always in that state.

## The design

It came with `Commit sessions round a dark site` (`e3128afd`).

**The changeover needed no change.** The first guess was that a buffer would be a new state of the switch. But a bus that confirms no release already stops its neighbours, and no
others. So promise 2 rests on the same rule as before, and all the work is for promise 1: the commit must be proved for what those buses then do.

**News is not enough.** A neighbour can vote before it hears that a device lingers, and that vote can be committed with the lingering bus's later one. So each vote has a stance, and
the inner end of each link checks it. The model check finds the bug if stances are dropped.

| what a buffer's devices do | |
| --- | --- |
| get setpoints, and apply them once the neighbour has let go | It would serve them sooner after a short outage. But the cost would be proved for a point that is not in force for minutes. Not built. |
| **are left out** | Chosen. That was 8 of 11,322 device-sessions on one feeder, and none of 3,594 on a generated region. |

A bus without devices still logs no apply beside a lingering one, since promise 2 is checked by buses. So such a session counts as `late`, although it serves every device.

**A device that lapses within 50 s does not linger.** Its neighbours wait for it as before. The default timers need 44 s at most, so they are usually still served, and no range widens.

**Which setpoint lingers.** The first version took the last order of the standby's own incarnation, which repeats the commit that it finds. That failed for a site that goes
dark after its votes: the standby cannot then rule out a commit of the open session, and orders nothing. Its devices got their whole ratings as ranges, for two sessions.
But a new vote is committed only if no former one is. So the open session can be ignored, and the agreement now keeps the orders that it has not released. The whole rating
remained for a takeover that the commit's wave overtakes, until [votes named the commit that they follow](what-a-dark-site-holds.md).

**A silent stepper is held** where it was last found, if it was under remote control, and its bus shows the proof as void. One that was under its own control still fails sessions.
Proving several positions at once would need a range of turns ratios in the certificate, and was not tried.

## Figures

Each is one seed, with `field` links unless it says otherwise. One site goes dark in each session from the second on.

| case | the site goes dark | served | decided after |
| --- | --- | --- | --- |
| 1,200 buses, 280 deep, 30 sites, 08:00 | dead for 70 s, from 5 s before the forecast to 34 s after | 99.88% of 11,322 | 15 to 29 s |
| 1,500 buses, 280 deep, 40 sites, noon | the same | 99.95% of 14,278 | 15 s, or 37 and 42 s where ranges were given up |
| an unbalanced region of 1,500 buses, 21 sites, 12:30, `bursty`, the real layout, 5% of devices offline | cut off for 200 s, from 50 s before to 2 s after | all 3,594 | 0.5 to 6.9 s |

The first two are from when a session gave up its ranges only after 35 s. None of these lost a session. No tree of hundreds of sites was run for this entry.

### Against a short holdover

`holdover_s` came with `Let an operator shorten the holdover` (`7b6d1f54`). Both designs ran on the same twelve outages of 420 s, one in each session, on 600 buses and 21 sites from 11:00.
So 5 to 10% of that tree is always dark, which is far more than the target's share. Inverters fall back to 1.5 kW.

| sites | `holdover_s` | served | of those, by a marked commit | money | kWh curtailed | s beyond a limit |
| --- | --- | --- | --- | --- | --- | --- |
| all up | | 100% | none | 49.45 | 99 | 52 |
| dead | 360 | 99.68% | 92% | 60.11 | 254 | 258 |
| dead | 30 | 99.92% | 37% | 59.76 | 248 | 315 |
| cut off | 360 | 99.68% | 84% | 53.07 | 156 | **1,795** |
| cut off | 30 | 99.90% | 30% | 59.51 | 244 | 277 |

The long holdover stays the default, since only it keeps promise 3 in a split. A successor waits for the longest holdover that the other candidates have told it of, and for the
longest possible if one is unheard. So nothing needs saving.

**The 1,795 s are a conflict between promises 1 and 5.** The cost is measured against the optimum with the dark devices at their fallbacks. That optimum gives their share of each limit to
others, and a live site goes on using it. Where keeping it free would cost too much of the 1%, the limit is declared as exposed, and is then really exceeded. In a later run in
the real layout that lasted 2,119 s, by up to 0.019 pu and 11% of a rating.

**Expecting a lingering inverter at its held real power failed.** That is `Try expecting a lingering inverter at its held power`, which was reverted. In the real layout, on the same outages:

| sites | expected at | sessions lost, of 13 | served | s beyond a limit |
| --- | --- | --- | --- | --- |
| cut off | **the fallback** | 0 | 99.68% | 2,119 |
| cut off | the held power | 8 | 38.95% | 1,535 |
| dead | **the fallback** | 0 | 99.68% | 237 |
| dead | the held power | 8 | 38.95% | 1,527 |

Those sessions failed as infeasible, by up to 0.031 pu, or as inexact. The likely cause is that an expected point has no reactive power, while a held setpoint exports so much only
because it absorbs some. The same false corner widens every range. What is left to try is the held point with its reactive power, given up when prices run away, and a range that runs
from the fallback to that point in place of a box. Both need the record and `verify` to carry an expected reactive power.

## The model check

The devices of some buses can now go out of reach and return at any step. Every commit must allow for the setpoint that a lingering bus holds, and have no active vote beside it.
In each quiet state a further session must be applied by all but the buffers, and by those once the devices are back.

| search | tree | states |
| --- | --- | --- |
| a leaf's devices go and return | chain of 4 | 24,187 |
| the centre's do | chain of 3 | 9,480 |
| two sessions and a restart | pair | 51,734 |
| a takeover with any old copy | chain of 3 | 649,267 |
| deep: that, a return and the deadline | pair | 1,559,489 |
| deep: flapping in two sessions | pair | 1,416,466 |
| deep: a takeover and a return, each with any disk | pair | 4,556,568 |
| deep: the centre's shard goes dark and is taken over | chain of 3 | 9,598,505 |
| deep: the centre's devices go, and any two buses restart | chain of 3 | 2,383,142 |

The model has no timers of devices. So short and unequal holdovers, with unseen pauses and a longer `revert_s`, are tested on whole hosts instead, and are not searched exhaustively.

## Found on the way

Both showed in old tests, once slightly longer messages had changed the order of events.

- A host that was outbid left its devices at once, although its successor might be cut off before it claimed them. It now holds over like any other former holder.
- A bus that might have been rewired would not take over its predecessor's release, and reported a commit that it knew of as in doubt.
