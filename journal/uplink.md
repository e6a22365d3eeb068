# The uplink

A host sends freely until its own traffic has made its modem queue. It then keeps to the rate that the modem delivered, and its links and copies take turns.
Behind 64 kbit/s, where no session committed, a tree of 12,000 buses now applies each in 9 to 14 s and loses no lease. A host at rest takes a third less processor time. The lease was unchanged, and is [longer at rest](scattered-outages.md#the-long-lease) since.

All simulated figures are single runs of `generate --region --trees 1 --start 12`, with standbys, in the real layout. Seed 9101 was used in development, and 9301 and 9302 to compare designs.
The solver and the votes changed meanwhile, so compare only within a table.

## The problem
Every profile gave each link its own capacity, but a host has one modem, with a queue of seconds. We added `cellular` (256 kbit/s) and `narrowband` (64). A queue looked like jitter, which bought more copies.
A slow round trip made heartbeats four times as frequent, and copies for standbys were sent again after 3 s, all at once.

| 3,000 buses, seed 9101 | seconds to apply four sessions | controllers stopped | GB a month |
| --- | --- | --- | --- |
| `bursty` | 2.8, 2.7, 2.5, 2.8 | 0 | 3.2 |
| `cellular`, before | 31, 15, 15, 19 | 0 | 21 |
| `narrowband`, before | all fail | 1,203 | 244 |
| `cellular`, first version of the queue | 5.5, 3.1, 4.2, 2.8 | 0 | 3.1 |
| `narrowband`, likewise | 9.1, 11, 9.6, 12 | 0 | 3.6 |

## The design
**Links wait, and datagrams do not.** A queue of sealed datagrams would have to replace old values, and would lose the acknowledgements on them. It would also send repeats of what had been acknowledged meanwhile.
So a link asks for a turn, and writes its datagram when that comes. Turns go by deadline and not by strict rank, since votes are renewed all the time and could starve the iterates that they need.

**The evidence is the heartbeats.** Each already echoes the newest stamp, and wire 7 adds for how long that was held. That gives five to twelve one-way delays a second, on six paths, whether or not the links are busy.
A modem keeps its order, so one quick datagram on any path shows that it had no queue. That tells it from `bursty`'s congestion.

**No slow start.** It would cost time in each first session on a good network. The price is that a first burst fills the queue, at both ends at once, so the news would come after 4 s. Hence *caution*: a host with much unconfirmed and overdue echoes trickles for up to 2.5 s.

No library fitted. quinn's controllers need `std::time::Instant` and its own estimator of round trips, and they count acknowledged bytes, which no peer here can tell for a whole host.

## Two controllers
Both used the same evidence. The first sets the rate to what would explain the queue, waits until that has drained, and then rises by up to 8% a round, as BBR and Google's controller for WebRTC do.
The second is LEDBAT with the multiplicative decrease of LEDBAT++, as a rate, and was not tuned. It is the commit "Try LEDBAT as the uplink's controller".

| 3,000 buses, ten sessions: median, slowest s | `cellular` | `narrowband` |
| --- | --- | --- |
| **delivered rate** | 3.1, 4.4 | 6.4, 9.2 |
| LEDBAT | 3.8, 5.0 | 9.1, 15.9 |
| delivered rate, without the held time, as among hosts of wire 6 | | 9.0, 12.1 |
| delivered rate, without caution | | 5.4, 7.3 |
| none (five sessions) | 22, 48 | |

On `bursty` those took 2.0, 3.6. One host that always has more to send (`link/tests/link/uplink.rs`) uses 89% of 64 kbit/s with a median wait of 0.06 s in the modem, and 0.6 s at most. LEDBAT used 88%, with 0.27 and 1.6 s.

Caution costs a second at 64 kbit/s. We kept it, since without it that test lost heartbeats in the modem, and a modem can slow down at any moment. It now waits longer once a limit is known. The median was then 7.5 s with it and 6.6 without, on a later solver.

## What went wrong
- The rise first doubled in each round up to 100%. A queue shows several rounds late, so the modem overflowed again.
- Eight samples of a path's usual delay were too few. On `field` they were sometimes all lucky, and jitter then looked like a queue. There are now 32.
- A step of 0.5 s in a clock looked like a queue for as long as the host was busy, and drove it to the least rate. A limit is now lifted if two falls have not shortened the delay.
- **Still open:** a host that is congested from its start never learns its paths' usual delays, and so sees no queue until it has rested. Seed 71001079 of `sweep --modems --upgrades --sites --layout real` seems to be that, with forecasts every 20 s.

## On new seeds
| | seconds to apply | |
| --- | --- | --- |
| 12,000 buses, seed 9401, `bursty` | 4.3, 3.6, 4.3, 3.1 | |
| `cellular` | 5.4, 4.8, 5.0, 4.7 | 1.24 times the median |
| `narrowband` | 13.0, 8.7, 14.0, 11.6 | all served, no lease lost |
| 25 processes under `tc`, 3,000 buses, 256 kbit/s with a queue of 2 s | 4.6, 2.5, 3.4 | likewise |
| the same at 64 kbit/s, seed 9301 | 8.7, 5.5, 5.7 | likewise |

With seed 9601, one site dead and later a tenth cut off, all three profiles served every reachable device and stopped the same 858 controllers. Without faults and with `--upgrades`, `narrowband` took 6 to 9 s.

Without standbys, seed 9301 on `narrowband` took 28 s cold and then 4 to 8 s. Unpaced, two sessions took 62 s and three failed. The slow cold session is not traced.

With every link slow and no limit, 400 buses took the same time with and without it on `field`, and within 0.15 s on `bursty`, where caution is sometimes set off in vain.
150 seeds of `sweep --modems --failover --layout real` passed, and 99 of 100 with `--upgrades --sites` and no standbys.

## A host at rest
Five fleets of 14 daemons ran side by side, with 1,680 buses each, for two sessions and 40 s of rest.

| for a period | processor ms a bus, at rest | GB a month for leases and copies |
| --- | --- | --- |
| 0.4.0 | 4.26 | 1.42 |
| with the queue, whose held time is a byte in each beat | 4.11 | 1.45 |
| and bare beats wait for the next review | 3.77 | 1.45 |
| or two members are asked at once | 3.25 | 1.53 |
| **both** | 2.87 | 1.52 |

The profile is flat: each waking finds cold caches, and a third of the time is the kernel's. So only fewer wakings help. Asking two at once keeps the age of the stamp that counts after one loss.
Without a loss that stamp is older, which probably explains the bytes: the host hurries more often.

An idle disk is now tried about 8 times a period, not 27, once two sessions have shown the period. A disk that fails early in a period is found up to a minute later.

**Trains of two lost.** They saved a fifth of the links' bytes on `bursty` at no cost, but made warm sessions on `field` take 3.2 s and not 1.1. On `bursty` trains are long only until the jitter has been measured.
Links' heartbeats were not joined for each host. They are a tenth of the datagrams at rest.

**The lease stands in the way of a quarter of the time and of 1 GB.** To outlast a jump to a round trip of 4 s and one loss, a lease of 5 s needs five datagrams a second each way, which is 1.2 GB a month.
An earlier trial of a 10 s lease halved the processor time and saved 0.6 GB, but a takeover took 10.9 s and not 5.9. A lease that is long only at rest was not built, for three reasons:

- A member that restarts has forgotten its grant, and so would have to wait out the long term at every start. One that is rolled back to 0.4.0 would not wait that long, which is unsafe.
- The drivers work out when a lease was confirmed from its end, so the term would have to travel with each request.
- A host that dies just before a forecast would still be taken over late.

The way that we would try: a long term counts only when all six members have granted it, and a member that starts waits it out only until the shard's candidates have said that they rely on none.
