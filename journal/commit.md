# The commit, and how late it may be made

## The problem
A commit that is applied after 60 s breaks a promise. One that is withheld needlessly loses a session, and at a diameter
of 600 agreement alone takes 38 s. The centre cannot ask anyone: it must know the session's age, and predict the
outward wave, from what came with the votes.

## Age
Each message says how old the session is, and the receiver adds the link layer's estimate of the transit. Two traps were
avoided by design:

- Gossiping the greatest age in both directions feeds each timing error back into itself. Ages flow inward only, and one
  from further in is taken just once, by a bus that has none.
- Keeping the greatest age ever heard from a neighbour adds up every link's *worst* error. The latest is kept instead.

Over 225 hops the centre's age was from 0.02 to 0.15 s too high, on all four profiles, and never too low.

## The margin
Each bus adds its link's measured mean and variance to those of the slowest path beyond. The *lead* is what the centre
allows. The *spare* is the lead, plus the error in the age, less the wave's true time: what would have been left had
the centre committed at the very last moment.

**The first guess, mean + 5 deviations + 1 s, was wrong at both ends** (chains from `generate`, 60 sessions):

| hops from the centre | links | lead | wave | least spare |
| --- | --- | --- | --- | --- |
| 5 | `bursty` | 1.4 to 4.5 s | up to 1.3 s | 0.31 s |
| 5 | `radio` | 1.6 to 5.3 s | up to 1.7 s | 0.05 s |
| 225 | `bursty` | 29.3 s | 16.3 s | 8.2 s |
| 225 | `radio` | 37.8 s | 18.9 s | 15.9 s |

Five links that have just booted have seen no stall, so their deviation is nearly zero, and one stall is 2 s. No multiple of
the deviation mends that. But a short tree has time to spare, so a floor of 10 s costs it next to nothing. With the floor in
place, long paths can do with four deviations. The same chains, 200 sessions each:

| hops | links | mean lead | wave: mean, worst | least spare |
| --- | --- | --- | --- | --- |
| 5 | `bursty` | 10.0 s | 0.5, 2.3 s | 7.7 s |
| 5 | `radio` | 10.0 s | 0.7, 2.6 s | 7.4 s |
| 30 | `bursty` | 10.0 s | 2.5, 4.7 s | 5.3 s |
| 30 | `radio` | 10.0 s | 2.9, 6.0 s | 4.0 s |
| 100 | `field` | 10.0 s | 6.2, 6.4 s | 3.7 s |
| 100 | `uniform` | 10.0 s | 6.6, 6.8 s | 3.2 s |
| 100 | `bursty` | 14.5 s | 7.5, 10.1 s | 4.1 s |
| 100 | `radio` | 18.5 s | 8.8, 11.6 s | 6.1 s |
| 225 | `field` | 17.2 s | 13.8, 14.0 s | 3.0 s |
| 225 | `uniform` | 19.2 s | 14.8, 15.1 s | 3.6 s |
| 225 | `bursty` | 27.1 s | 16.3, 20.8 s | 5.8 s |
| 225 | `radio` (178 commits) | 35.0 s | 19.4, 23.5 s | 9.5 s |

In all 3,178 commits, on every profile and length, the least spare was 2.95 s. On `--twin` (300 hops, `field`, five
deviations) the lead was 21.7 s for a wave of 18.2 s.

About half of that spare on `field` was a bias, and not margin. Links are timed mostly on votes, which are several times the size of a
commit and so get fewer copies a second. Timing them on commits alone would give one sample a session. With three phases the bias cost
too much: on `field`, values of 800 bytes took 97 ms and foretold 90 ms for a commit that took 61 ms.

So a link now takes off 85% of the delay that a value's length explains (`link/src/pacing.rs`), and a train may last 54 ms in place of 30.
Those values now take 87 ms and foretell 63 ms (`cargo test -p feederwide-link long_votes -- --nocapture`). We subtract, and do not scale
by the square root of the length, because a spell of congestion delays short and long values alike. The chain of 225 hops again, 40 sessions each:

| links | mean lead | wave: mean, worst | least spare |
| --- | --- | --- | --- |
| `field` | 15.4 s | 13.8, 14.1 s | 1.3 s |
| `uniform` | 17.6 s | 14.8, 15.1 s | 2.5 s |
| `bursty` | 24.9 s | 16.0, 18.9 s | 6.0 s |
| `radio` (39 commits) | 28.5 s | 19.3, 24.0 s | 4.3 s |

## No sync on the way out
A bus passes a commit on before saving it, and the centre syncs only once, for its vote. This is safe because recovery
never relies on a disk to *remember* a commit. The bus does save it before it releases, and that overlaps with the wave.

The centre acts only when a neighbour repeats its decision. That delays the centre by a round trip and the wave not at all.

## `failed` waits for the deadline
The centre gives up at 60 s less the lead, and at once if a newer session begins. Reporting `failed` right then looked
natural. But if the few buses that had heard lost their disks, a new centre could still commit the session in time.
After the deadline nobody can. So the status shows a failure as soon as it is known, and the report waits. As a result
the centre need not save an abort at all.
