# Doing only the work that the proof needs

An unbalanced block repeats its sweep at once while its multipliers rise, holds small news back, and votes again only after a drift. A bus that keeps failing to vote
makes the whole tree finer. [The manual](../docs/develop/blocks.md#coarse-sessions) has the rules.

**Problem.** In the real layout a bus voted 8 to 19 times in a session, though only one vote counts. Each step marked the bus as changed, however little it had moved.
And buses refused to vote until their limits held, which waited for multipliers that rise by the solver's clock.

**Method.** `generate --region --trees 1`, in `sim --layout real --links bursty --failover --hosts hosts.txt --period-s 70`, one run each. *Offline* adds the case's `outages.toml`, in which 5% of the devices are silent.
Steps and votes are for a bus in a warm session. kB are a host's on its links, in and out, less the rate at rest.

## Each change alone
3,000 buses, four sessions, seeds 66001 to 66006. The thresholds come from an earlier prototype, and were not tuned on these. Seed 66005 is left out of the offline rows, for its cost in processor time.

| | steps | votes | kB | decided, s: mean, worst | offline: steps | votes | kB | mean, worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 11.6 | 6.2 | 84 | 1.3, 2.1 | 16.6 | 6.1 | 90 | 2.6, 5.7 |
| four rounds in a sweep | 10.2 | 3.7 | 61 | 1.0, 1.5 | 13.7 | 3.7 | 60 | 2.2, 3.3 |
| votes only after a drift | 11.5 | 1.8 | 53 | 1.4, 3.3 | 17.1 | 2.5 | 70 | 2.6, 6.0 |
| small news held back, early rest, no polish | 11.6 | 7.3 | 84 | 1.5, 3.6 | 14.8 | 6.2 | 82 | 2.3, 5.2 |
| **all three** | 6.2 | 1.6 | 43 | 1.0, 1.6 | 9.5 | 1.9 | 49 | 2.2, 3.9 |

Holding news back gains nothing alone: the multipliers keep the buses stepping. It is kept since, with the other two, it takes the steps from about 10 to 6.
