# Proving 0.3.0

The results page still had the tables of 0.2.0, the repository's audit had never run whole on the new code, and nobody had set a central solver beside ours.
Each of those, once it was run, found something.

## Results from one commit
All the runs of `scripts/results` take over 50 core-hours. There were three ways to get a page that is true of the release.

| option | why, or why not |
| --- | --- |
| Keep the old tables, with a sentence under each | That is what we had. It gave two figures for one thing, and the README quoted the older. |
| Share the runs among many machines | They need only time, and no question that one machine cannot answer. |
| Make every row from a share of its runs: `--one-in N` | Chosen. Every row is of one commit. A p99 of a few dozen sessions is only their worst, and the page says so. |

The first form took every Nth job of each row. Reading it showed three faults before it ran. The real networks come in pairs, so an even N took only evenings.
The family's shapes repeat every 25 members and its quirks every 27, so a stride skips whole kinds. And a sweep's label named seeds that it had not run.
So hours are now taken by a stride, seeds from the front, and all real networks and searches are kept.

Importing those networks failed at once. With its loads scaled down, one has a load of under a watt, and `add_devices` drew a device below the least rating that a case allows. Such a device is no longer added.

The page is of `cdb5cf66`, with `--one-in 12 --seed 57000000`. The mends of orders, of second copies and of ranges came after it, and it was not made again.
Its status was shortened by hand, and the model checks' table is still that of 0.2.0. The small sample flatters the family, which missed three targets in the full run of 0.2.0 and none here.
It also undid a hope: ckt7 had made 12 of 12 sessions on other seeds, and here proves the cost of only two of four. The deep unbalanced tree's cold session fails in the same way.

Its eight failing seeds fail on `79bf2b4b` too. The worst is 57208472 with `--curves --meters`, which breaks promise 2. Its script has a second copy with a damaged disk, a paused centre and a moved device in one session.

## A central solver on the same outages
`crates/testbench/bench/examples/central.rs` reads a case and its record. It is kind to the rival on purpose: its machine never fails, it has our steppers' positions for free, and it keeps no room for the devices that it skips.
It pays for its own solving, and 8 s for the links. Both sides are costed by one power flow, with every device that has no setpoint at its fallback.
So the difference includes the buffers next to a dark site, which `verify` leaves out of both sides.

## 24,000 new seeds
On `c89a7b91`, 28 failed. The few hundred seeds that each change had been given could not have shown that.

| sweep | seeds | from | failing |
| --- | --- | --- | --- |
| plain | 10,000 | 471000000 | 11 |
| `--failover` | 10,000 | 472000000 | 10 |
| `--sites --failover --layout real` | 3,000 | the first 300 of each thousand from 473000000 | 4 |
| the same, `--unbalanced` | 1,000 | the first 100 of each thousand from 474000000 | 3 |

| finding | seeds | cause |
| --- | --- | --- |
| The cost is 1.4 to 30% over the optimum | 472006224, 472006534, 472008803, 472009271, 473002076, 474002048, 474003005, 474003039 | See [ranges](ranges.md). |
| A stale iterate or setpoint, or a needless release | 471004497, 471005680, 471008247, 471009157 | A replaced host still runs, without standbys. |
| Doubt after the session was applied | 472000302, 472007676, 472008915, 473006183 | The script forces old bundles, and buses start anew 1 to 4 s into the first calm session. |
| Doubt without a vote | 471003797, 471004288, 471006868, 471009142 | Two have a moved device, and one has second copies. Not traced. |
| No bus took the forecast | 471003148, 471006784, 473001161 | A clock is far behind in a tree of two or three hosts, and the others are down or get a mistyped number. |
| A session waits for a moved device's former host | 472000156, 472000694, 472001764 | That wait outlasts the calm that the check allows. In the first it held a changeover up for 410 s. |
| A device fell back with no fault of its own | 471001471, 473002066 | In the first the only adjacent host died in a changeover. In the second the device seems to have fallen silent just after its release, which was then never recorded. |

