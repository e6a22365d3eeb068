# Measuring a region

The test bench could not measure a fleet as it stands in the field. This entry says what was added so that it can. [A later one](accepting-a-region.md) has the harder region, and the full size.

## The real layout
Every link was slow, also between two buses of one process. `--layout real` makes a datagram instant and lossless if it stays on its
machine. That is decided for each datagram and not for each link, since after a takeover a standby may run both ends of a link between
two shards.

Each machine's data is counted at the sender, and charged to both ends. Leases and copies share one sealed datagram, so the simulator
cannot tell them apart, and gives one figure for both. In this layout `verify` takes the least delay of a link to be 0, so its check that no
bus applies sooner than the votes could have come then tests only their order.

## The region
`generate --unbalanced` adds phases to a balanced tree at random, and widens its limits by a guess. At 18:00 with seed 510002 that leaves no solution.
So `--region` lays out feeders, spurs, transformers and streets, and then sizes the lines from two AC power flows with every device at its fallback, one at
the evening peak and one at a clear noon.

**The choice was where evening limits bind.** A charger's fallback is to draw what it prefers. If a street's own transformer needed its chargers shed, a dark site
there would leave the whole tree without a solution, and no design could serve it under the strict policy. So each area can carry its own fallbacks, and it is the
feeders that need help, from many sites. This is kinder than the worst real street. At noon nothing is spared: areas cannot carry their solar.

| feeders were sized for | result, by the central solver |
| --- | --- |
| 24% less than their peak | On 3,000 buses nothing bound at 18:42. The price alone discharges enough batteries. That was a wrong guess |
| their peak less 85% of what their devices could take off it | 1,500 buses, 16 seeds, five times of day: all 80 had a solution. A limit bound in 16 at 12:30, and in 10 at 18:42 |
| the same | 9,000 buses, 8 seeds, four times: all 32 had one. A limit bound in all 8 at 11:00, 18:42 and 19:30, and in 5 at 18:00 |

The last two rows are with 5% of the devices offline, and those of 120 buses in a row too. That every hour of every seed has a solution is not proved.
The full region has 26,776 solar inverters, 8,385 batteries, 15,522 chargers and heaters, and 62,233 loads, of which the largest is 2,870 times the median.

**Outages that began before the run.** Scripts counted from the first forecast, so 5% of the devices would have vanished in that very instant. A script's `lead_in_s` begins
such faults earlier, and what happens meanwhile goes on record at time 0.

## Faults of sites
A dead site is scheduled as the kill and the lost devices that existed already, so every check knew it. A cut-off site is new: its host reaches its own devices and nothing
else, and nobody else reaches them. On real processes each call to the plant now names its node. A power cut is unannounced, which is the harder case. The plant gives its
excursions a stage of their own, so that they excuse nothing in another tree or at another time.

Sweeps draw these only with `--sites`. Drawing them in every sweep would have changed the faults of seeds that tests and reports name.
The first 300 seeds, half with standbys, had one finding: without standbys, a device fell back while its host's only witness was cut off.

## The served share
`sim` counted buses that had applied, and `verify` waited for every device, so the two disagreed. Now one counter follows the record's rows, in `sim` as they are written and in
`verify` as they are read. A fault's entry in `allowances.json` names the device that it hid. An older record names only the bus, and then all its devices count as hidden.

## What a simulation costs
The guess was that the simulator's own machinery was much of its cost. It is about a tenth. This profile is of 1,000 buses of a region at noon, with standbys and 5% of the devices offline,
for two sessions, before hosts solved their buses in sweeps. It was taken on a loaded machine, in the optimised development build.

| share of the processor time | real layout (35 s) | every link slow (62 s) |
| --- | --- | --- |
| the controllers' polls | 54% | 54% |
| of which votes' summaries | 20% | 18% |
| of which iterating | 22% | 23% |
| hosts taking in datagrams | 12% | 13% |
| the simulator's look at each iterate | 4% | 5% |
| its links, disks and digests | 3% | 3% |

So the simulator was left as it is, and the gain has to come from fewer solves and votes. Its memory is another matter: trees now run in parts of 40,000 buses. Spread groups join all
trees through their hosts, so an exact division does not exist. Each part has groups of its own, which are less spread than the fleet's, and so err on the hard side.

## First measurements
These are at 7b6d1f54, on seeds that nothing was developed on, with `--failover --links bursty`. The largest is a tenth of the full region, and its largest tree has 4,000 buses.
Small fleets flatter, so they do not show that the full one is served.

| buses, trees, hosts | `--start`, `--seed` | faults | layout | tree-sessions | served | of those, under a mark | last device told: median, p99 | GB a month |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000, 10, 100 | 11.5, 7106 | `outages`, with 10 of sites | real | 120 | all 58,767 | 69% | 1.1 s, 32.1 s | 11.8 |
| 12,000, 10, 100 | 18.25, 7107 | `area-sites` | slow | 40 | all 18,470 | 26% | 11.3 s, 32.7 s | 29.4 |
| 6,000, 3, 50 | 12.5, 7105 | `outages` | real | 9 | all 6,920 | 46% | 4.5 s, 34.0 s | 11.6 |
| 3,000, 1, 25 | 12, 7103 | `area-sites` | real | 4 | all 4,523 | 100% | 5.8 s, 12.0 s | 16.0 |
| the same | | | slow | 4 | all 4,523 | 71% | 19.2 s, 35.5 s | 39.5 |
| 3,000, 1, 25 | 18.4, 7104 | `area-devices` | real | 4 | all 2,845 | 77% | 2.7 s, 15.4 s | 14.4 |

**The marks are the weak point.** A commit is marked if some limit is not proved for all that its left-out devices may do, and 62 of the first row's 120 were. With 4 of 25 sites dark, 1,615 of 3,000 buses
declared their upper voltage limits exposed, by up to 0.174 pu. The plant passed a limit by 0.004 pu in that session.

**The region hides one cost.** No reachable device was ever left out beside a dark site. Its devices are all at meters, and a meter's only neighbour is a pole or a transformer, which has none.

In the first row 11 of the 120 sessions were decided after more than 10 s. That hour took 884 core-seconds and 2.1 GB, or 6 ms for a bus and session, on a loaded machine.
With every link slow it was 25 ms. `verify` found no broken promise in the two runs of 3,000 buses in the real layout. The others had only the simulator's own checks, which found none.
The million buses have not been simulated, so the memory of that and the size of its report are not measured.

**The largest tree is much slower.** One tree of 40,000 buses on 334 hosts ran three sessions at f060a5a4, in the real layout, with `--start 12 --seed 7108` and `area-sites.toml`. It served 44,417 of 44,418 reachable devices, and one was late, at 61.8 s.
But all three commits were marked as assumed, and came only after 42.5, 45.9 and 46.3 s, the first with no site dark. Why they came so late was not traced.
A machine used 15.2 GB a month, and the busiest 67. The run took 2,640 core-seconds and 8.3 GB, which is 22 ms for a bus and session.
