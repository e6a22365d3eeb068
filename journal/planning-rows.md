# Planning rows

A deep unbalanced tree solves the operator's planning rows before its first forecast. On the stand-in for the largest tree, with every link slow, that takes a first session's decision from 20 to 31 s down to 20 to 22 s.
**The rows must be for the right time of day.** On `generate --unbalanced` they gain little.

*From outside the repository:* the stand-in, which is a feeder 300 deep and a bare trunk of 180, with a site dark and 5% of the devices offline.

## The problem
The farthest buses have about 15 s of solving, and the source is 300 hops away. A cold tree had only solved its empty network, so those buses had to vote before they knew the loads near the source.

## What a guess must get right
Each cell is one cold session on `bursty` links, 120 s after the boot, and gives the seconds to the decision. The guesses were made from the session's own loads, each off by up to 30%, at a price of 50. The seeds are 931001, 931002, 931011 and 931012.

| | no guess | the day's mean: 1.37 or 0.55 of the load, and 30% sun | the hour's mean |
| --- | --- | --- | --- |
| stand-in, noon | 25.0, 25.0 | 28.0, 29.9 | 20.2, 20.2 |
| stand-in, evening | 30.2, 30.4 | 27.9, 28.1 | 20.1, 20.2 |
| `generate --unbalanced`, 2,500 buses, noon | failed, failed | failed, 31.1 | 26.1, 29.0 |

We had hoped that one table would serve at any hour, so that nobody need think about it. It does not: the day's mean is worse than nothing at noon.

## What ships
`planning.csv` goes into the bundles, and becomes the base of the one scenario that a cold unbalanced tree has. So it uses a lane that is never voted on or saved, and that release 0.4.0 reads too.
`generate` writes the standard profile of the nearest whole hour, with the usual cloud everywhere and half-full batteries. It takes nothing from the draws of the sessions.

These are new seeds, 931005 to 931007 and 931013 to 931016, once each.

| decided after, s | without the rows | with them |
| --- | --- | --- |
| stand-in, 11:36 | 26.4, 23.8, 20.3 | 19.8, 20.6, 20.3 |
| stand-in, 18:15 | 30.4, failed, 30.5 | 21.9, 19.8, 20.2 |
| `generate --unbalanced`, 2,500 buses, 10:30 to 13:30 | 31.7, 24.8, 28.4, 28.9 | 30.1, 30.7, 25.4, 26.0 |
| kB a link in the session, mean of all ten | 222 | 195 |

The rows need time. With the forecast as soon as the tree had formed, the first two of the last row took 30.9 s and failed. Those were not run without the rows.

## What lost
- **Solving the rows with their limits.** The empty network is solved without limits, and so are the rows. With limits, the four `--unbalanced` cases took 33.4, 26.7, 24.1 and 30.5 s, and with the margin too 34.1, 24.8, 24.6 and 26.8. That is no gain, and rows without a solution would then run away. It was two switched conditions in `unbalanced/iterate.rs`.
- **Any rows at all.** With four times the load, noon took 28.9 s. The evening failed, and its links carried four times the bytes. A power flow still existed there, so it was not enough to ask for one. `provision` gives a tree no rows that take a voltage 0.1 pu beyond its limit.
- **Rows from the service.** It issues a session as soon as it has a table, and a first session that fails is a better start than any guess. Waiting 100 s to gain 8 would serve nobody. This was reasoned, and not built.
- **The outlook's 24 hours,** chosen by the host's clock. That would suit a fleet that starts at any hour, but needs 24 times the rows in each bundle, and a time zone. Not built.
- **Balanced trees** keep their scenarios of the sun, and get no rows.

## What stands in the way
**The first session of `generate --unbalanced` at 12,000 buses still fails.** With the rows, 120 s ahead and on `bursty` links, it failed on all of the new seeds 942002 to 942005: twice for a gap, once for want of a lower bound, and once as not converged.
The one warm session that followed was decided after 23.8 s. None is traced. The rows are solved without limits, and these trees' limits bind along the trunk, which is our guess at the cause.
They were [traced and mended later](first-sessions.md). The rows are now solved with soft limits, and only a low voltage makes `provision` refuse them.