But for the first row, these causes were read from the scripts and the events, and not followed in the code. [Several were wrong](failing-seeds.md).

## The audit's shedding trial
It had checked nothing, since no inverter shed. Its meter gave 0 V on two phases. Since a node takes such phases as unwired, the power was three times what the current allowed, and the reading was absurd.
With all three voltages, three trials had 2,870 writes that shed. A new check fails if there are none.

## Two mends that are not in force
| commit | its own gain | why it is reverted |
| --- | --- | --- |
| `674854af`: votes name the withdrawals of ranges | Seven of the eight seeds with too high a cost pass. 472006224 does not. | `slow_devices_get_their_setpoints` failed with it, and deep trees were not measured. It is back as `bb09ed4e`, with [the mends that it needed](ranges.md#credit-for-room-that-nothing-needed). |
| `59959fe8`: a node refuses a bundle that abandons an untimed device | Three new tests of real processes pass. An old or empty disk still defeats it. | It had had no test with standbys. It is [in force again](devices-without-timers.md#a-hand-back-that-is-lifted-too-early), with the two faults mended that those tests found. |

## Against the first version
Three alternating runs on an idle machine of 32 cores, with release builds. The case was generated by the first version.

    feederwide generate case --start 11.5 --sessions 3 --seed 5701091
    time feederwide run case --out real --links field --processes 32 --period-s 62

| | `e2e055f` | `af708b4c` |
| --- | --- | --- |
| cold session, s | 53.3, 53.8, 52.8 | **failed**, 40.2, 40.6 |
| warm sessions, s | 30.1 to 31.4 | 30.5 to 32.6 |
| processor time, s | 723, 666, 685 | 1,387, 1,361, 1,257 |
| memory of a node, MB | 21.5 | 49 to 52 |

So with every link slow, all the work since has bought a quicker cold session, for twice the processor time and memory.
The failed session said that its cost was not proved, and `verify` counted one broken promise in that run. The command kept only its last line, so we do not know which.
Failing sessions on 700 simulated and 1,500 real buses, as deep and with the same period, broke none.

Against `f51b563a`, which generated its own case from that seed, a build with the withdrawals of ranges took 1,292, 1,318 and 1,261 s of processor time, against 1,213, 1,180 and 1,203.
Its cold sessions took 40.6 to 40.8 s against 41.1 to 42.4, so the withdrawals cost a deep tree no time. The failure did not come again.

### Looking for that failure
**It has not been found, so we still cannot say whether the breach was true.** `verify` does not count a failure as one.
In a session without a commit or a declared fault, it counts only a bus that says nothing within 61 s, one that never reports the failure, and one that is in doubt without a vote. Those are all of promise 3, and concern no setpoint.
But the breach may also have been in one of the two warm sessions.

That cold session was simulated with `--machines 32 --witnesses --period-s 62` on 24 seeds of the links: 16 on `af708b4c`, and 8 on `cdb5cf66`.
All were decided after 25.7 to 26.7 s, where the centre has about 44. So it was no near miss. The other guesses were tried on real processes of `cdb5cf66`, with 1,000 buses as deep, unless a row says otherwise.

| guess | the cold session | `verify` |
| --- | --- | --- |
| Too few cores: the case itself, on four | fails, for want of votes | passes |
| Every process stops for 8 or 18 s | is applied | passes |
| For 24 or 26 s | fails, naming a bus as down | passes |
| For 50 s, across the deadline | the same | **one breach:** the buses "reported nothing by the deadline" |
| Every `fsync` hangs for 28, 36 or 44 s | fails, for want of votes | passes |
| The simulated devices stop for 12 or 25 s | is applied | passes |

That one breach is a false alarm, since `verify` was not told of the pause. But no row fails as `unproved`, so none explains the run.
