# Operating envelopes

Most homes cannot be dispatched, but can keep a limit. [The manual](../docs/operate/envelopes.md) says what they get. This is why.

**They curtail more than a loop with no model, unless the records are right.** What they add is a proof, at polls of five minutes.

## The design
**A limit is a setpoint.** Each connection is posed as an ordinary solar plant or flexible load, whose real power stands for its contested limit. Its cost is that of a refused MWh, and its least is the floor. So the solver and its prices are as they were, and connections share a limit of the network with dispatched devices.

**The proof is that of a silent device.** The site may do anything in its forecast's range, cut by its limits. The [ranges](ranges.md) enclose all of that at once, which matters on three phases: there the worst corner has some homes at their most and others at their least. `verify` finds such corners by itself, from the adjoint of the power flow.

**The range holds the old limits too.** A client keeps those until it polls. So nobody waits for a client, and one that is slow only keeps its own room. Lowering comes before raising by itself: the room is free in the session after the client has been seen to take the lower limit.

A host that has lost its record takes a client to keep anything, until it starts a new control. So the host offers the floors as one. At first only a tree that knew of a commit did so, and the sweep found that one which has lost every disk knows of none.

**The room stands still.** The solver keeps room for a *tube* about the expected point, whose length does not depend on the limit that it chooses. A vote proves the exact range, which is inside the tube. So a limit may rise and fall only so far in a session. A rise that is held back doubles each time.

**Narrowing.** If a limit of the network cannot have that room, its bus asks the connections near it for the next of seven steps: less rise, no rise, a free fall, and then down to the floors. That travels with the advice that neighbours already exchange.

## What was weighed, and not built
| design | why not |
| --- | --- |
| A price on the sum of the limits beyond each line | It is a second solver, and shares nothing with dispatched devices. |
| Room for a range that follows the setpoint | The room arrives a crossing late, with a gain near 1. A lower limit widens the range, which lowers the limit again. |
| Committing ahead, with a start time | The start must be a whole poll away. A tree's setpoints and limits of one session would then never be in force together, and a silent client still keeps its old ones. |
| Lowering first, and raising once all have confirmed | One slow client delays its street, and a session would need two polls. |

## What the sweep found
Of 100 seeds from 750000 with orders, 5 failed to recover. Offering the floors as a control while no commit stands left 1. The later mends were measured only on the seeds that they name.

| what went wrong | the mend |
| --- | --- |
| A balanced vote proves only the excess that its solver declares, and a falling limit's tube leaves the old limit out. So old limits that were far too high failed every session as "not converged". | From 5 s on such a connection takes its floors, where the tube holds the old limits again. Holding them at every step would end at the floors whenever only the reserve is short. |
| A session that failed for a limit left the limits that broke it. | Those that it had begun to take down get their floors. The first form also raised a capped limit to them, once the order was lifted. |
| A bus restarted 37 s into a session, and gave a home all that it asked, 0.08 pu over a limit, under a mark (760191). A hurried vote waits for no room. | No limit rises in such a session, and those near a mark take their floors. Doing so only after a first step missed that very seed. |
| That mend then stopped the *next* session's rises, in one real run of eight. It had asked the solver, which keeps its last approach until it steps. | It asks the strategy. The saved vote's step, a 2, showed the cause. |
| A host of 0.4.0 passes on no narrowing (770068). | Its tree keeps the floors. |

With those, 3 of 500 seeds from 7730100000 fail `--mixed --connections`: 15 does not recover, and 68 and 277 overstate a mark. Of 100 from 7730200000 with orders alone, 43 is too wide for a proof and 83 is 10% too dear. None is traced. Half of those sweeps' sessions fail. Beside its faults, floors of 1.5 kW can break its weak lines.

**Committing floors that break a limit was not built for the strict policy.** The expected point would have to lie below the floors, and dispatched solar would fill that room, which does not exist. Best effort commits them, and declares the excess.

## The constants
On 2,000 buses at noon (seed 2, five sessions), where the sites wanted to export 1,945 kW in the last session:

| the most that a limit falls, of the rating | 1% | **2%** | 5% |
| --- | --- | --- | --- |
| exported, kW | 1,853 | 1,848 | 1,827 |

| the tube's steps, times | 1.0 | 1.4 | 1.8 | 2.5 |
| --- | --- | --- | --- | --- |
| marks in the first session | 46 | 11 | 3 | 1 |
| exported, kW | 1,858 | 1,848 | 1,839 | 1,808 |

The mark that stayed was the proof's slack on the short side of a lopsided tube. So each end now has a fifth of the range to spare.

## At scale
`generate --region --trees 1 --buses 12000 --connections 0.8`, on 100 machines in the real layout with bursty links, and clients that poll every 300 s. `verify` found no breach.

| seed, start | each session decided after, s | served | marks | export, of what the sites wanted |
| --- | --- | --- | --- | --- |
| 7301, 11:30 | 5.3, 5.5, 5.6 | 99.5% | 7, 1, 0 | 78, 91, 95% |
| 7302, 12:15 | 4.0, 5.6, 5.5 | 99.5% | 4, 1, 0 | 80, 91, 95% |
| 7321, 11:45 | 6.2, 3.3, 3.6 | 99.7% | 3, 0, 0 | 89, 94, 96% |

