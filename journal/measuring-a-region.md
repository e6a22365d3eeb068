# Measuring a region

The test bench could not measure a fleet as it stands in the field. This entry says what was added so that it can.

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
