# Every link slow

**An unbalanced tree that is short of time no longer waits for news of its ranges to come round.** Trees of 1,000 to 3,500 buses decide a warm session in about 7 s, where they needed 18 to 24 s.
A stand-in for the largest tree committed 40 of 40 sessions on new seeds. **The largest tree itself is not measured with this code,** and one development seed still fails.
[The manual](../docs/develop/strategy.md#when-no-answer-can-come) says how it works.

Each figure is one run of `sim --links bursty --failover` with the case's hosts. Even seeds are at noon, and odd ones in the evening. *Before* is the commit "Give the region's latest share, and list what its runs left untraced".

*From outside the repository:* a trace of refused votes, and the *proxy*. That is `generate --region --trees 1 --buses 3000 --depth 300`, with the second feeder cut to its trunk: 1,900 buses on 15 hosts, 480 hops across.
5% of its devices are offline. A site is dark in sessions 1 and 2, and comes back within 25 s of the third forecast. Another goes dark as near to the fourth.

## The problem

The proxy committed 29 of 32 sessions on seeds 1 to 8. One failure was a cold evening, and two had a site go dark 5 to 6 s after the forecast. Their votes waited for a *withdrawal* that the successor's neighbours had counted.
Trees of middling depth failed nothing, but spent two thirds of each session waiting for the names of their ranges. One took 35 s.

| hops of about 70 ms | needed | there are |
| --- | --- | --- |
| the proxy: votes to the centre | 240 | about 480, since it gives up after 34 s |
| a withdrawal at depth 150: to the source, to the tip, and votes back | 690 | the same |
| a site that dies ahead of the votes: its lease, then catching up and voting along 55 to 77 hops | 240 and about 190 to 240 | the same |

## What each part gains

| part | without it | with it |
| --- | --- | --- |
| a vote carries its credit, and waits for no names with under 20 crossings left | warm sessions of 1,000, 1,500 and 2,500 buses (seeds 11 to 13): 17.6 to 23.8 s | 5.2 to 12.6 s. The last two were 175 s outside their limits before, and 98 s now |
| room is held: it grows by two tolerances at most | seed 8, session 4: a gap of 8%, and no commit | decided after 30 s, with 30 to 40 marks. 74 s outside the limits before, and 70 to 78 s now |
| two steps of widening unasked | two sessions cut from seed 21 fail, the second as its regions are left | both commit, after 33 and 30 s. That run also had the next row |
| a first session expects ranges | a far vote that knew of none was refuted at the centre for 3 to 5 s, in two cold sessions | not measured alone |
| the margin takes 0.4 of the cost tolerance, and not 0.6 | seed 6, session 3: a gap of 1.03% until 24 s | 0.68% after 20 s, at 0.45 and with other changes |
| stiff legs in every session | | the same gaps within 0.02% in four warm sessions. They are for starts from planning rows |
| rehearsing | | not measured alone. Holding needs it, or room would never grow. A link carries no more bytes |

A restarted bus also voted with a step from before it knew its tree's wire version, and so declared first. It now steps again.

## On new seeds

The new runs have [planning rows](planning-rows.md) and other changes of the same day too.

| proxy, seeds 101 to 106 | before | now |
| --- | --- | --- |
| committed | 23 of 24 | 24 of 24 |
| the slowest decision, s | 33.5 | 27.1 |
| seconds outside the limits | 248 | 206 |
| the worst excess of a current | 9.4% | 9.4% |
| marks | 154 | **1,189** |

Seeds 111 to 114 committed 16 of 16. Over all ten, the last device was told after 34.6 to 37.9 s in each run's median, and 50.3 s at worst. Trees of 1,200, 2,000 and 3,500 buses (seeds 107, 108, 110) committed 12 of 12.
`verify` found no breach in any. Forty sessions cannot show 99%.

**The largest tree.** Before, seeds 968101 to 968103 committed 8 of 12 sessions, at 4,100 to 4,600 core-seconds a seed. Three failures were for an unread stepper, and one was cold.
Six runs of the new code were stopped by a timeout that was too short, after about 4,650 core-seconds each. So it costs no less, and nothing else is known. Run one seed at a time.

## What lost, and wrong guesses

- **Widening in trees of middling depth.** It gave 14 to 19 marks in a session that has none without.
- **Votes that need not prove their room.** No session was sooner, and a cold one had three marks.
- **No credit at all, and a fixed cap on room.** Not built: one proxy session had a credit of 24% of its cost, and committed with it.
- **Aiming the steppers between sessions.** No stepper moved in the runs that were read, so it was dropped unmeasured. An hour's run may need it.
- **That a successor's first steps made the dear room of seed 2.** It now holds its room from its boot, and that session fails just as before.

## What stands in the way

1. **A withdrawal beside dear room.** Seed 2, session 4 forfeits a credit of 3%, without which its gap is 3.4%. Which limit has that credit is not traced. A successor's neighbours count a withdrawal if a box has shrunk by 2%, even by 0.0001 pu.
2. **Marks after a restart.** Nearly all the marks above are in fourth sessions. A site that dies between its vote and the commit leaves wide marks beyond it, and the widening makes those wider: 612 against 172 on seed 6. Held room adds 20 to 50 in such a session.
3. **The trip is no shorter.** A successor starts 5.5 to 6 s after its site goes dark, and its last bus has the forecast 7 to 9 s later. At 70 ms a hop, 4 to 5 s of that is the answers' way along the site. Shorter votes and quicker retries were not built.
4. **Balanced trees** do not work out their credit, so they still wait for withdrawals. So does a bus that declares its own marks.
5. **Unbalanced scenarios** for other prices and suns are not built. Nor were other shapes than a region's run.

## Hops of solving

These are from `feederwide-hops`, on ideal links. `h` is the hops before the farthest buses cast the votes that count.

| session | `h`, in crossings | why |
| --- | --- | --- |
| warm, with limits that only nearby devices move | about 0.1 | each low-voltage network settles by itself |
| the same, cold | 0.1 to 0.2 in the deepest trees | the multipliers rise from zero |
| cold, with a rating that binds on the trunk | 0.3 to 0.5 | the far loads must reach the rating, and its price most of the devices |
| warm, when distant devices move a voltage by over 0.012 pu | about 0.6 | a vote stands for its voltage, so the farthest bus must hear of that |
| warm, after a cloud on a feeder whose voltages all move together | 0.7 to over 1 | news from one tip must reach the other |
| the same, cold | over 1.6 | each round trip finds more limits that bind |
