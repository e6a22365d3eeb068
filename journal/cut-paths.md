# A cut between two live hosts

## The problem
On [60 real machines](many-machines.md), one pair that could not reach each other failed every session while that lasted. Standbys did not
help, because both hosts were alive and kept their leases. Among 12,000 links, one is nearly always down.

## The options
We built two. Both begin with the same signal: a link that has long had no reply sends an *inquiry*, and both ends then *suspect* the path.

- **Take over** (`8ee5078`, removed in `661e6e4`). A host that has not heard a neighbour for 10 s gives its shards to a standby, as it would with a
  full disk. It must wait that long, because a dead neighbour sounds just the same, and needs up to 9 s to be replaced.
- **Forward.** The holder also sends each datagram to its shard's standbys, which pass it on. This is one-hop source routing (Gummadi and others, 2004).

      feederwide generate deep --buses 1000 --depth 300 --sessions 13 --seed 2
      feederwide sim deep --out OUT --machines 80 --failover --faults examples/faults/paths-cut.toml
      feederwide generate small --buses 480 --depth 30 --sessions 41 --start 9
      feederwide sim small --out OUT --machines 40 --failover --faults examples/faults/paths-cut.toml

A path is cut in every session but the first, and three are down at a time. Two cuts in three are one-way. Bytes are those of links and standbys together, for each bus and session.

| | deep: applied in 60 s | median | takeovers | bytes | small: applied | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| no cuts (`c15b0d3`) | 13 of 13 | 30.2 s | 0 | 637 kB | | |
| cuts, no cure (`c15b0d3`) | 1 of 13 | | 0 | 489 kB | | |
| take over | 9 of 13 | 32.7 s | 518 | 824 kB | 41 of 41 | 24.1 s |
| **forward** | **13 of 13** | **30.5 s** | **0** | 650 kB | 41 of 41 | 7.8 s |

The takeover was a prototype of 15 lines, and its shards went back and forth. More work would have calmed it. But three things would remain: it waits 10 s
where forwarding waits 3; a new holder must wait out `write_delay_s`; and a false alarm restarts controllers. On `bursty` links without any cut, it raised two in 41
sessions. A false alarm of forwarding costs only bytes: there, 104 kB in place of 102.

## How forwarding stays small
- **The standbys are the forwarders.** They already have the neighbours' addresses and the links' keys, and must already reach those hosts. So there
  is no routing table, no new key, and nothing more for any host to see. Without standbys there is no forwarding.
- **One copy in, one copy out.** A link sends dozens of copies of urgent news, but each standby gets one. So forwarding cannot crowd out the leases on
  the same path, and a replay cannot be amplified into a train.
- **Both ends suspect the path, whichever direction is cut.** The end that can still hear has no reason of its own to complain, so the inquiry tells it.
- **Nobody proves that the path has healed.** A receiver cannot tell by which way a datagram came. The suspicion just lapses after 1,000 s, and
  if the path is still cut, a running session waits 3 s again. We chose 1,000 and not 900 so that this does not always fall on the start of a session.
- **An idle link inquires after 17 s,** where it used to wait 20. Otherwise each lapse would show it as down, and flood the tree with that news.

## Left alone
- A host that is cut from a neighbour *and* whose standbys all are, as when the network falls in two, still stops its tree.
- A standby that is cut from the holder asks for the lease ten times a second for as long as that lasts. The others refuse it, so that costs only bytes.
- The link stays up, so no alert fires. Only the status shows `suspect`.
