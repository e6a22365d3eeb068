# Operating envelopes

Most homes cannot be dispatched, but can keep a limit. [The manual](../docs/operate/envelopes.md) says what they get. This is why.

## The design
**A limit is a setpoint.** Each connection is posed as an ordinary solar plant or flexible load, whose real power stands for its contested limit. Its cost is that of a refused MWh, and its least is the floor. So the solver and its prices are as they were, and connections share a limit of the network with dispatched devices.

**The proof is that of a silent device.** The site may do anything in its forecast's range, cut by its limits. The [ranges](ranges.md) enclose all of that at once, which matters on three phases: there the worst corner has some homes at their most and others at their least. `verify` finds such corners by itself, from the adjoint of the power flow.

**The range holds the old limits too.** A client keeps those until it polls. So nobody waits for a client, and one that is slow only keeps its own room. Lowering comes before raising by itself: the room is free in the session after the client has been seen to take the lower limit.

A host that has lost its record takes a client to keep anything, until it starts a new control or 750 s have passed. At first only a tree that knew of a commit did so, and the sweep found that one which has lost every disk knows of none.

**The room stands still.** The solver keeps room for a *tube* about the expected point, whose length does not depend on the limit that it chooses. A vote proves the exact range, which is inside the tube. So a limit may rise and fall only so far in a session. A rise that is held back doubles each time.

**Narrowing.** If a limit of the network cannot have that room, its bus asks the connections near it for the next of seven steps: less rise, no rise, a free fall, and then down to the floors. That travels with the advice that neighbours already exchange.

## What was weighed, and not built
| design | why not |
| --- | --- |
| A price on the sum of the limits beyond each line | It is a second solver, and shares nothing with dispatched devices. |
| Room for a range that follows the setpoint | The room arrives a crossing late, with a gain near 1. A lower limit widens the range, which lowers the limit again. |
| Committing ahead, with a start time | The start must be a whole poll away. A tree's setpoints and limits of one session would then never be in force together, and a silent client still keeps its old ones. |
| Lowering first, and raising once all have confirmed | One slow client delays its street, and a session would need two polls. |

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

In both first sessions a marked line was really overloaded, by up to 1.3% for three minutes. The one that was looked at carries dispatched solar. Its voltage was probably lower than planned, while the homes nearby kept their floors.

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

The strict policy is no use there. With corrections it failed 58% of the sessions of one seed (101), and named a voltage that it could not keep in most. The buses' own [corrections](../docs/operate/measurements.md) were not tried.

## Left to do
- `sweep --connections` does not pass. From 740000 with orders, 5 of 100 seeds fail, and from 741000 with standbys in the real layout 3 of 30. None of them breaks a promise, but their last sessions fail. In the two that were traced, clients may keep any limits, so nothing is proved and they get no control that would end that. The host could offer the floors as a control meanwhile.
- A session that fails leaves the old limits, even where the floors would be safer. Best effort commits the floors.
- Narrowing does not know which way a limit is strained, and has no price. `verify` takes the step from the record.
- A site's volt-var response is only a range, or a fixed load. On the yardstick it can overload the cable even at the floors.
- The [fairness rules that remember](fairness.md) leave connections out. The importers make none, and `run` has no clients for them.
- Nothing checks that a client has enabled the two modes. No test moves or removes a connection with `change`.
