# The simulator

Regions of 64 buses run without a global clock, and a seed gives the same record on any number of threads. We set out to halve the processor time, and did not: the profile is flat, and the savings only paid for
the whole host and the encryption. The daemon on `lan` is still slower than it once was.

## Fast, parallel and repeatable

**Problem.** Every figure about the deadline comes from simulated days: 288 sessions of 12,000 controllers, on
links where each urgent message is a train of copies. The limit was 10 s a session on 32 cores, with one record
for one seed on any number of threads. The machine that we had was shared, and usually oversubscribed.

### Keeping threads in step

Nothing crosses a link in under 50 ms, so that much can be simulated anywhere without hearing from elsewhere.

- *Global windows:* all regions run 50 ms, then meet at a barrier. That is 6,000 barriers a session, and each
  waits for whichever thread the kernel has just set aside.
- *No global clock:* a region runs up to its slowest neighbour's time plus 50 ms (Chandy, Misra and Bryant), and
  any region that can move is a task for any idle thread. A stalled thread holds up its surroundings only by
  50 ms more for each region of distance. It is about 40 lines.

Two sessions of a generated 12,000-bus case on `field`, on 12 threads, twice each. Other work kept 18 to 40 threads
running on the 32 cores meanwhile, so the wall times are rough.

| scheme | buses a region | wall time, s | processor time, s |
| --- | --- | --- | --- |
| global windows | 64 | 14.8, 11.0 | 60.7, 49.2 |
| no global clock | 16 | 8.4, 7.5 | 51.0, 44.3 |
| **no global clock** | **64** | 7.0, 8.9 | 44.1, 41.3 |
| no global clock | 256 | 11.1, 10.9 | 49.8, 41.8 |
| no global clock | 1,024 | 17.2, 14.0 | 54.4, 47.0 |

The barrier was a small patch over the same regions, and was not kept. Regions are plain runs of 64 buses in
depth-first order. The trunks carry most of the traffic, and we had expected to need a weighted partition; many
small regions and work stealing made that pointless. One region on one thread took 49 s of processor time, so
going parallel costs nothing: small heaps pay for the tasks.

