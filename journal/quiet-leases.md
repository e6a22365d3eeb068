# Quiet leases

Between sessions a host asks the six other members of its group in turn, 200 ms apart, and not all of them twice a second. The lease, its term and the time to a takeover are unchanged.
A host of 120 buses in a small region moves 3.7 GB a month, where it moved 5.9. Since then, hosts also [rest under a longer lease](scattered-outages.md#the-long-lease).

## The problem
Heartbeats were 3.5 GB a month for every host, of a budget of 5. [An earlier entry](copies.md) held that they could not be slower under the same term, since a lease of 5 s must outlast a sudden round trip of 4 s.

That is so only if all members are asked at once. A lease runs from the third newest stamp that has been granted. With one heartbeat every 200 ms, the third newest that has been sent is at most 0.6 s old, and 0.8 s after a loss.

## The options

| option | GB a month, calculated | |
| --- | --- | --- |
| all six twice a second | 2.9 | what there was |
| **in turn, 200 ms apart** | 1.2 | built |
| only three members | 1.0 | One lost datagram just as the delay jumps would end the lease, and the other three would begin a takeover. |
| 1.5 s more of term, and all six every 2 s | 0.7 | Every restart and every takeover at rest would take 1.5 s longer. The drivers work out when a lease was confirmed from its end, so the term would have to travel with each request. |
| both the longer term and the turns | 0.3 | Likewise. This is the way to 2 GB. |

Only the second was built. It changes when messages leave and no rule of the lease, so the model check needed no new case.

## What it gained
One run each, in the dev profile on a busy machine. The region is `generate --region --buses 2400 --trees 1 --sessions 3 --start 12.5 --seed 6`, with its 20 hosts and `outages.toml`, on `bursty` in the real layout. Forecasts and monitoring are not counted.

| | before | after |
| --- | --- | --- |
| the region: GB a month for the mean host, and the busiest | 5.93, 8.18 | 3.66, 6.01 |
| of that, leases and copies | 4.83 | 2.54 |
| devices served | 2,930 of 2,930 | the same |
| seven daemons at rest on `field`: bytes sent a second | 595 | 376 |

`field` gains less, since its round trips often leave a lease under 2.75 s, and the host then hurries. In the region, quiet heartbeats are now 65% of the bytes between members, and copies 21%.
A host in a set of more than seven also answers the members of its other groups.

200 new seeds each of `sweep`, `sweep --failover` and `sweep --sites --failover --layout real` passed.

## What it costs
- If every path jumps to 2 s each way, and two of four successive renewals are lost just then, a quiet host loses its lease. It took four of six before. Its devices are held over, as in any split.
- A quiet host that dies is shown as down after 4.4 s, and not 3. Its takeover does not wait for that.
- Whatever needs a fresh renewal waits longer for it between sessions: a write to a device, or the answer to a neighbour that has restarted. We did not measure that.

## Links between hosts
They are 1.1 GB of the region's 3.7, and grow with the length of a session. Sending their votes and iterates as differences was not built. [Rarer votes](unread-copies.md#rarer-waves) lost.

**The builds that were timed.** The results of 0.3.0 compared f51b563a with b6437314 on seven hosts, and with 08da1faf where every link is slow. The rise in the latter is not traced.
