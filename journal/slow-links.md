# Every link slow

**An unbalanced tree that is short of time no longer waits for news of its ranges to come round.** Trees of 1,000 to 3,500 buses decide a warm session in about 7 s, where they needed 18 to 24 s.
**The largest tree commits its warm sessions, but only 9 of 12 cold ones, so 99% is not reached.** [The later runs](#at-full-size) have that.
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

## At full size

These are trees of 40,000 buses with their `outages.toml`, two sessions a seed, on 32 idle cores and alternately with an older build. `verify` was not run.

| seeds 951011, 951012, 951021, 951022, 951031 and 951032, at noon and in the evening | *before* | "List the slow session after an area's devices fall silent" |
| --- | --- | --- |
| cold sessions committed; decided after, s | 1 of 6; 32.3 | 5 of 6; 25.8 to 28.7 |
| warm ones | 5 of 6; 20.2 to 23.9 | 6 of 6; 17.6 to 26.2 |
| served by a commit, % | 99.9 to 100 | 100 |
| the last device told, s | 40.3 to 54.6 | 35.0 to 51.0 |
| a host's leases and copies, GB a month | 30 to 43 | 76 to 96 |
| processor time for two seeds, s | 4,826 to 4,945 | 5,969 to 6,729 |

The same build committed 90 of 98 proxy sessions, and all 48 of trees with 1,000 to 6,000 buses. Seven of those failures had a site go dark 4 to 18 s into the session, and one was a cold evening. Seeds 2 and 6 are among those runs, and the others were new.

Seeds 952011, 952012, 952021, 952022, 952031 and 952032 were all at noon, 110 s apart, and had one more site go dark 1 to 9 s into the second session. They ran "Forfeit only the credit that a withdrawal can bear on", **with the part that was taken back,** and a trace.
The centre proved all six second sessions, after 19.9 to 28.9 s. It proved four cold ones, after 22.3 to 34.4 s. Seed 952022 forfeited 0.65% and kept a gap of 1.07%, and in 952021 the votes never reached the centre.
A timeout ended all twelve runs before their summaries. So we do not know what was applied, or anything of the build that they were compared with.

## Which credit is forfeited

The one failure of the first table, seed 951031, had a gap of 1.09%, of which 0.71 was forfeited credit. Any withdrawal or restart cost the whole tree's, and a large tree nearly always has one:

- In a first session, a dark site's ranges shrink from whole ratings just after they are first told, as its bus learns that the session is the first.
- An inverter that was never seen is expected at its cap once it strains a limit.
- After a restart, the neighbours' votes are unsure until whole sums have crossed the site twice. Proxy seed 2 failed for that alone. Nothing had been withdrawn, and its credit was at the tip, far from the site.

| option | result |
| --- | --- |
| **only the votes with an older name lose their credit** | A chain of 400 with dear room near the source commits after 25 s, and fails without it. Seed 951031 still fails, as its votes with credit are the late ones. |
| **a new name is urgent news in every tree** | Not measured alone. |
| a subtree without a withdrawal loses only what its supply voltage can account for | A chain of 300 commits after 12.6 s, and fails without it. With all three, proxy seed 2 commits. **Taken back:** see below. |
| names that are echoed at each transformer | Not built. It is what the cold sessions need, since their credit and their withdrawals are probably in the same dark streets. |

The third bounded the loss by 2.56 times the move of the supply voltage. Its property test removed the ranges outside a subtree, and found a swing that fell by 151 times that bound.
We guess that this is the change from boxes to exact steps, and no true effect, but did not trace it. The 1% would rest on that bound, so it went. "Test how much a subtree's limits can owe to ranges outside it" has the design and its test.

## The next way to a bound

A deep tree went on to its next way only after finding no bound, so a lasting gap failed every session. It now does so after a gap too, tells of it between sessions, and does not go back after six.
That is tested only as a unit. A gap that would have passed costs little: on three cold proxy sessions, either other way was decided after 18.6, 22.4 and 33.1 s, against 18.6, 22.4 and 31.9 with the first way in a slightly older build.

## A margin at middling depth

Trees that are not deep kept no margin, and a binding rating held them up. An unbalanced one now takes `ONE_WAY` from a crossing of 3 s on, where it never has ample time.
On three trees of 3,000 buses (seeds 305, 311 and 512, nine sessions), the slowest decision fell from 24.3 to 19.4 s, and the median from 14.1 to 10.3. One session was 2.4 s slower.
Marks fell from 11 to 2, and the seconds outside the limits from 148 to 109. The proved gaps rose from at most 0.10% to 0.69%. No test holds this gain.

## What stands in the way

1. **Cold sessions of the largest tree.** One failure is 2.8% of a region's hour. The margin takes 0.4% of the gap, and the forfeited credit up to 0.7%.
2. **A site that goes dark on the trunk.** A successor starts after 5.5 to 6 s. Its recovery replies must cross the site, and then its votes. For a site of 80 hops that dies at 4 s, that is 140 hops until the takeover, 125 to catch up, and 80 and more to the centre, of 480.
   The proxy's sites span 20 to 95 hops, so it overstates this.
3. **Marks after a restart.** A site that dies between its vote and the commit leaves wide marks beyond it, and the widening makes those wider: 612 against 172 on seed 6.
4. **Room is given up before the prices have settled,** [after a guess is taken back](withdrawn-guesses.md#a-street-that-gives-up-its-room). That needlessly exposed a line by 10% in a cold session on real machines. Held room does not follow such a guess either.
5. **Balanced trees** do not work out their credit, so they still wait for withdrawals. So does a bus that declares its own marks.
6. **Not run:** the area outages, a large tree's whole hour, and other shapes than a region's.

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
