# Following failing seeds in the code

[24,000 new seeds](releasing-0.3.md#24000-new-seeds) left sixteen failures that were neither of cost nor of a second copy's stale state. Their causes had been guessed from the scripts.
We shrank each, and printed the agreement's state, or the lease's, at every poll. Seed 910073, and what 16,000 further seeds found, were traced with them.
The later sections have the seeds that this left, further ones, and [those that are still open](#still-open).

## Causes in the product
| seeds | the guess | the cause | the fix |
| --- | --- | --- | --- |
| 472000156, 472000694, 472001764 | The wait for a moved device's former host is just longer than the check allows. | That host was up, and had long left the devices. It says so with its grant, and never granted. It had woken, and a neighbour had told it the successor's epoch before it heard the claim. A member refused every epoch that was not above the highest that it knew. | An epoch that was only learnt keeps out lower ones. A member still grants no two claims with one epoch. |
| 471004288, 471009142, 910073, 571003999, 571005445, 571008642 | Not traced. | Both hosts of a moved device mark it, and each takes the other's mark for that of a second copy of itself. A flag kept that for the life of the process, only because a controller could not be told that the copy was gone. | It can now be told, and the flag is deleted. |
| 471001471 | The only adjacent host died in a changeover. | It had died before. The commit then came ahead of the new lease. The order to release ended the renewals, and could not be carried out. | A release for a commit waits for the lease. Without that it could not be confirmed, so no neighbour waits longer. |
| 571001253 | New: **a committed session was reported as failed.** | Two wiped buses were switched apart from the rest, and their one clock was 7 s behind. They stamped their boot before the issue, and rightly doubted that. But when the tree was joined again, the same stamp counted as the word of a bus that had been up throughout. | A doubted stamp is not first-hand, and a boot counts only if it stays before the issue when the clocks are set forward. If the clock stays behind, it is still [a known issue](../docs/known-issues.md#wrong-clocks). |

## Causes in the test bench
| seeds | what was wrong |
| --- | --- |
| 472000302, 472007676, 472008915, 473006183 | A script with an old bundle raised the bus's revision for the whole run, but only at its home. So the fleet was never calm: each handback looked like a change that had been made and undone. All of the bus's machines now have that revision. |
| 473002066, 571005821 | The device had been released for a commit, and a fault then kept the bus from confirming that. The check knew only of a kill within a second. It still needs the commit, a stop of the controller, and a session that rightly leaves the device out. |
| 471006868 | A former copy voted while its successor was paused. The check took that for the successor's vote, and so for proof that the tree had a survivor. |
| 471006784, 471003148 | A host without a controller refused the forecast, for its wrong clock or for a bundle that lacked the bus. The first was not logged. The second was judged by the end of a pause, and not by the issue. |

Each seed passed with the batch that had its fix. The fixes were not run one by one.

## New seeds
| sweep | before | after, with all the other mends of that day |
| --- | --- | --- |
| plain | 10 of 10,000 fail, from 571000000 | 3,000 from 571010000 were cut short, with one failure so far |
| `--failover` | 4 of 6,000, from 572000000 | 0 of 1,000, from 572010000 |

That is too few to give a new rate.

## Ten seeds that were left
Six are mended, by three changes of the product and one of a check. Each was found on the seeds beside it, so those are no measure of it.

| seeds | the guess | the cause | the fix |
| --- | --- | --- | --- |
| 571007693, 571010772, 572000696 | Three causes, one of them a clock. | One. Only buses that could not yet report had the forecast, and they were switched out. A bus that came back by a reload was a new one. | Its host keeps the forecasts that it had yet to put on record. |
| 571008468 | Right. | A moved device's mark made a host give way, and then reckon with a second copy for good. | It still gives way. Only a neighbour's or a witness's word is remembered. |
| 571003566 | The neighbour had forgotten the successor. | It had never met either copy. Both had the epoch 0, from a clock that was far behind, and two reloads had raised the former's to 2. So that outranked its live successor. | Taking a neighbour from another incarnation now follows the rule for outbidding: after the first 10 s, it needs a witness's grant. |
| 451039 | A bus loses its saved iterate. | The check knew that a returning bus is a new one, but only for what was on its disk at the time. A full disk had held one write up. | The check counts pending writes too. |

The rule for 571003566 first had no end. But a parent that only sends an outage notice grants nothing, so its child would never have heard that. Without word of a second copy, the wait now ends after 10 s.
It costs a host that restarts during a cut one more hello, which is up to 2 s. We also thought of putting into each hello how long ago the accepted incarnation was accepted. That is exact until a clock stands still, and would then restart a host that has no copy. It was not built.

### What a bus keeps while it is switched out
| design | its own gain | verdict |
| --- | --- | --- |
| All its records, as after a restart (`88d7cf6d`) | The three seeds above, and 451039 under a stricter check. | After a plain switch, each such bus logged doubt about the last session that it had applied. In 1,500 seeds from 671000000, doubts rose from 6,166 to 6,540. |
| The same with its provisional forecasts | | 7 of those seeds solved on one, although the host had refused the real one. |
| **Its unreported forecasts** | The three seeds. | 6,157 doubts. |
| Those and its commit (`eac87b3c`) | 671001919, below. | It was meant for 671007146, and did not mend that. Nor did it once the vote in a commit counted in the recovery replies. One needless doubt did not justify a change of every switch-in. |

## Further seeds
With those mends, 9 of the first 9,511 plain seeds from 671000000 failed, and none of 3,000 with `--failover` from 672000000. All nine had failed before the mends too. Four are mended.

| seeds | the cause | the fix, and its own gain |
| --- | --- | --- |
| 671007146, 671009510 | **A committed session was reported as failed.** One of two hosts lost its disk, and stamped its boot alone with a clock that was behind, since the other's bus was switched out. Once joined, two clocks were too few to move the stamp. | A wiped bus in a changed tree goes by the later of the two. That mended the first. In the second, the stamp reached a neighbour ahead of its correction, so a proof that rests on a stamp is now withdrawn when that moves. |
| 671008116 | A bridge lasted 70 s, since the monotonic clock stood still for 18 s. | The host adds up how far the wall clock runs ahead, and ends bridges that much sooner. A wall clock that is set forward ends them early. |

The model check has no wrong clocks, so its 14 searches with changes, which pass, say little about the first fix.

### Credit for the linear swing
Seed 671006400 committed at **1.67% over the optimum with room,** and was certified at 0.94%. The room cost 42%. By a power flow, its silent loads move bus 4 by 0.00516 pu.
The bound was credited for their linear swing, which we calculate at 0.00526 pu. That is about enough to explain it. Export at constant power damps a rise of the voltage, while load deepens a fall.

| half an allowance less credit for | result |
| --- | --- |
| every limit (`e17e0eb4`) | The session fails safely. But two tests of dark sites on unbalanced trees took 36 and 42 s, and two others failed. In one of those a commit declared exposed limits with no device left out, which we did not trace. |
| the upper voltages of balanced feeders (`2c0e7c8d`) | The session fails safely, and those tests pass. |

The second left the decisions of the reference case at 29.1 and 21.0 s (`generate --start 12 --seed 673001`, with 5% of the devices silent). On 14 feeders of 100 or 1,000 buses, with 5% or 20% silent, 73 of 112 sessions were committed before and after.
**It was reverted too, so this bug is open.** The outside reproduction D2 has four buses and an inverter that never answers. With the change it gave its room up in 14 of 14 runs, and the true voltage was 0.015 to 0.031 pu over its limit, under a mark. Without it, none did.
We had counted commits, and not their marks. No test of ours noticed.

### A moved device that its new bus kept up
In seed 57208472 with `--curves --meters`, a load moved in a changeover to a bus that could not catch up. That bus renewed the setpoint that it found, while the former bus only waited out the timer. So a neighbour of the former applied the next session beside it.
We found the renewing host by elimination. A reload that brings a moved device now ends the bus's renewals until it has caught up, as one that brings a new line does. That seed passes, and 1,500 from 671000000 still do.
So does [a start into the change](bugs/a-start-into-a-move-renewed-the-former-setpoint.md), unless the disk is empty.

## Still open
Each kind has a test that is expected to fail.

| seeds | why |
| --- | --- |
| 571008397 | **A session is committed twice.** A successor hears the commit and dies within 0.6 s, before it has a lease or has marked a device. The centre loses its disk, and meets the former copy. Both know just what they would if the centre had died before anyone heard it. It is [mended since](bugs/a-successor-left-no-trace-of-its-commit.md). |
| 471009157 | The full disk was a wrong lead. A former copy finishes a changeover, and its successor releases again, which was known. The disk only delays that until the successor is a former copy itself. |
| 471003797, 671002233 | A monotonic clock stands still before the tree's first session, while its host hears nobody. That looks just like clocks that were behind at the boot. 671008169 and 671031022 have such a stop too, and a wrong wall clock. |
| 671004367 | Two of three hosts restart, and the later of their clocks is 108 s ahead. That stamps both boots too late, which is the safe side. |
| 671001919 | A change restarts a bus that is out of touch, in a tree that the last session was not for. |
| 473001161 | Two of three hosts are up, and one clock is far behind. A late forecast cannot be told from one from the future, so it is refused. |
| 671002782 | A host has forgotten a silent inverter, which answers 3 s into a session. That session keeps the wide range, and the check wants the narrow one. |
| 57202026 | It looks like the same, after a switch. |
| 671034535 | Every host comes back with an old disk just after a replacement, and the successor is paused. A neighbour takes the former copy's iterate. |
| 57002641, 57005222, 57006727, 57104357, 57105480, 57107619 | Not traced. Their tests say what the faults are. |

All but the first two rows are read from the faults and events, and not followed in the code.

## The last sweeps
| build | plain | `--failover` |
| --- | --- | --- |
| with the mends of the ten seeds | 9 of 9,511, from 671000000 | 0 of 3,000, from 672000000 |
| and those of the stamps and the bridge | 2 of 5,000, from 671030000 | 0 of 1,000, from 672020000 |
| `79bf2b4b` | 0 of 3,000, from 681000000 | 0 of 2,700, from 682000000 |

The seeds with eight digits above are from other sweeps, of an earlier build.

## Features together
Each feature had its own switch, and few were ever combined. `--mixed` draws the switches from a stream of its own, so old seeds keep their scenarios, and a replay names the switches.

| seeds | failing |
| --- | --- |
| about 2,860 from 2100000000, cut short | 141, of which 119 had untimed polling clients |
| 1,500 from 2100003000, without that pair | 13 |

[The last section](#seeds-of-the-known-issues) lists them by kind. Only 2100000614 was traced: the new check of excursions took a parked device for one at its setpoint.

### Those seeds, traced
| seeds | the guess | the cause |
| --- | --- | --- |
| 2100003526, 2100003585 | Curves, fallback caps and an order. | The plant [ignored the parking](bugs/the-plant-believed-that-a-left-out-device-was-at-its-fallback.md) of a load that was left out. |
| 2100004381 | The same. | It needs no order, cap or fault. A battery at its rating gave up real power for its curve, on a line whose resistance is 3.3 times its reactance, and stayed there. |
| 2100000102, 2100002459, 2100003431 | A regression of the driver. | A real power [took effect early](bugs/a-setpoint-took-effect-without-a-timer-after-a-lifted-cap.md). |
| 2100004399 | The same. | A reload cut a write short, and the release then uncovered the curve of the bridge before it. The simulated registers called that a setpoint. It is now judged as a bridge. |
| 2100000425 | The order. | A woken host [still served its client](bugs/a-host-without-its-lease-served-clients-for-six-more-seconds.md). |
| 947040091 | Not traced. | [A bridge's curve](bugs/a-device-that-was-lost-on-a-bridge-had-a-wide-range.md) was taken to stay. |
| 2100002369 | Not traced. | A lying meter showed a load with a fixed power factor at no reactive power. The range was the least of its shape that holds this, and the check had left that reading's reactive power out. |
| 2100001052 | Not traced. | The only witness had been away. For one write delay after the lease returns, a silent `untimed` device may hold the last setpoint, and a session began then. The check counts only faults of the device's own host. |
| 1300600126 | `change` refuses that move. | It does not. The case moves a silent `untimed` device that holds a setpoint, and its former bus waits only for a timer. The simulated device stays where it was, so the case is then wrong. Its new bus does wait for it. |

## Several orders
Sweeps drew one cap. `--further-orders` adds up to three, with hand-backs and expiry, from a stream of its own. It ran on about 1,100 seeds from 2310000000, in five sets of drivers, half of them with lying meters and dark sites.

| found | verdict |
| --- | --- |
| A hand-back [left the cap](bugs/a-hand-back-left-the-cap-of-an-untimed-inverter.md) of an `untimed` inverter. | Mended. |
| A device that seems to latch its value is switched off and on for a tighter order, and so is free of the looser one for a write. | Open. A device that really latches takes the tighter cap in no other way. |
| An `untimed` device that is handed back gets no cap without the lease. A device that was parked under a lifted order is free for 0.7 s before a host without the lease parks it under the next. | The manual says both, and the check now does. Such a host cannot tell whether the tighter value is another's, for an order that it has not heard of. |

### Excuses that were taken back
| was | is | what then failed |
| --- | --- | --- |
| Any fault of a host or link excused a lapsed cap. | A fault of links excuses 10 s, unless the order needs the lease. A device that keeps a cap by itself is excused by no fault but a loss of what its host had saved. | Nothing with one order. |
| After any fault of its host, or any restart, any range passed. | Only a fault that can cost the host what it has saved does that, once a commit has served the device. Before that, a start looks like one after a loss of all disks. | 2 of 300 seeds with `--untimed --sites --caps`. They are listed. |

Two allowances stay. A setpoint may count for a minute after it was last held, since its timer and a late write take up to 44 s. A silent battery with a curve may count at its full export while it may hold a setpoint.
Its own host knows how far it had shed, so a better design could narrow that. A successor does not.

## Drawn bounds
`--bounds` draws limits on flows, barred loads, batteries that prefer a power, and a `p_max` that is not the sun, anew in each session. Alone it failed none of 200 seeds from 2331000000.
With `--mixed --orders --further-orders`, 23 of 700 from 2340000000 failed, before these mends:

| seeds | the cause |
| --- | --- |
| 2340000410 | A renewal [switched on a limit of 0](bugs/a-renewal-under-a-new-order-switched-on-a-limit-of-0.md). |
| 2340000042, 401, 426, 624 | The check wanted a limit in an inverter whose rating is under the cap. Only the first was traced, and the others pass with it. |
| 2340000207, 604 | The simulated registers took a setpoint of 0 for the 0 that a timer had left. |
| 2340000364 | The check took the parking before a hand-back for shedding, in the 140 ms after its lifting. |
| 2340000020, 139, 146, and three that were not traced | Open. A bus that restarts or changes hands between a commit and its setpoint gives a silent device its whole rating as its range. The former excuse hid that. |
| 2340000260, 309, 357, and one that was not traced | Open. A setpoint has the very values of the parking, is taken for that, and ends with the order. |
| 2340000189, and four whose calm last session fails | Not traced. |

Sweeps still draw no drain, replaced device, offer or published limit that drifts, and devices measure nothing true without weather.

With the narrower check of ranges, about one seed in 350 fails with `--caps`, such as 3600000029, 3600000309, 3500000316 and 3500000675. Each has a restart or a stopped clock beside a silent device that may still hold a setpoint, and the range is then its whole rating.
[One cause is mended, and the commonest cannot be.](bugs/a-restart-before-a-release-widened-a-range.md)

## An overstated mark, traced
In seed 57006727, bus 21 votes with narrow ranges, and is reloaded twice within half a second. It then gives both of its silent inverters wide ranges, and casts no new vote. Its former vote stands, and one that no range moves goes with any other.
Its parent votes on the wide ranges, and declares 0.07 pu. So the commit has that mark, but not the ranges behind it.

The guess was that a reload forgets the device. A build that kept the records of removed devices failed in the same way, as did 671002782, 2321000057 and 57202026.
Its parent now [waits for a new vote](bugs/a-mark-was-for-ranges-that-the-commit-lacked.md).

## Seeds that pass untraced
These failed on an earlier build and pass now: 1300100366, 1300900070, 1300900091, 2100000086, 2100003359, 2300000139, 2310020069 and 2340000189. We did not find which change did that, so it may only have moved their timing.

## 8,500 seeds with drawn features
We meant to run 30,000 with `--mixed`, from 6100000000. The machine was shared, and gave about 200 a minute.

| seeds | build | failing | of those, too wide a range |
| --- | --- | --- | --- |
| the first 6,000 | `653986ac` | 70 | |
| those 70 again | just before `712d00ba` | 43 | 32 |
| the next 2,500 | with most of the mends between the two | 27, and two that never ended | 22 |

So no one build has had them all, and the other 5,930 may hold new failures. We did not trace which change mended each of the 27 that now pass.

| seeds | the cause |
| --- | --- |
| 6100006683, 6100007705 | [A host ran no bus](bugs/a-host-ran-no-bus-between-the-ends-of-two-releases.md) between the ends of two releases. We first took the sweep for slow. |
| 6100000743 | [A cap in the middle of a write](bugs/a-cap-in-the-middle-of-a-write-parked-the-device.md) parked the device. |
| 6100002871 | [Parking restarted a lifted limit](bugs/parking-restarted-a-lifted-limit.md). |
| 6100001449 | [A mark was for ranges that the commit lacked](bugs/a-mark-was-for-ranges-that-the-commit-lacked.md). |
| 2310030094, 2340000089 | [A handed-back device kept the range of a curve](bugs/a-handed-back-device-kept-the-range-of-a-curve.md). We had guessed that its probe went unanswered. |
| 2100004398, 6100001199 | Open. Sessions are 2 s apart, so the last begins before a client has polled its restarted host. The device has its whole rating as its range, and its bus's proof fails for the residual. It is ready a few seconds later, but is taken in only if the solver finds no solution. Taking it in for a proof that fails too was not tried. |
| 6100004126 | Open. A reload restarts every bus of the host, and one parks a load at the 0 that it already had. The registers do not change. |
| 6100002598 | Open. The centre dies at its commit, and with it the other host's lease. Only a reload just after the release makes the record show the lapsed timer. |
| 6100004726 | The check's. It allows 1 s for a release to be confirmed, and a client needs a poll. We did not widen it, since a record does not say how often clients poll. |

[The other rows](#seeds-of-the-known-issues) with these seeds are read from their shrunk faults and events, and were not followed in the code. Of the wide ranges we shrank eight.
One kind of those is beyond any design: a tree that restarts as a whole, with a session open, sees just what it would if all its disks were old and a forgotten commit had given the device any setpoint. The check still fails it, since we could not tell that kind from the rest in time.

## 2,750 further seeds
Of those from 7900000000 with `--mixed`, 14 failed on the build before [these mends](winning-back.md). None lost data, or broke a limit under a whole commit.

| seeds | the cause |
| --- | --- |
| 7900000631 | The check's. A client took its setpoint in place, three hosts then died, and the regulator stayed. The check took the order to overwrite for an apply in time, although no bus next to it ever applied. Moving the steppers with that order would still be better. |
| 7900001484 | The check's. A device was released after its bus's order to overwrite, which hid that release. |
| 7900000634, 736, 930, 1007, 1750, 2360, 2696 | Too wide a range. In 736 a host has woken 1.4 s before the session, and its client has yet to poll. The others are not traced, and the last two pass now. |
| 7900001373, 1962, 2172, 2341 | The calm last session fails: for a modem's queue, twice unconverged on an unbalanced feeder with loads that depend on the voltage, and once for a client's range. They are not traced. |
| 7900002375 | A release with no newer commit. It passes now, untraced. |

Seed 7900002862 has a device fall back with no fault that the check can name, after 18 faults. It is not traced.

With those mends, six of 800 seeds from 7920000000 fail, and none is traced. Seeds 223, 298 and 724 failed before too.
Seeds 81 and 798 apply late beside polling clients and standbys, the second with no fault, and 95 finds no lower bound. Those three are new, and the first two also fail without these mends.

`kept::two_copies::a_former_copy_beside_an_old_disk…` passes by its timing alone: 23 of 40 other seeds of its script take the former copy's iterate, which is a known issue. One more byte in a message turned it red.
The runs differ in whether the former copy had caught up after its reload: of 60 seeds, the 21 in which it had passed, and the other 39 failed. The test now sorts 40 seeds by that, and the others are a known issue's test.

## 10,000 seeds, sorted
Of 10,000 from 7940000000 with `--mixed`, 54 failed. The first 4,250 ran before the two mends in the second table, and the last 3,500 with both.

| seeds, less 7940000000 | kind | the cause |
| --- | --- | --- |
| 9246 | wrong | A cap had lowered a load's setpoint to the 0 that it reverts to, and was lifted just before a release. The driver then saw no setpoint, and the release was confirmed before the write that switches it off. The load stood at 0 throughout. The release now waits for that write or the timer. |
| 8429 | the bench's | A cap of 4,000 W and its tolerance were exactly 7,875 steps. The driver rounded down and the simulated device up, which so took its own cap for a setpoint. Giving such a device the next rating hid that case, so it now rests at either count. |
| 6828 | wrong | With no fault, the loads collapse a voltage while no session commits. The inverter is far larger than its line, so beyond the nose its curve's reactive power lowers the voltage, and holds it there under the next commit. The plant has no undervoltage trip. A session's curve now ends at the nose, by the resistance of the bus's own line. That mended this and 7950000729. The whole path's resistance, which an unbalanced feeder needs too, would take another sum on the wire, and was not built. |
| 675, 2161, 2445 | wrong, open | Best effort commits, as unproved, setpoints that [cost more than the fallbacks](bugs/best-effort-hid-cost-behind-its-excesses.md). In 675 a full disk leaves a bus only its first vote. |
| 6867 | wrong, open | Marks are far too wide, beside regulators and curves on an unbalanced feeder. It is not traced. |
| 6899 | assumed away | A replaced host still runs, and its neighbour loses its disk. |
| the other 46 | a lost session or setpoint, or too much room | 20 are behind modems, and at least one of those has no fault. 12 have too wide a range. |

We had taken the wide ranges for something that no design could narrow. But most had polling clients, whose host had just started.

| mend | its own gain |
| --- | --- |
| A session waits for a client's first poll, for up to 14 s after a start or a pause | Of 17 failing seeds that we chose for their clients or ranges, 9 pass. 7900000736, with a pause, does not. A takeover of a dark site's clients costs that wait. |
| The second try, after 25 s, takes in devices that have returned | 7900001962 and 7940005299 pass, and 7940001003, 4691, 5155 and 5557 do not. |

The ranges that are left have several faults, and each is one that the bus could not know to be narrower: a session in doubt (7900001007), a witness that was away (7940002884), or a wrong clock (7940002991). The check names none of those, and we did not widen it.

Of 5,500 further seeds from 7941000000, on three later builds that also draw connections and sensors, 42 failed. 14 of those have modems, and 9 too wide a range.
Eleven were wrong answers, all with connections or sensors. Six of those pass on a later build. In 7941005185 a connection's new limits expose a voltage that its floors keep.
In 7941002861, 4152, 5003 and 5229, devices with curves and sensors pass a limit for 1 to 5 s, by up to 0.006 pu. We did not trace those.

Seeds 7920000081, 95 and 798, and 5330000010, which we had feared to be regressions, already passed before these mends. We did not trace why.

## Seeds of the known issues
`feederwide sweep --seeds 1 --from SEED` has shown each, and those from 6100000000 on need `--mixed`. A change of timing can hide one.

| seed | what the check finds |
| --- | --- |
| 8100001066, 2100001052, 7900000736, 7940002884; 8200001 with `--unbalanced --strained --caps --orders` | A silent device's range is too wide. |
| 7730200083 with `--connections --orders` alone | A commit with connections at their floors costs 10% too much **(wrong answer)**. |
| 7730100068 and 7730100277, with `--connections` | A mark is wider than any range can explain. |
| 6400002375, 7940006199, 7940002423 | A polling client is late or left out. |
| 7940005155, 7940001003, 7940003069; 9170049 with `--unbalanced --strained` | The calm last session fails. |
| 7900002862, 7920000724, 6100004126 | A device falls back under a cap, with no fault that explains it. |
| 8100308 with `--curves --caps --meters` | A bus drops its setpoints for no newer session, beside second copies of its host. |
| 6100006979, and 8200000553 with some timings | A committed session is reported as `failed` **(wrong answer)**. A host loses its disk and boots with a clock that is a minute behind, while the other host's buses are switched out. |
| 5243 with `--strained` | An unproved commit costs 30% over the fallbacks **(wrong answer)**. |
| 1300600126 with `--orders --untimed --caps --device-request-ms 20` | A silent `untimed` device is entered at another bus, and stays where it was. Its former neighbours stop waiting for it, which breaks promise 2. Hand it back before you move it. |
| 671034535 | A neighbour with an old disk takes an iterate of a replaced host that still runs, and knows of no successor. |
| 643000040 with `--unbalanced --strained --bare`; 6100005980 | A calm session fails, since its cost is not proved. |
| 471009157, 57002641 | Devices are released with no new commit: beside a second copy, or after a pause throughout a switch. |
| 2340000309 with `--mixed --bounds --orders --further-orders`, and probably 6100007511 | A setpoint that equals the device's parking ends with the order, while the host has no lease. |
| 71001079 with `--modems --upgrades --sites --layout real`; 8800000137, 9940000228 | Behind slow modems, the calm last session fails, probably for [a queue that is not seen](../docs/known-issues.md#slow-modems). |
| 6100002598, with some timings | A device's timer runs out in a changeover, while its host's only witness is dead. `hosts::witnesses` has a scripted test of that loss of the lease. |
| 471003797, 671008169, 671031022, 671004367, 1300101106, 3100002368 | A bus that has not voted reports `in_doubt`, after a clock has stood still or been ahead. |
| 671001919, 6100005845, and 57104357 with `--failover` | The same, around a switch. |
| 2332000118 with `--bounds --curves --caps --orders` | The same, beside a second copy whose clock stands still. |
| 74000000 with `--upgrades --layout real` | The same, at a second copy of a paused host, while the other host loses its disk. It is not traced. |
| 57005222, 6100005058, and 473001161 with `--sites --failover --layout real` | No bus logs a session. Only two hosts are up, and one's clock is behind. Or the only host that got the forecast loses its disk while it is still joining. |
