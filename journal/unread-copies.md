# Standbys that do not read their copies

A standby keeps the frames of its holder's stream as they came, and reads them only if it takes over. With three smaller changes, that took a seventh to a quarter off a warm session's processor time.
Memory and processor time are still well over their goals of 25 kB and 0.9 ms for a controller.

## The problem
These are from `perf` and `heaptrack` on seven daemons with standbys and advisory devices, on `generate --buses 7000 --start 11.5`, with `field` between them. The heap is at its peak, after a hard session with 43 votes a bus.

| | share of a warm session's time | kB for a controller |
| --- | --- | --- |
| reading three holders' streams | 16% | 9.5 |
| decoding and encoding its own records, to copy them | 9% | |
| its own votes: in the agreement, as records, and in its stream | | 14.9, 8.7, 7.0 |
| the controller, and the agreement's view of its neighbours | | 6.8, 3.7 |
| the bundle's keys; forecasts; SQLite's cache; open sessions | | 2.1, 1.9, 1.6, 1.2 |

## The changes
1. **Frames stay unread.** Those of devices and orders are flagged, and still read at once. So that the log stays short, the holder begins anew once it has sent 48 times the bytes of its live records, or sooner in a large shard.
   The price is those beginnings, and the reading at a takeover, which we did not time on a large shard.
2. **An inner vote is copied as its bytes.** Its controller says which votes it stands on.
3. **The write-ahead log grows with the store,** by a page for four live records. Each page used to be written to the log and then to the file. Now most are replaced before they are folded.
4. **Less is kept:** no second copy of the keys, no spare room in two lists, and a smaller cache.

The first table has what each could gain at most. They were timed only together, in one run each on a machine with two or three runnable threads for each core. The third alone changes the bytes written.

| for a warm session | before | after | goal | roofline |
| --- | --- | --- | --- | --- |
| ms for a controller, in its first 20 s | 1.51, 1.65 | 1.18, 1.13, 1.11 | 0.9 for the period | 0.03 |
| and in each 10 s at rest, with [quiet leases](quiet-leases.md) | 0.04 | 0.02 | | |
| kB for a controller, after two easy sessions | 74 | 60 | 25 | 3 |
| MB written by a host of 1,000 buses | 4.5, 5.0 | 4.2, 2.5, 2.8 | 3.5, which is 1 GB a day | |

A build from before some changes of the solver took 1.73, 1.39 and 1.33 ms, so the noise is large. On 2,100 buses with the test bench's node and its allocator, a session went from 1.63 ms on that build to 1.41,
and from 1.8 to 1.2 MB written. Its memory did not fall: 98 kB, and then 100.

A hard session is three times the work, and sets the memory for good: it took the earlier build to 101 kB, and the final one to 86. In that run, on a quieter machine, four easy sessions took 0.88 to 1.05 ms and wrote 2.2 to 2.7 MB.
Two hard ones took 3.4 and 2.6 ms, and wrote 6.2 and 5.6 MB. The table is from a first version of the third change, which went by the size of the file.

## Rarer waves
Nearly every cost goes with the number of votes. "Try rarer waves of votes" (b496f0d5) has the last row. The sessions are the five of `generate --buses 3000 --depth 150 --start 11.5 --seed 3` on three hosts and `field`.
The data is for eight easy ones, 65 s apart, of 1,500 buses on twelve hosts with standbys and `bursty`.

| a wave after | seconds to decide | GB a month |
| --- | --- | --- |
| **a seventh of the age, from 4 slow hops to 0.5 s** | 1.6, 0.5, 0.4, 0.6, 7.7 | 8.3 |
| a quarter, from 6 hops to 1 s | 2.0, 0.3, 0.3, 0.8, 20.7 | 7.7 |
| a third, from 8 hops to 1.5 s | 2.0, 0.4, 0.4, 1.1, 26.7 | 6.8 |

Some balanced sessions are still [provable only for a moment](blocks.md#sweeps-converge-too-well), so it was undone.

## What is left
- A bus keeps every vote of a session, three times over, since a commit may name any. If the centre told which it can no longer name, a few would do.
- The profile is flat: `memmove` has 6%, the allocator 14%, and no other function 3%. Only one controller for a whole block would change that.
- `change` takes 11 core-seconds and 1.5 GB for 100,000 buses. A quarter goes to reading the case and a sixth to the bundles. It needs an index, so that it can read one tree's rows and bundles alone.

## A tenth of a million
`generate --buses 100000 --trees 10 --sessions 2 --start 11.5`, with `run --layout real --processes 14 --period-s 70`, before these changes and without standbys. All 20 sessions were applied, the last in 28.6 s, and `verify` passed.

| | core-seconds | memory | disk |
| --- | --- | --- | --- |
| `generate` | 2 | 0.2 GB | 23 MB |
| `provision --failover`, on 21 hosts | 6 | 0.7 GB | 297 MB |
| `run` | 288 | 4.2 GB in the nodes, and 1.1 GB itself | 620 MB at most |
| `verify` | 90 | 0.7 GB | |
| `report` | 98 | 0.7 GB | 6.7 MB |

Ten times that is about 45 s of 32 cores for each session, so a million would only just be in time.