In the last run 99.3, 99.1 and 98.8% of the clients had a session's limits within 300 s of its forecast. The others had polled just before the commit. In the first two sessions all had them by 360 s, and the run ends before that in the third.
**With standbys and the region's outages** (7322, 12:30), sessions were decided after 14.4, 15.5 and 20.4 s, and the third was applied late somewhere. They served 99.95% of the reachable devices. That run was not verified, nor compared with one without connections.
With every link slow, one tree of 1,200 buses took 15, 36 and 37 s, with up to four steps of narrowing.

In all three first sessions a marked line was really overloaded, by up to 1.3% for three minutes. The one that was looked at carries dispatched solar. Its voltage was probably lower than planned, while the homes nearby kept their floors.

## The two boxes
Both are one mechanism, and differ only in the forecast's range. The yardstick ran the controllers against OpenDSS for a noon hour, half of it under measured clouds. Clients polled every 300 s, the policy was best effort, and the floor 1.5 kW. The inverters kept their statutory curves.

Each cell has the European test feeder (seeds 1 to 4), and then LV28 (seeds 1 and 2). Wrong records have wrong phases, impedances, tap, source, loads and sensors. Corrections are the measured voltages and currents, given through the forecast.

| records | box | home-time outside the band, % | time overloaded, % | curtailed, % |
| --- | --- | --- | --- | --- |
| right | forecast, ±0.5 kW | 0.0; 0.0 | 4.7; 0.0 | 34; 13 |
| right | any export, 1.5 kW of import | 0.0; 0.0 | 0.0; 0.0 | 67; 55 |
| wrong | forecast, ±0.5 kW | 2.1; not run | 31; not run | 43; not run |
| wrong, corrected | forecast, ±0.5 kW | 0.3; 0.1 | 9.8; 5.0 | 47; 21 |
| the same, with volt-watt from 248 V | forecast, ±0.5 kW | 0.0; 0.0 | 8.0; 0.0 | 50; 22 |
| wrong, corrected | any export, 1.5 kW of import | 0.0; 0.0 | 0.0; 0.0 | 67; 62 |
| no model: that volt-watt, and a limit that follows the monitor every 10 s | | 0.1; 0.0 | 6.6; 6.6 | 40; 18 |

So the box that holds whatever the homes do is safe, and curtails about as much as a fixed 1.5 kW. The forecast's box beats the control without a model only where the records are right. With wrong ones it is about as safe, and curtails more.

The strict policy is no use there. With corrections it failed 58% of the sessions of one seed (101), and named a voltage that it could not keep in most.

## With the buses' own corrections
The same yardstick with wrong records, on new seeds (201 to 204; LV28 201 and 202). Each client posts its site's power and voltage every 300 s, and a monitor reads the transformer. The forecast has the inverters' measured reactive power.

| box | home-time outside the band, % | time overloaded, % | curtailed, % |
| --- | --- | --- | --- |
| forecast, ±0.5 kW | 0.64; 0.52 | 12; 28 | 45; 24 |
| the same, with volt-watt from 248 V | 0.00; 0.00 | 9; 25 | 45; 26 |
| any export, 1.5 kW of import | 0.00; 0.00 | 0; 0 | 67; 51 |
| no model | 0.03; 0.02 | 3; 3 | 35; 23 |

**Neither box is as safe as that loop and curtails less.** The overloads reach 108% for five minutes. `generate` and `make_connections` give the forecast's box, since the other curtails as much as a fixed limit.

Each of these changes one thing, on the European feeder's seeds 101 to 104, where the loop curtails 35.8%:

| | outside, % | overloaded, % | curtailed, % |
| --- | --- | --- | --- |
| without the reactive power, and a reading counts only in its own minute, as other devices' do | 6.7 | 48 | 37.4 |
| it stands until the next is overdue, **as built** | 1.6 | 42 | 39.2 |
| that, with a post each minute | 2.1 | 48 | 35.6 |
| **with the reactive power** in the forecast | 0.9 | 25 | 39.7 |
| that, with sized margins | 1.2 | 7 | 41.8 |
| that, with phases found beforehand | 1.2 | 2 | 40.7 |
| **with the reactive power and that volt-watt** | 0.0 | 11 | 39.4 |
| that, with ±0.25 kW | 0.0 | 10 | 39.8 |
| that, with rises of at least a tenth of the rating | 0.0 | 15 | 42.7 |

- *Wrong guess:* that slow rises lose the sun. With corrections through the forecast, longer ones saved 1.9 points. With the buses' own they lost 3.3.
- Where the tap is high, even the floors break a voltage in some sessions. The loop's volt-watt acts below the floors, and within seconds. The source moves by 1.5% between two polls, which no limit can follow.
- A site's measured reactive power is not used. The forecast can give that only as a load, so it would count twice.

## Outside clients
py20305 takes limits through a takeover and an order, in the tests. So did the CSIP-AUS part of [open-dynamic-export](https://github.com/longzheng/open-dynamic-export), by hand, against three nodes on loopback. Its site's readings arrived with the right sign.

## Left to do
- Balanced floors that may collapse a voltage have no proof, and a distant connection can keep a voltage exposed. Both are known issues.
- Narrowing does not know which way a limit is strained, and has no price. `verify` takes the step from the record.
- A site's volt-var response is only a range, or a fixed load.
- `--weather` puts no clouds over a connection. `hosting` curtails one as if it needed no room for its range.
- No simulated client disobeys. Only the server's own tests have one that does.