All those schemes wrote the same `events.csv`, byte for byte. Each bus takes its events in the order of
(time, causing bus, that bus's count of events), and owns its random numbers, so neither regions nor threads can
show. For the same reason every fault belongs to one bus, and is set off by the clock or by that bus's own events.

`lan` has no least delay, so regions could only creep. It runs as one region on one thread: 13 s a session at
12,000 buses.

### Not paying for copies

A train is decided when it is sent: one random number for each copy gives its loss and its delay. Copies leave in
order, so only a copy with a shorter delay than all before it can arrive first, and only for those is the delay's
exponential computed. One event is queued for the train. The link model is 2% of the profile.

### Where the time goes

The profile is flat: the event heap and host 14%, the allocator 16%, authentication 7%, and the rest the
controller. mimalloc saved 11% of the processor time (37.5 s to 33.2 s). We left it out, since the daemon shares
the binary and has a memory budget for each process. The record, the plant and the checks run on a thread of their
own, fed five virtual seconds at a time.

Memory is 50 to 70 kB a bus. Over half of it is votes, which exist in the controller, and in the record's writer until it
knows which one was committed. Only a bus that a fault will kill keeps them on its simulated disk as well.
[Ten times larger](deadline.md#ten-times-larger) has the profile at 120,000 buses.

### What it does not show

A controller is infinitely fast here, apart from 100 µs a hop. On `field` that is lost in the links' delay. On
`lan` it is most of the truth that is missing: use `run` for that.

## Processor time

**Problem.** A simulated session on 12,000 buses took about a core-minute, which makes every experiment slow. And on `lan` the daemon had become slower than at `e2e055f`.
We set out to halve the first and to undo the second, and **did neither**. The simulator first became 40% dearer, and now costs about what it did. Unless it says otherwise, a figure here is one run on a machine that was two or three times oversubscribed.

### Where the simulator's time goes

At `d06a5ea` the profile is flat: the event heap has 7%, BLAKE3 5%, and finding the scenarios' next wake 4%. A warm session is about 580 events a bus, 45% of them timers. An event
cost 2.6 µs on 300 buses and 4.9 µs on 4,000, so about half is cache misses. On 4,000 buses and one thread:

| | processor time |
| --- | --- |
| `d06a5ea` | 30.4 s |
| with mimalloc (kept), without huge pages so that 12,000 nodes stay small | 26.9 s |
| with full link-time optimisation too, for a build of four minutes | 26.6 s |

Huge pages gained nothing, and nor did thin link-time optimisation when we tried it later. Then the simulator took on the whole [host](../docs/develop/architecture.md), and the links
[encryption](transport.md#encryption), and each event became dearer again.

### Tiles, which lost

A region of 64 buses ran for 50 to 100 ms at a time, which is about one event for each bus. But a bus may be 50 ms ahead of its neighbour, 100 ms ahead of the next, and so on. So a *tile* of adjacent
buses can go much further in its middle than at its edges. All of these write the same `events.csv`:

    feederwide generate CASE --buses 2000 --depth 200 --sessions 2 --seed 5
    feederwide sim CASE --out OUT --threads 1

| | processor time |
| --- | --- |
| regions of 64 buses (`ffdede4`) | 19.5 s |
| tiles of 128 or 256 buses, made of regions of 8 (`6824f33`) | 19.3 s, 16.3 s |
| tiles of 128, **256** or 512 single machines | 14.9 s, 14.0 s, 15.2 s |

Small regions gained little, because news is taken to cross a region in one hop: a bus moved 131 ms for each time that it was fetched, against 525 ms with single machines. Stepping
those 50 ms at a time would cost more than their events. So a tile now works out each machine's horizon first, and then runs all its events from one heap.

**On many threads they lost.** Each candidate ran three times, alternately with `d06a5ea`, on 32 idle EPYC cores.
The case is `generate --start 11.5 --seed 11`. The candidates also have the whole host, the encryption and mimalloc, so this compares the tiles with the regions only roughly. These are medians:

| | sessions, threads | wall time, `d06a5ea` and tiles | processor time, the same |
| --- | --- | --- | --- |
| each thread locks what machines it can (`449b803`) | 4, 32 | 14.3 s, 18.7 s | 294 s, 352 s |
| one queue hands out whole tiles, the one furthest behind first (`36f27c2`) | 3, 32 | 13.7 s, 42.5 s | 265 s, 291 s |
| the same | 3, 4 | 48.8 s, 51.8 s | 187 s, 204 s |

With the first, a star had not finished after a minute. The second kept only 7 of the 32 cores busy. We went back to the regions, although tiles may well be better on a few threads.

Note that `d06a5ea` takes 40% more processor time on 32 threads than on 4, so many runs side by side are cheaper than one wide one.

### Leaps, which keep the regions

Much of the tiles' gain can be had without their scheduler. Only a region's border has to keep pace with its neighbours. Its inside lags as far as it may, and then leaps as far
ahead (`engine/region.rs`). The records are the same as without. These ran side by side on a busy machine, three times without and with five rings:

    feederwide generate CASE --buses 4000 --depth 300 --sessions 1 --start 11.5 --seed 11
    feederwide sim CASE --out OUT --threads 1 --period-s 60

| `RINGS` | 1, which is no leaps | 3 | **5** | 9 | 9, and 128 buses a region | 4, and 32 buses |
| --- | --- | --- | --- | --- | --- | --- |
| processor time | 26.1, 27.6, 28.5 s | 25.1 s | 22.8, 23.5, 23.6 s | 23.3 s | 23.7 s | 24.4 s |

One bus in seven is on a border, because regions are runs of the depth-first order. With the buses renumbered so that small subtrees come first, leaps saved 22% and not 15%. We did not build that order into the simulator.

### What each kind of event costs

The profile by function stayed flat, so `3484a1e` times every event, and sorts them by what they led to. This is one bus in one warm session, at noon on `field`, with 3.5 ms in all:

    feederwide generate CASE --buses 3000 --depth 300 --sessions 3 --start 11.5 --seed 11
    feederwide sim CASE --out OUT --threads 1 2> LOG; python3 scripts/events.py LOG 3000

| | events | ms | what we did |
| --- | --- | --- | --- |
| scenarios | 85 | 1.0 | [solved more roughly](scenarios.md#how-exact-a-scenario-has-to-be) |
| votes, with their syncs | 110 | 1.0 | [side branches vote less](votes.md#side-branches-have-time-to-spare) |
| acknowledgements and heartbeats, sent and received | 210 | 0.8 | nothing: their timing decides how soon a loss or a death is noticed |
| iterates | 100 | 0.7 | nothing |
| timers that had moved later | 115 | 0.05 | nothing |
| renewing the devices' setpoints | 21 | 0.06 | nothing |

The cold session costs 6.1 ms, and forming the tree 1.7 ms. So the suspects that are easy to mend, such as idle timers, the supervisor's vectors and the wall clock, are worth a
percent or so each. On 260 buses, which fit the cache, an event takes 2.9 µs and not 5 to 7; the misses are spread over some thirty places, and no line has more than 2.3% of the samples.
Huge pages again gained under 5%. The cipher had about a tenth, of which it spent a part on keys for decryption that SIV never uses; those are gone.
On the IEEE 8500 at noon the allocator now has about 12% of the samples, and copying 6%.

### The regression on `lan`

In the simulator, `e2e055f` and `d06a5ea` have the same solves, votes and datagrams on `lan`, to within 7%. So the protocol had not changed, and the time was in each event. We sampled
real processes 300 times a second:

    feederwide generate CASE --sessions 4 --start 11.5
    perf record -F 300 feederwide run CASE --out OUT --links lan --processes 32 --period-s 15

| samples | `e2e055f` | `d06a5ea` |
| --- | --- | --- |
| in all | 15,608 | 22,479 |
| in the first 2 s, and of those in the solver and the scenarios | 1,600; 245 | 2,748; 916 |
| in the third session | 2,655 | 3,751 |
| reading clocks | 211 | 312 |

- **Scenarios were solved while the tree formed,** because its diameter was not known yet, and were then thrown away. Now links that have proved fast end that at once.
- **The rest is spread over everything that a poll touches.** A node's memory had grown from 14.5 to 22.4 MB, and unchanged code such as BLAKE3 had a quarter more samples.
- **Our suspect, a reading of the wall clock at every poll, explains little:** 101 of the 6,871 further samples.

A poll no longer looks into every link for a rival or every scenario for its next step, and a host finds a bus without touching the others. We did not build a cheaper poll for
datagrams that bring no news. The functions that it would skip have under a tenth of the profile, and parts of a poll rely on being run again soon.

That does not bring it back. With these changes but the last, and with the whole host and the encryption, the third session took 4,241 samples.

It went on. In three alternating runs of each version on 32 processes, warm sessions took
0.81 to 1.20 s at `e2e055f` and 0.95 to 2.05 s at `423858a`, and a run took 1.67 times the processor time.

### The release against earlier versions

These are the ranges over three alternating runs, with the commands in [the results](measurements.md#real-processes-and-machines). Every session was applied, and `verify` found nothing.
In the second pair the machine's cores waited 10 to 101 s a run for their host, against under 1 s in the first. That alone took the same simulations from 316 to 483 s of processor time.

| | `d06a5ea` | `45f7f013` | `e2e055f` | `45f7f013` |
| --- | --- | --- | --- | --- |
| `field`: cold, s | 37.7 to 38.4 | 36.3 to 36.6 | 50.8 to 53.6 | as before |
| warm, s | 31.8 to 33.7 | 29.8 to 30.1 | 32.6 to 33.0 | as before |
| worst cost over the optimum | 0.23% | 0.49% | 0.07% | as before |
| the simulator's processor time, s | 272 to 291 | 313 to 319 | 165 to 256 | 456 to 514 |
| `lan`: cold, s | 1.2 to 4.9 | 2.1 to 3.1 | 1.3 to 1.4 | 3.0 to 3.2 |
| warm, s | 0.83 to 1.09 | 1.06 to 1.27 | 0.83 to 1.12 | 1.29 to 1.81 |
| the processes' processor time, s | 86 to 103 | 136 to 140 | 66 to 72 | 172 to 177 |
| a node's memory, MB | 20 | 25 | 13 | 25 |
| until the nodes are ready, s | 0.6 to 0.9 | 5.8 to 5.9 | 0.2 | 5.9 |

### Where it stands

Before the leaps and the savings in votes and scenarios, we made three alternating runs of each commit on 32 idle EPYC cores. Each cell has the least and the greatest.

    feederwide generate case --sessions 4 --start 11.5 --seed 11
    feederwide sim case --out simulated
    feederwide run case --out real --links lan --processes 32 --period-s 8

| | `d06a5ea` | `4d734e1` |
| --- | --- | --- |
| `sim`: processor time | 289 to 342 s | 415 to 472 s |
| `sim`: wall time | 13.5 to 17.8 s | 15.4 to 18.5 s |
| `sim`: median and slowest session, and kB a link | 37.2 s, 39.1 s, 423 | 32.3 s, 37.9 s, 509 |
| `run`: warm sessions | 0.95 to 1.18 s | 1.04 to 1.45 s |
| `run`: processor time | 108 to 120 s | 123 to 137 s |
| `run`: memory of a node, and time until all are ready | 20 MB, 0.9 s | 28 MB, 5.9 s |

So sessions on `field` were faster, but the simulator took 40% more processor time, and `lan` was slower again. With those savings, on a busy machine, side by side:

    feederwide generate case --sessions 3 --start 11.5 --seed 11
    feederwide sim case --out simulated --threads 4

| | `d06a5ea` | `8fecbef` |
| --- | --- | --- |
| processor time | 192 s | 176 s |
| events, votes | 26.7 million, 2.0 million | 26.7 million, 1.2 million |
| the three sessions, and kB a link | 37.2, 39.1, 39.1 s; 453 | 38.3, 33.8, 32.9 s; 465 |

On 32 idle cores the saving does not show. These are three alternating runs of the first table's commands:

| | `d06a5ea` | `59db03d` |
| --- | --- | --- |
| `sim`: user time | 306, 309, 340 s | 320, 350, 412 s |
| `sim`: wall time | 17.0, 18.6, 22.8 s | 13.8, 16.8, 30.7 s |
| `run` on `lan`: warm sessions | 1.00 to 1.24 s | 1.29 to 1.67 s |
| `run` on `lan`: cold sessions, and cores kept busy | 2.1 to 4.3 s; 4.2 to 4.6 | 2.8 to 3.4 s; 4.8 to 5.2 |

Half is out of reach of small savings. It needs fewer iterates, acknowledgements or heartbeats, which is a change of the protocol.

A cold session on `lan` with real processes has two speeds, at `d06a5ea` as now. With `--buses 3000 --depth 300 --start 11.5 --seed 11` on 8 processes of a busy machine, it took
0.6 to 1.1 s in half of the runs and 5 to 10 s in the others, while the centre waited for a proof. `sim` always took about 0.55 s. We did not find out why.
