# The deadline: where it is met, and where not

Everything here is from `sim` at `515f060` unless another commit is named, with one configuration and one seed. No promise was broken and no commit was late.

## The reference case
These networks came from a generator that is not part of this project, and each record had [the second check](README.md).
The [README](../README.md) has the same rows on our own generator's networks, which are somewhat harder at noon.
`feederwide bench table --cases DIR` repeats these rows, given the cases.

| case | links | warm sessions in 60 s | median | p99 | median in floors | where limits bind | cold session | kB a link (busiest) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a whole day | `field` | 287 of 287 | 29.5 s | 36.1 s | 1.31 | 102, p99 36.4 s | 29.4 s | 185 (1,682) |
| a whole day, seed 2 | `bursty` | 287 of 287 | 36.0 s | 42.5 s | 1.60 | 106, p99 42.5 s | 35.9 s | 57 (2,620) |
| twin, from 12:00 | `field` | 23 of 23 | 39.1 s | 44.0 s | 1.30 | all | failed | 220 (5,425) |
| twin, from 17:30 | `field` | 23 of 23 | 38.9 s | 41.1 s | 1.30 | all | 45.4 s | 181 (1,666) |
| from 12:00 | `field` | 23 of 23 | 31.1 s | 36.2 s | 1.38 | all | 56.0 s | 232 (4,666) |
| from 12:00 | `uniform` | 23 of 23 | 33.0 s | 39.4 s | 1.47 | all | failed | 1,333 (20,398) |
| from 12:00 | `radio` | 22 of 23 | 44.3 s | failed | 1.97 | all | failed | 50 (387) |
| from 12:00, seed 5, 1% of controllers killed | `field` | 23 of 23 | 31.1 s | 36.4 s | 1.38 | all | 54.9 s | 229 (5,322) |

Of the median 29.5 s, 22.5 s are the floor and most of the rest is the links' cost above it. So in an ordinary session
there is nothing left for a better solver to win. A cold start at noon must first carry news down the whole depth, and only
just fits.

## Time to apply against depth
`feederwide bench depth` at `8684cb6`: median and worst seconds of 11 warm noon sessions, with 40 buses for each hop of depth.

| depth | `lan` | `field` | `uniform` | `bursty` | `radio` |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.1, 0.1 | 1.7, 3.3 | 1.8, 3.0 | 3.9, 4.8 | 4.4, 4.8 |
| 25 | 0.1, 0.1 | 4.0, 4.6 | 4.3, 4.9 | 6.3, 7.3 | 6.8, 7.9 |
| 50 | 0.1, 0.1 | 8.4, 10.8 | 8.8, 12.0 | 9.7, 12.2 | 12.1, 15.4 |
| 100 | 0.2, 0.2 | 12.8, 16.9 | 14.0, 18.2 | 17.2, 20.8 | 20.0, 24.7 |
| 150 | 0.2, 0.3 | 17.8, 23.3 | 19.2, 24.9 | 20.9, 28.7 | 26.2, 32.2 |
| 200 | 0.3, 0.3 | 23.1, 30.2 | 25.1, 32.7 | 28.3, 34.0 | 32.4, 44.7 |
| 250 | 0.3, 0.4 | 27.0, 34.2 | 29.8, 36.3 | 32.6, 36.1 | 38.7, 47.0 |
| 300 | 0.4, 0.5 | 32.5, 46.0 | 35.8, 50.3 | 37.6, 46.5 | 46.6, four failed |

## Other networks, on `field`
| sessions applied in 60 s | 89 real networks | the family, used in development | a fresh family (`--first 1000`) |
| --- | --- | --- | --- |
| warm and exact, diameter under 500 (target 99%) | 1,055 of 1,055 | 1,171 of 1,190 (98.4%) | 1,172 of 1,197 (97.9%) |
| warm and exact, diameter 500 to 600 (target 95%) | | 103 of 116 (89%) | 99 of 122 (81%) |
| cold and exact | 211 of 211 | 235 of 271 | 243 of 269 |
| inexact | 0 of 6 | 26 of 66 | 12 of 42 |
| infeasible | | 2 of 43, within the tolerances | 0 of 32 |

**Both targets are missed on the synthetic family.** It is built to be awkward, and nearly every miss is a deep tree in which
a shock makes a slack limit bind. [The solver](solver.md) and [deep networks](deep-networks.md) list what we tried. Two
ideas that might save the round trip are still untried: a piecewise response in the upward message, and the nearest slack
limit in the downward one.

At `8684cb6`, with [walls that retreat](wall-retreat.md), the fresh family applies 1,181 of 1,197 (98.7%) and 100 of 122 (82%). Of the 16
misses under a diameter of 500, eight are on three shallow members (1017, 1106 and 1131) whose cost is not proved. [They were traced later](substations.md).

**Beyond a diameter of 600.** The twin case at noon, four warm sessions each: at a diameter of 680 all applied (median 44.1 s),
and at 800 too (52.5 s, worst 54.9 s). At 900 all failed safely, because the votes could not reach the centre in time.
