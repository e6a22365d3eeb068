# Votes and the commit

Each vote merges the latest votes from further out, and a bus votes at once only on news from its longest path. Waiting for a tick would cost 19 s. The centre commits only while the measured delay of the wave
outward, with four standard deviations and a second to spare, still fits the deadline, and it always keeps 10 s in hand.

## No rounds

No bus may apply before every bus has durably voted, for setpoints that were certified *together*. The first design
had numbered candidates: every bus freezes candidate 1, then 2, and a bus passes on candidate *k* once all its outer
neighbours have. On paper that has three faults:

- Candidate *k* reaches the centre as late as its slowest path, and holds setpoints as old as its earliest freeze. A
  lateral next to the centre would contribute setpoints frozen 14 s before they were needed.
- Every bus must send every candidate, even in a subtree where nothing moves.
- A link must carry several candidates at once, since an older one may be the one that completes. That does not fit a
  transport in which the newest state supersedes all.

It was not built. The certificate holds for any mix of freezing times, so there is no need for a common number.

### The choice

Each bus numbers its own votes, and a vote merges the *latest* vote of each outer neighbour. The commit names the
centre's vote, and each bus translates that into its neighbours' numbers on the way out. A restart in the first 20 s
then costs nearly nothing, because the restarted bus's older vote keeps standing ([recovery](recovery.md)).

The price is that the chain of numbers lives on the disks. A bus that loses its disk cuts that chain; see
[recovery](recovery.md) for what that did and how it was softened.

### When to vote

The reference case at noon on `field`, 11 warm sessions, one seed, near commit `e7a3568`. The variants differ from
the shipped code by one condition in `hear_ballot`, or by `Pace::longest`.

| a bus votes at once on news from | other changes wait up to | median to apply | slowest | kB a link and session |
| --- | --- | --- | --- | --- |
| nobody | 0.5 s | 49.4 s | 56.9 s | 209 |
| every outer neighbour | 0.5 s | 30.0 s | 39.7 s | 289 |
| the tallest | 0.2 s | 30.4 s | 35.1 s | 302 |
| **the tallest** | **0.5 s** | **30.5 s** | **35.2 s** | **233** |
| the tallest | 1 s | 31.0 s | 36.3 s | 209 |
| the tallest | 2 s | 30.7 s | 36.2 s | 201 |

Waiting for a tick costs 19 s. Beyond that the pace hardly matters: a tenfold change in the interval moves the median
by about half a second. Half a second stays, as the cheapest setting whose slowest session is no slower.

The interval starts at 20 ms and grows as an eighth of the session's age, so that `lan` and shallow trees do not wait
for it either.

### Side branches have time to spare

A warm session cost each bus about 50 votes, and they and their acknowledgements were over half of its bytes. Many were cast in the first seconds, on side branches, and
replaced each other at the junction while the longest path's first vote was still on its way. A branch's *spare time* is its slack times the delay of a hop.
`c80038b` has the options as `K_spare`, `K_long` and `K_add`. Each cell has the mean time of eight warm sessions on `field`, and the thousands of votes in all nine.

    feederwide generate JUMPS --buses 1500 --depth 150 --sessions 9 --with jumps --seed 5
    feederwide generate CLOUD --buses 1500 --depth 200 --sessions 9 --with cloud --seed 6
    feederwide generate COMB --buses 1500 --depth 120 --sessions 9 --shape comb --with nested --seed 7
    K_spare=0.7 K_long=0.1 feederwide sim CASE --out OUT --period-s 80

| a leaf waits | jumps | cloud | comb |
| --- | --- | --- | --- |
| as before | 18.1 s, 579 | 26.4 s, 761 | 8.7 s, 416 |
| an eighth of the spare time longer, always | 18.4 s, 318 | 26.9 s, 464 | 8.7 s, 229 |
| at least 0.7 of the spare time that is left | 18.0 s, 410 | 26.4 s, 612 | 8.6 s, 248 |
| **that, and in an old session a tenth of the spare time longer** | 18.1 s, 352 | 26.4 s, 494 | 8.7 s, 239 |

We took two thirds for the 0.7. A hop counts as 2 ms at least, for the disk, which on `lan` saved a quarter of the votes. And it counts as 60 ms at most, so that one slow link does not
make its branch wait for a tree that is fast. On a network that was not used for this choice, `generate CASE --buses 1500 --depth 200 --sessions 9 --start 11.5 --seed 91` with a period of 65 s:

| links | mean warm session, `fa06a35` and `23095ca` | kB a link and session, the same |
| --- | --- | --- |
| `field` | 19.79 s, 19.89 s | 513, 469 |
| `uniform` | 21.63 s, 21.67 s | 2,082, 1,905 |
| `bursty` | 22.98 s, 22.56 s | 121, 113 |
| `radio` | 29.10 s, 29.16 s | 70, 64 |

On the IEEE 8500 at noon, the first warm session took 34.7, 34.6, 38.0 and 37.6 s with four seeds of the links. With the longer waits it took 37.6, 34.5, 37.4 and 36.6 s, with 44% fewer votes.

### Details that were not obvious

- **Votes can breed.** A bus that votes on its own timer just before a vote passes through sends two, and the next bus
  forwards both. Buses that are not leaves therefore wait half as long again, and a budget (55 votes, then one each
  0.3 s) makes the 255 disk slots last to the deadline whatever happens.
- **Numbers start at random in each life.** With numbers from 1, a wiped bus's new first vote passes for its old one,
  and it applies setpoints that nobody certified. The model check finds this when it is planted.
- **A bus waits until the next bus inward has joined the session.** That costs one hop, overlapped with solving. In
  return nobody behind a dead bus votes first, so the bus next to it can veto and its whole subtree ends as `failed`.

## The commit

A commit that is applied after 60 s breaks a promise. One that is withheld needlessly loses a session, and at a diameter
of 600 agreement alone takes 38 s. The centre cannot ask anyone: it must know the session's age, and predict the
outward wave, from what came with the votes.

### Age

Each message says how old the session is, and the receiver adds the link layer's estimate of the transit. Two traps were
avoided by design:

- Gossiping the greatest age in both directions feeds each timing error back into itself. Ages flow inward only, and one
  from further in is taken just once, by a bus that has none.
- Keeping the greatest age ever heard from a neighbour adds up every link's *worst* error. The latest is kept instead.

Over 225 hops the centre's age was from 0.02 to 0.15 s too high, on all four profiles, and never too low.

### The margin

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

### No sync on the way out

A bus passes a commit on before saving it, and the centre syncs only once, for its vote. This is safe because recovery
never relies on a disk to *remember* a commit. The bus does save it before it releases, and that overlaps with the wave.

The centre acts only when a neighbour repeats its decision. That delays the centre by a round trip and the wave not at all.

### `failed` waits for the deadline

The centre gives up at 60 s less the lead, and at once if a newer session begins. Reporting `failed` right then looked
natural. But if the few buses that had heard lost their disks, a new centre could still commit the session in time.
After the deadline nobody can. So the report waits, and [so does the status](bugs/the-status-showed-a-failure-that-became-a-commit.md). As a result
the centre need not save an abort at all.
