# Quicker waves, and a shorter tail

**On a tree of 40,000 buses, 99.9% of the devices are told after 4.0 s in the median, where that took 8.6.** The worst of 44 sessions took 16.0 s for 25.9, so the target of 13 s at the p99 is still missed.
A session crosses the tree as often as before. Each crossing now waits less for its unluckiest link. **Over half of that gain needs congestion to be in the paths, and not in the modems.**

All runs are simulated, in the real layout with `bursty` links and standbys, on `generate --region --trees 1`. The options were switched in scratch builds that are not in the repository.

## The median
### What the last first vote waited for
With 5% of the devices offline, a session is four waves. The ranges go to the source and back, the votes go in, and the commit goes out. Each wave crosses every link, and of 700 some are always congested or have just lost a datagram.
An iterate or a vote with slack went as one copy. Its receiver could keep the acknowledgement for eight round trips, so the repeat came after more than a second. That suited a session of thirty messages a link, in which the next replaced a lost one.
A [coarse session](needless-work.md) has a few, and waits for each.

### Options
One tree of 12,000 buses (seed 5101), six sessions 30 s apart. Times are means, and the data is that of links, at ten times the usual rate of sessions.

| | decided, s | 99.9% told, s | GB a month |
| --- | --- | --- | --- |
| before | 5.2 | 6.5 | 7.7 |
| overdue urgent values also go through the standbys | 5.3 | 6.1 | 8.2 |
| votes and news of the ranges are urgent, with its two copies | 3.7 | 5.0 | 13.0 |
| they are *pressed*: acknowledged and repeated at once, with no more copies | 4.1 | 5.6 | 10.5 |
| all values of a coarse session are, and one repeat goes through the standbys | 3.3 | 4.3 | 10.7 |
| **the same, but none goes round until its lane has had an answer** | 2.1 | 2.6 | 10.0 |

The last row saves some bytes at each start, but its gain in time is probably the simulator's. A standby's channel for a link has the same seed as the holder's, and its spells begin at its first datagram.
When both began at the boot they were congested together, and a third to a half of the commits that went round still came a second late. Now they are independent. So the fifth row is nearer to a network whose congestion is at the receiving site, and the fourth to one where it is at the sending site.

A link presses only if its delays are steady. Where they scatter, as on `field`, a late answer says little, and the single copies would lengthen the centre's lead time. That was reasoned.
Nor does one behind a modem that is known to be slow. On 3,000 buses, five sessions were told after 8.4 s in the mean on `narrowband` before and after, and after 5.3 and 5.2 s on `cellular`.

Knowing the ranges before the forecast would save two of the four waves on any network. It was not built for trees that are not deep: in the largest, a device goes or comes every ten seconds, and each silent inverter's range follows the sun.

## The tail
Three devices dropped out and a site went dark around each of eleven sessions, on 3,000 buses (seed 5002). Another tree (5003) had four sites dark from its first start.

| who waited | for what | now |
| --- | --- | --- |
| The other devices of a silent device's bus, for up to 39 s. They were 19 of the 21 that were late beside one | Its timer. The bus applied nothing until all its devices had released | They go ahead once every neighbour has released, as [in place](in-place.md). The neighbours still hold nothing until that timer is out |
| The devices of the adjacent buses: the other two | The same, which has always been counted from when it fell silent | Promise 2 leaves no choice |
| 174 devices with no fault near them, for 15 or 20 s | A standby of their host had never been heard. A mark on an idle device was not trusted to shut it out, so the first release waited for its late writes | A mark of the host's own rank is trusted. No other host can choose that, and ranks are newer than the distrust |
| 15 and 12 devices that answered, but were left out | The same standby may be holding over in their host's *offline* devices, which can get no mark. So those linger for 500 s after the start, and their buses are buffers | [Mended later](four-traces.md#buffers-in-a-new-fleet) |

For the last, a new fleet looks like one that has lost every disk while a site holds over. A lingering bus's own devices could go ahead too. That needs a fourth stance, and an order that follows a release which is never confirmed. It would serve some 40 more devices of a region, in its first two sessions.

Seven real nodes with 840 buses lost six devices 10 s before a forecast, each at a bus with others. Only one device waited for them, at an adjacent bus, and `verify` passed.

`verify` forbade a bus to apply while a left-out device of its own held an older setpoint. That now excepts an order in place. In return it also judges a device that is lost between its vote and the commit, which it did not.
Its first form took a bridge that ran out for such a setpoint (seed 5300000140).

**`verify` and `sim` disagreed on what is late.** One timed the devices and the other the buses, so they differed on a device that is lost after its vote and told when it returns. Both now go by the served share, which does not count a hidden device.

## Waiting to change in place
A bus waited up to 5 s for a neighbour whose client had yet to poll, and so missed a poll of its own. A bus with a client or a silent device now tells the highest stake, and nobody waits for it.
The rule of 17 s before the deadline is gone, and waiting ends with the centre's least lead time. The 5 s remain, for a neighbour that dies without a word.
The price is that two adjacent clients both release, even if they subscribe. The supervisor does not know which do.

A client that is lost just as its bus orders a change in place can still return to its old control. The order is logged before the driver has found it absent.

## At full size
"Prove a regulator or capacitor that cannot be read for all its positions" against "Let verify see how long a device that is lost after its vote has held its setpoint", alternately on 32 idle cores.
The seeds 928111 to 928114, 928121 to 928124 and 928131 to 928134 were new. Each had four sessions with its `outages.toml`, and those that end in 4 were in the evening. `verify` was not run.
**Seed 928122 is left out:** neither build finished it in 330 s, and a bus had voted 52 times on average.

| 44 sessions | before | after |
| --- | --- | --- |
| failed | 0 | 0 |
| 99.9% told, s: median, worst | 8.6, 25.9 | 4.0, 16.0 |
| sessions in which that took over 13 s | 12 | 2 |
| a bus's votes, by seed, with the cold session | 3.9 to 5.5 | 2.7 to 3.9 |
| seconds outside the limits | 4,568 | 4,421 |
| a host's data, GB a month | 3.1 to 3.6 | 3.1 to 3.6 |

Seeds 928112, 928121 and 928131 are outside their limits nearly throughout with either build, and for 1 to 4 s longer with the new. They were [traced later](four-traces.md), with 928122. The other eight fell from 992 to 838 s.

## What stands in the way
The two slow sessions were not traced. One was decided after 13.8 s. The other was decided after 2.3 s, and had told half of its devices after 2.6.
On the small trees, a site that goes dark in a session costs about 5.5 s until the takeover, 1.5 to 2.5 s until its buses have caught up, and 3 to 4 s for the tree to solve around its ranges.
By the rates of outages, the largest tree has such a site in about one session of twenty. So its p99 is that sum, and only a shorter lease would lower it much.
