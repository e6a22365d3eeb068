# A simulator that is fast, parallel and exactly repeatable

**Problem.** Every figure about the deadline comes from simulated days: 288 sessions of 12,000 controllers, on
links where each urgent message is a train of copies. The limit was 10 s a session on 32 cores, with one record
for one seed on any number of threads. The machine that we had was shared, and usually oversubscribed.

## Keeping threads in step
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

## Not paying for copies
A train is decided when it is sent: one random number for each copy gives its loss and its delay. Copies leave in
order, so only a copy with a shorter delay than all before it can arrive first, and only for those is the delay's
exponential computed. One event is queued for the train. The link model is 2% of the profile.

## Where the time goes
The profile is flat: the event heap and host 14%, the allocator 16%, authentication 7%, and the rest the
controller. mimalloc saved 11% of the processor time (37.5 s to 33.2 s). We left it out, since the daemon shares
the binary and has a memory budget for each process. The record, the plant and the checks run on a thread of their
own, fed five virtual seconds at a time.

Memory is 50 to 70 kB a bus. Over half of it is votes, which exist in the controller, and in the record's writer until it
knows which one was committed. Only a bus that a fault will kill keeps them on its simulated disk as well.
[Ten times larger](ten-times-larger.md) has the profile at 120,000 buses.

## What it does not show
A controller is infinitely fast here, apart from 100 µs a hop. On `field` that is lost in the links' delay. On
`lan` it is most of the truth that is missing: use `run` for that.
