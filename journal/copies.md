# What standbys cost

A holder sends its standbys one compressed stream, with only the votes that a commit can name. A heartbeat that says nothing new is 18 bytes. The store packs its records, and the
daemon sees to its socket every 100 ms. The lease itself is unchanged. A host of 120 buses then moved 8.8 GB a month, against a target of 5. [Quiet leases](quiet-leases.md) and [unread copies](unread-copies.md) came later.

## The problem
With standbys, copies and leases were 83% to 92% of what a host sent. Every vote and every iterate went twice to three standbys, and each of those synced it. Past 3,000 controllers on a core, hosts lost their leases.

The figures are from seven real daemons in the dev profile, with `field` links between them and advisory devices. Each is one run of one warm period, on a machine with two to four times as many busy threads as cores. So trust bytes and counts more than times.
Forecasts and monitoring are not in them. The two cases are `generate --buses 840 --depth 60 --unbalanced --start 11.5` and `generate --buses 7000 --start 11.5`.

## The roofline
5 GB a month is 570 kB a period, in and out. These are calculated, and not measured.

| | the least | why |
| --- | --- | --- |
| a heartbeat | 46 B | 28 of IP and UDP, a sender, two stamps and a tag |
| leases, with six peers | 331 kB a period at two heartbeats a second, and 166 kB at one | a lease of 5 s must outlast a sudden round trip of 4 s, so one a second is the limit for that term |
| copies | about 7 B for each bus and wave of votes, six times over | two numbers for each device. Three streams leave a host and three arrive |
| syncs | one for each wave, two for the commit, one for each forecast, and 30 to try an idle disk | |

## What a takeover needs
No promise rests on a copy, since a controller may start from any old or partial disk. So the question is only which copies save a session.

A commit names one vote of every bus, by following `used` outward from the centre's. It enters a shard through a vote that was sent to another host, or begins there. So every vote in the shard that it can ever name is either one of those, or one that such
a vote stands on. The holder sends just that set, before the vote leaves. A vote that had not left when the holder died is known to nobody, and its successor votes anew. The set has each vote's `used`, so a commit gets past the shard in every direction.
The commit record and the devices' records are copied as before. An iterate is copied only where every link is slow, since there a cold shard could take the rest of the session.

## Each change's own gain

| change | measured on | before | after |
| --- | --- | --- | --- |
| beats | bytes sent by an idle host | 1,602 a second | 668 |
| only the votes that leave, as differences, and once to each standby | copies and leases sent in a 20 s period, 120 buses | 4.3 MB | 0.5 MB |
| standbys keep copies in memory | syncs a day in `sim`, 120 buses | 467,000 | 136,000 |
| | records saved a day, likewise | 804 MB | 327 MB |
| no iterates, together with the fewer votes of [blocks](blocks.md). We did not run the two apart | copies sent in a session, 120 buses | about 480 kB | 46 kB |
| packed records | bytes to the disk in two warm sessions, 120 buses | 13.9 MB | 9.9 MB |
| a gap of 40 ms before a commit record's sync, and 500 ms before an iterate's | syncs in those sessions | 530 | 517 |

The last is within the noise with advisory devices. It is there for real ones, which answer one by one in a changeover, and that gain has not been measured. The short turns of the loop were not measured apart either.

## All together, with blocks

| | 120 unbalanced buses, before | after | 1,000 balanced, before | after | target |
| --- | --- | --- | --- | --- | --- |
| GB a month, in and out | 93 | 8.8 | 476 | 12.7 | 5 and 15, with forecasts |
| of that, leases | 8.4 | 3.5 | 8.5 | 3.7 | |
| copies | 70 | 0.8 | 431 | 2.9 | |
| links | 16 | 4.5 | 39 | 6.1 | |
| syncs a day | 250,000 | 16,000 | 2,040,000 | 19,000 | 50,000 |
| GB written a day | 5.7 | 0.5 | 40 | 1.9 | 1 |
| processor ms for a controller and period | 25.8 | 10.8 | 13.5 | 2.5 | 0.9 |
| kB for a controller | 190 | 140 | 165 | 74 | 25 |

Three hosts of 10,000 buses, each on one shared core, applied a cold session in 45.5 s and a warm one in 33.4 s, at 1.16 ms and 42 kB a controller. All three logged that they were short of processor time, and none lost a lease.
200 new seeds of `sweep --failover` passed in each layout.

## Options that lost
We reasoned these through, and built none.

| option | why not |
| --- | --- |
| one snapshot a session | a host that dies after its vote has left must still be replaced within the session, and its standby needs that vote's setpoints |
| slower heartbeats with the same lease | a jump to the longest specified delay would end leases. Above about 0.6 s, less than the required 300 ms of slack is left |
| a longer term while no session is open | this is the next step. With 1.5 s more and a heartbeat every 2 s, leases would take a quarter of the bytes, and of the idle processor time. But a member that restarts must then wait longer too, and the times for a silent peer, for a fresh echo and for pooling all assume 500 ms. The model check would need a term in each claim |
| a stream for each standby | it compresses three times, and standbys could not pool what they have |
| a plain log in place of SQLite | it would about halve the bytes, since each page goes to the write-ahead log and then to the file. The procedures and checks for damaged stores name those two files |

## What went wrong
- A takeover laid the copies over the host's own disk. A home that got its shard back then found its own votes of a session from the future, which the standby had erased but never had. A copied commit record now erases the host's own votes.
- The stream alone gave only nine times, far from the roofline. Iterates hardly compress, and were most of the rest.
- A harder compression level gains under 5% on a store's packs. Votes compress only to 70%, and are two thirds of its bytes.

## What it costs
- A standby that restarts has no votes or commit records until it hears the holder. If the holder dies first, it takes over as with an old disk. The devices' records are saved at once, so they survive that.
- When one standby restarts, all three get every record again.
- A fragment that is lost on all three paths just before the holder dies takes the later ones with it. Before, each record stood alone, and was sent six times.
- A flipped bit in the store loses up to 64 kB of records, and older ones take their place. It is logged, and not counted in `corrupt_records`.
- A forged beat from a known host is dropped without being counted, since a true one that was overtaken looks the same.
