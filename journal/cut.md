# Cutting a tree among hosts

A deep tree is cut so that few links between hosts lie on any way from its centre. The centre itself still goes by all hops.

## The problem

In the real layout only links between hosts are slow. The cut was a depth-first order in runs, so a main line changed hosts after every few laterals: 71 slow hops for 12,000 buses on 1,000 hosts.
But each link between hosts costs data, and a host that takes 120 buses of a main line may have a link to a lateral at each.

## The options

Each cell has the slow hops from the centre, and then the mean and the most links of a host. The trees are `generate`'s, 300 deep, with its default seed.

| cut | 12,000 on 1,000 | 12,000 on 100 | 40,000 on 333 |
| --- | --- | --- | --- |
| runs | 71; 3.6, 9 | 19; 5.3, 10 | 37; 5.4, 12 |
| least depth, with 6 laterals to a stretch | 35; 3.2, 10 | 11; 4.3, 10 | 15; 4.2, 12 |
| with 12 | 33; 3.6, 13 | 7; 5.3, 15 | 10; 4.6, 15 |
| with 24 | 34; 3.5, 13 | 5; 6.6, 26 | 7; 5.9, 27 |
| **with 12, and an empty host takes the hardest subtree** | 19; 3.3, 13 | 7; 4.2, 13 | 8; 3.8, 13 |

We expected to pay for hops with links, and the mean fell instead, because a small lateral now always stays with its parent. Hosts are also more even: 92 to 132 buses in the last column, against 97 to 291.

**Sessions.** We ran `generate --buses 12000 --sessions 3 --start 11.5 --seed 7311`, a new seed, once with each cut in `sim --layout real`, on 1,000 hosts without standbys.

| cut | the cold session | the two warm ones | GB a month: mean, busiest |
| --- | --- | --- | --- |
| runs | failed, with its cost unproved | 11.2 and 11.7 s | 7.8, 30 |
| least depth | 11.3 s | 3.6 and 3.4 s | 8.5, 38 |

So the bill rose by a tenth, although fewer links cross.

**What went wrong.** At first each host took the nearest subtree. That used up the small ones, so a stretch of a main line often met a half-full host and was split.

**Where it is not used.** A host's buses now lie along a line, and not in a compact area. So the runs stay unless five hops are saved, or 500 buses leave the fullest host.

## The centre

The centre could go by slow hops too. On the old cut the study found that to save 6 of 71, and the new cut is built round the present centre. It would also let a host's settings move the centre during a session, at a takeover.
So it was not built. Only the pace counts slow hops, for one more number in each message that tells of a side. With every link slow, that number is the height, and nothing changes.

## The bill

`check --hosts` and `provision` predict a host's data from its links to other hosts, its peers and the buses whose records it copies. The rates were fitted to 420 to 840 buses on seven hosts, on `field`, without faults.
A test holds each host within a factor of two of the simulator. The rates of unbalanced copies, forecasts and monitoring, and the capacity of a core, are estimates.
Every link counts alike, so the busiest hosts of a large tree are underestimated: in the run above, one link carried 1,494 kB a session, and the rate is 55.
