# The journal

Each entry tells the story of one decision or one subject: the problem and how we knew, the options with their measurements, the choice, and
what went wrong. Its opening says where things stand. The rest describes the code as it was at the commits named, so for how things work
today start with [the architecture](../docs/develop/architecture.md), and for today's figures with [the results](../docs/results.md).
[The glossary](../docs/glossary.md) explains the terms, and [Standard words](words.md) translates the older ones.

The *reference case* is one synthetic tree of 12,000 buses and 9,000 devices, 300 hops deep and with a diameter of 450. The *twin* has two
feeders of that depth, so its diameter is 600. The *family* is [a series of awkward networks](test-networks.md). `field`, `uniform`, `bursty`, `radio` and
`lan` are [link profiles](../docs/study/simulation.md#link-profiles).

Some figures came from programs that are not in the repository, or no longer are. Each entry says which of its figures came from outside it.

| program | what it was | where it is |
| --- | --- | --- |
| the *second check* | recomputed each commit's AC power flow and the relaxation's optimum in Python, from the record's files alone | not part of this project. `feederwide verify` makes the same checks, and [gave the same verdicts](test-networks.md#is-the-verifier-strict-enough) |
| the *outside generator* | made networks of the reference shape | not part of this project. `feederwide generate` makes the same shapes |
| `feederwide-study` | ran the solver and the certificate in whole hops, without links | at `0da83e7` |
| `feederwide bench`, `best_effort.py`, `blame.py`, `public_feeders.py`, `closed_loop.py` | ran the benchmarks | at `071e2f39`, as the entries call them |
| variables such as `K_name=value` | chose among the options of an experiment | at the commit that the entry names |

## The whole job
- [Where the time goes](where-the-time-goes.md): the region at full size, beside the least time that its links allow.
- [Making that table](timing-table.md): one command for any record, and how real nodes measure themselves.

## Finding the setpoints
- [The baseline, and another solver](baseline.md): the textbook method and distopf, against which the solver is measured.
- [The solver](solver.md): why a bus tells its neighbour how its whole side would respond, and what keeps that stable.
- [Time in the solver](asynchrony.md): why no bus waits for a common step, how old a neighbour's values may be, and hurrying on fast links.
- [Deep networks](deep-networks.md): margins, corrected votes, equivalent networks and other attempts to save a round trip.
- [Scenarios](scenarios.md): solving likely forecasts between sessions, to be ready for sudden changes and cold starts.
- [Every link slow](slow-links.md): votes that wait for no answer, the credit for room, and room that is rehearsed and held.
- [First sessions of deep unbalanced trees](first-sessions.md): a guess with soft limits, corrected votes, and the hops that are still missing.
- [Planning rows](planning-rows.md): what a deep unbalanced tree solves before its first forecast.
- [Sessions that fail](missed-sessions.md): their causes, dropping an iterate that leads nowhere, and when a limit is blamed.
- [Letting the proof steer](strategy.md): guesses that left no solution, regions that ran out, and remedies for findings in place of a timetable.
- [A session without a solution](no-solution.md): finding the least excess at bounded prices, so that the right limit is blamed.
- [Unbalanced feeders](unbalanced.md): a second solver and proof, loads that depend on their voltages, and deep or cold feeders.
- [Unbalanced sessions of a region](unbalanced-sessions.md): stale totals, cold starts that outlasted the session, and news that can wait.

## Proving them right
- [The certificate](certificate.md): how votes of fixed size prove the limits and the cost, also behind real substations.
- [Three-phase inverters](three-phase-inverters.md): why they lost the lower bound, three mends, and what remains unprovable.
- [Limits and promises that give way](soft-limits.md): best effort, priced margins, and setpoints that are safe but unproved.
- [Votes that are cast before the news has come](stale-votes.md): a bound that bears stale prices, the empty network, and frozen subtrees.
- [A bound that serves at the first try](first-bound.md): why real feeders with margins and extreme prices had no lower bound, a floor under the price of losses, and three ways in place of seven.
- [When wasting power pays](paid-losses.md): why the iteration cycled on unbalanced feeders whose losses earn money, and attempts at a lower bound there.
- [Ranges](ranges.md): proving all that a device without a setpoint may do, and when a commit is marked instead.
- [Too wide](too-wide.md): ranges that no tangent can follow, steppers that cannot be read, and a window that is just out of reach.
- [A jump in the price](price-jumps.md): why reactive power swung under a hub until the iterate diverged, and a false "no solution".
- [Four traces in the largest tree](four-traces.md): an exporting line's room, buffers in a new fleet, and jumps in the price.
- [A dear guess, windows in a row, and what is left of the timetable](dear-guesses.md): the slow session beside an area's silent devices, and each timed rule alone.
- [The prices that a guess leaves behind](withdrawn-guesses.md): slower sessions and needless marks beside unseen inverters, and the mends that lost.
- [Marks](marks.md): letting the commit work them out, and the room of a rating whose flow can reverse.

## When the forecast is wrong
- [Correcting the model](correcting-the-model.md): how measurements reach a session, and why loosening a limit takes two kinds of sensors.
- [Weather](weather.md): volt-var curves, the width of the margin, and shedding overloads.
- [Beating tuned curves](beating-tuned-curves.md): steeper and slower curves, and shedding for voltage and for import.
- [Regulators and capacitors](regulators.md): why their own controls must be off, and how their buses command them.

## Agreeing on them
- [Votes and the commit](votes.md): why there are no rounds of voting, and how late the decision may be made.
- [Blocks](blocks.md): solving a host's connected buses in sweeps, with no links between them.
- [Quicker waves](quick-waves.md): early repeats, ways round congestion, and who must wait for a silent device.
- [Needless work](needless-work.md): rounds within a sweep, votes only after a drift, and refining a session when its proof fails.
- [Addresses as carriers give them](addresses.md): following a peer, relays for hosts behind NAT and their bytes, and slow links.
- [The transport](transport.md): sending copies of a datagram to shorten its delay, and what encryption costs.

## Forecasts and time
- [Forecasts](forecasts.md): the same prices everywhere, forecasts that do not come, what is kept of one, and mistyped numbers.
- [Delivering forecasts](publishing.md): reaching 12,000 hosts, also while strangers hold every connection.
- [The publisher's memory](publisher-memory.md): why a repeat is the same bytes, and a forecast names its table.
- [Limits on import and export](flow-limits.md): a price on a flow, proved like any limit.
- [Emergency orders](orders.md): a cap that needs no agreement.
- [Keeping orders](keeping-orders.md): books that only grow, deposits, and a courier that checks what it finds.
- [The service, and the history](service.md): two copies of the loop, packed forecasts, and what a complaint needs.
- [Delivering bundles, and draining a host](delivery.md): why through a login, and why as a failed disk.
- [Admission](admission.md): one set of rules for which forecast a bus takes.
- [Clocks and pauses](clocks.md): bearing a wall clock that is wrong, and a machine whose clocks stand still.

## Restarts and dead machines
- [Recovery](recovery.md): why a restarted bus believes its neighbours and not its disk, and how every forecast gets a true outcome.
- [What a restarted bus goes by](evidence.md): deleting the lull, rewired buses, and what no bus can tell.
- [Fencing](fencing.md): late writes to devices, and two copies of one node.
- [Failover](failover.md): how a standby takes over from a dead machine, and forwards round a cut.
- [What a dark site holds](what-a-dark-site-holds.md): the evidence that spares a standby whole ratings as ranges.
- [Dark sites](dark-sites.md): committing round a site that has fallen silent with its devices, against shortening the holdover.
- [What standbys cost](copies.md): which copies a takeover needs, short heartbeats, fewer writes, and a host past its capacity.
- [The uplink](uplink.md): one paced queue for each host behind a slow modem, two controllers for it, and what a host at rest could still save.
- [Scattered outages](scattered-outages.md): groups that grow with the fleet, the long lease at rest that pays for them, and what a host still costs.
- [Quiet leases](quiet-leases.md): asking the members in turn, against a longer term.
- [Standbys that do not read their copies](unread-copies.md): where a host's time and memory go, rarer votes, and a tenth of a million buses.
- [Failover groups](failover-groups.md): how many hosts grant a lease, and how hosts join and leave.
- [Cutting a tree among hosts](cut.md): few slow hops and few links, and the bill of each host.
- [Switching](switching.md): changing the network while the controllers run, and sections without supply.

## Devices
- [Devices](devices.md): releasing real inverters, register steps, devices out of reach, and batteries.
- [Measured delivery](measured-delivery.md): judging a device by what it does, without false alarms.
- [One record of a device](device-record.md), one authority to write, and an interface without timers.
- [The changeover](changeover.md): keeping devices steady between two sessions, and what a lost device or regulator must cost.
- [Changing a setpoint in place](in-place.md): which bus may release last, and what that costs its neighbours.
- [What one fault did to a device](one-fault.md): caps without revert values, ramps, halves, holdovers and regulators.
- [What the mends had cost](winning-back.md): evidence of a new fleet, four weaker sentences, a lone clock's stamp, and a curve after a lifting.
- [The register](register.md): one list from which every bundle's devices are written.
- [Operating envelopes](envelopes.md): a limit as a setpoint, proved together with the one that a client still keeps.
- [Devices that poll](polling-clients.md): the changeover and the takeover for IEEE 2030.5 clients, and the choice of libraries.
- [Devices without timers](devices-without-timers.md): the makes that people own, the probe, and a tenth of the writes.
- [SunSpec without sockets](sunspec-without-sockets.md), [what a device is found with](what-a-device-is-found-with.md), and [a least power factor](least-power-factor.md).

## The daemon and the tools
- [The layout](layout.md): the layers of crates, and the daemon as a program of its own.
- [The size of the core](size-of-the-core.md): where it grew, the search for dead code and repeats, and what was left.
- [One host](one-host.md): the same code in the daemon and the simulator, bad disks and reloads.
- [The daemon](daemon.md): its threads, its bottlenecks in real time, and where it keeps its state.
- [Letting formats differ](formats.md): tags on the disk, versions on the wire, and opening older files.
- [A whole utility in 4 GB](whole-utility.md): provisioning and changing 10,000 hosts, one bundle at a time.
- [Operating](operating.md): trying the runbook, the live view, the report and the demo.
- [Monitoring a large fleet](monitoring.md): what the live view costs a host and a browser.
- [Batteries that plan ahead](lookahead.md), [sharing curtailment fairly](fairness.md), and [hosting capacity and safe fallbacks](planning-studies.md).
- [The Python package](python.md): using the project from a notebook.
- [The importers](importers.md): reading pandapower, MATPOWER and OpenDSS, and days of sessions.
- [Files as people save them](inputs.md): near misses in a header, and imports that said nothing.

## Testing and measuring
- [What a host costs](host-cost.md): bytes by their kind, huge pages and a profiled build for the simulator, and a bus with 2,000 children.
- [The simulator](simulator.md): making it fast, parallel and exactly repeatable, and where the processor's time goes.
- [Accepting a region](accepting-a-region.md): why the largest tree was slow, the checks of sessions round a dark site, and the full size, which misses its target.
- [Measuring a region](measuring-a-region.md): the real layout, the synthetic region and its outages, and the served share.
- [Simulating what ships](simulating-what-ships.md): real bundles in the sweeps, and what they found.
- [Seeded faults and fuzzing](faults.md): what simulations with random faults first found, and whether their checks can fail.
- [The model check](model-check.md): exploring every state of the protocol on small trees.
- [Test networks and their optima](test-networks.md): generating networks that are hard but feasible, and getting the central optimum right.
- [The central solver](central-solver.md): one interior-point run on the tree, for unbalanced feeders.
- [The deadline](deadline.md): where it was met and where not, from commit to commit, and on 120,000 buses.
- [Many machines](many-machines.md): runs on up to 1,000 real machines, and a whole region with a zone that loses its power.
- [The region on real machines](region-on-machines.md): its 1,000 hosts in real time, with every link slow and in the real layout.
- [Proving 0.3.0](releasing-0.3.md): results from one commit, a central solver on the same outages, and what 24,000 new seeds found.
- [Open faults that two runs show to have no fix](two-runs.md): late writes, stopped and wrong clocks, second copies and switches.
- [What the checks excuse](excuses.md): why each excuse stays, which have no such reason, and six that a second reading narrowed.
- [Following failing seeds in the code](failing-seeds.md): the causes in the product and in the test bench, what a switched-out bus keeps, and what is still open.
- [Promises that 0.3.0 had weakened](weakened-promises.md): which are restored, and which are open bugs.
- [Measurements](measurements.md) and [the audits](audit.md): past runs, and what each found.
- [Standard words](words.md): the key to the terms that older passages use.

## Bugs
The folder `journal/bugs` has an entry for each bug: how it showed, its cause, the fix and what that cost, and the test that shows it.
