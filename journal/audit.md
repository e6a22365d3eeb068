# What the audits found

These are the runs of both audits, and their findings, as they were written down at the time. [The latest](../audit/results.md) is in the manual.

[promises.md](../audit/promises.md) has the promises and the method. A seed fixes the network and the faults, but not the timing.

## The runs since 0.2.0
They shared an overloaded machine. Every kind of trial has run. Before seed 472600 that was with one to three seeds, and not the default numbers.

| commit | `audit/run --seed` | clean | the others |
| --- | --- | --- | --- |
| c8b01442 | 8100, ten kinds | stopped | the audit's devices published limits of zero |
| c8b01442 | 8100, eleven kinds | 9 of 14 | the audit misread dead bands in four, one of which also has finding 31. One had a late forecast, as below |
| c8b01442 | `8100 halting=1 aimed=1` | 7 of 9 | a dead band again, and a vote that the audit misdated |
| c8b01442 | `8100 large=1 large-unbalanced=1` | 3 of 3 | but the unbalanced one committed only 3 of 10 sessions. Its cold one did not converge, and two failed as `no_lease` while the audit held up all links for 1 to 4 s at a time |
| c8b01442 | `8100 soft=1 taps=1 unbalanced=1 fleets=2` | 5 of 8 | findings 30 and 31, and the late forecast again |
| 9c140194 | 8201, eight kinds | 15 of 18 | in three the audit took the source's narrow fallback curve for a session's. One of those also has finding 30 |
| e8ccf1ac | `8100 soft=1 taps=1` | 4 of 4 | |
| e8ccf1ac | `8201 soft=1 taps=1 halting=1` | 7 of 7 | |
| e8ccf1ac | `8100 aimed=1` | 6 of 6 | |
| before 7c1cb3e4 | `halting=1`, by a developer | 3 of 3 | but 4 of the 21 doctored records of a fleet passed their checks. [Its kind of record lacks what they need](bugs/any-fault-excused-any-lost-setpoint.md). An earlier try left no result |
| e8534ac7 | `472600 fleets halting switching` | 16 of 21 | [three checks were stale](bugs/three-checks-of-the-audit-failed-correct-runs.md). With those mended, `472600 switching` gave 4 of 4 |
| 41783043 | `472600 unbalanced taps switching fleets soft` | 35 of 36 | after an outage, a session with a solution [failed](bugs/a-restart-kept-an-iterate-that-had-run-away.md), which is **open**. That trial also failed `holders_report`, until that was mended. Nothing was shed, since the audit's meter was `absurd`, so that check's doctored record passed. All the others failed their checks |
| 41783043 | the three `Shedding` trials of that, with the meter mended | 3 of 3 | |

### Seed 472600 at e8534ac7
Run once, in four parts on 5 cores, by an auditor who wrote none of the code. Each kind had its default number of seeds, except that three of six `sprints` were cancelled, and `large` and `large-unbalanced` did not run.
**88 of 105 trials were clean.** No commit was found beyond its limits or its cost. One failure is [a known issue](../docs/known-issues.md), a healthy device that rested. The other 16 were [faults of](bugs/three-checks-of-the-audit-failed-correct-runs.md) [the audit](bugs/the-audit-misjudged-long-bodies-lost-leases-and-rests.md), which has been mended since.

| kinds | clean | the others |
| --- | --- | --- |
| `small`, `broker`, `halting` | 42 of 42 | |
| `drills`, `groups`, `slow` | 18 of 18 | but two committed nothing, on networks for which the audit found no right setpoints either |
| `sprints` | 3 of 3 | |
| `fleets` | 7 of 8 | a host showed `in_doubt` after a handback whose new holder died 2 s later. The guarantees now allow that, and the check did not |
| `switching` | 0 of 4 | in three, a standby released the devices of a shard without supply. No lease was logged for such a shard, so the check named the former holder. In one, the audit took the release of rewired buses for a commit |
| `aimed` | 5 of 6 | `Restored`, by such a standby too |
| `soft` | 11 of 12 | a host without its lease showed `in_doubt` in time, but the check read only its logbook |
| `taps` | 2 of 6 | three posted a body as too long that is within [the limit for buses with phases](../docs/operate/publishing.md), and was taken. In one, a device in reach was left out, since it rested after two late writes |
| `unbalanced` | 0 of 6 | the same body in four, one of which also seems to have the `in_doubt` of `fleets`, while another crashed as it made an absurd forecast. In two more the check crashed on a session that was never issued, probably that body's |

The first crash ended the part with `taps`, `unbalanced`, `aimed` and `sprints`. Its records were checked afterwards, and none was doctored. In the other parts every doctored record failed its check.

## The last full run
`audit/run --seed 7000` at 45f7f013, run once, in two parts, on a machine that it shared. **71 of 72 trials kept every promise.** The other has finding 26.
Once a woken machine put an old value in force for 1.4 s: [the one write](../docs/operate/guarantees.md#paused-machines) that the guarantees allow.
Otherwise no device took a setpoint that was not committed, older than its last, or of another session than its neighbours'.

| trials | number | sessions | committed | worst proved cost over the optimum | most of a tolerance used |
| --- | --- | --- | --- | --- | --- |
| without standbys, up to 3,000 buses | 17 | 324 | 243 | 0.86% | 95% |
| fleets | 15 | 162 | 143 | 0.75% | 95% |
| best effort, margins, curves, taps and meters | 13 | 225 | 150 | 0.91% | 93% |
| unbalanced | 6 | 103 | 73 | 0.25% | 90% |
| 150 pauses with stopped clocks | 10 | 150 | 116 | 0.69% | 92% |
| through a broker | 3 | 65 | 51 | 0.36% | 94% |
| 22 changes of the network | 5 | 45 | 39 | 0.12% | 94% |
| 12,000 buses | 2 | 26 | 22 | 0.24% | 78% |
| 12,000 buses, unbalanced | 1 | 10 | 7 | none | 89% |

Many sessions are meant to fail, as when a node stays down. Each of the 65 doctored records failed its check.
The trials of 12,000 buses have ten processes and `lan` links. The unbalanced one applied its cold session after 46 s, and three warm ones without faults after 7.5 to 21 s.
With seed 6104 the cold one failed.

## Findings
Findings 1 to 13, all mended, are in this file at 94b69aa. The named trials are in [`aimed.py`](../audit/aimed.py).

| | what was wrong | now |
| --- | --- | --- |
| 14 | After a replay of its former life's datagrams, a node reported `in_doubt` without having voted | [mended](fencing.md#the-reports); `Replayed` |
| 15 | So did buses whose shard held its lease on a full disk | [mended](one-host.md#a-shard-that-waits-for-its-disk); `FullDisks` |
| 16 | A node that was cut off logged two lines for each device | mended; `Muted` |
| 17 | A shard went home while its devices were taking a commit, and they were released for up to 43 s | mended in 90c6cb1; `Handbacks` |
| 18 | After two infeasible sessions, a feasible one without faults failed | [mended](missed-sessions.md#dropping-an-iterate-that-leads-nowhere) |
| 19 | When a broker restarted under two runs of `publish`, the older forecast stayed retained | mended in 9c9dd50 |
| 20 | A holder that was held up while it marked a device stopped renewing its setpoint | mended before 9f4e943 |
| 21 | A jump of the delay to 2 s left a lease no slack | [mended](failover.md#paths-that-are-always-slow) |
| 22 | A bus with 599 neighbours had a store of 2.95 MB, and the audit allowed 2.3 MB | the check was wrong; see below |
| 23 | A paused machine woke without its lease, and finished a change of several registers although its wall clock showed the pause | mended in 37f07f54. `Woken` failed 3 of 3 seeds before, and passes them |
| 24 | On 12,000 unbalanced buses, seed 6103, none of ten sessions committed | the proof was improved, and [the generator now makes easier, more realistic networks](unbalanced.md#12000-unbalanced-buses). The old network was not tried again |
| 25 | A home took its new bundle late, got its buses back without their records, and released their devices | mended in 578055f7. `Restored` failed 3 of 3 seeds before, and passes them |
| 26 | A node woke and answered 200 to the forecast of session 4, while one of its buses had just heard of session 5. That bus's status went on showing forecast 3. It seems to keep a forecast that it cannot place yet | Mended after 0.2.0: every forecast has its place at once |
| 27 | Every host refused a mistyped session number. One then restarted with an empty disk and took the broker's retained copy, and the tree committed it. Later sessions were applied as usual | Mended after 0.2.0: no number is refused |
| 28 | Without standbys, a host whose neighbour fell silent just after a commit never gave its devices the setpoints, and showed them as applied | mended in 1c48e74d and b4f7e0d5 |
| 29 | A host that took a shard over, just after a device had been removed, applied a session beside that device's old setpoint (X13) | mended in 86c0c131, and [since then](bugs/a-removed-device-kept-its-setpoint-beside-newer-ones.md) for an empty disk too |
| 30 | One unanswered write made a bus forget the cap of an inverter with a curve. It was proved at all its sun, and a commit was 0.015 pu beyond what it declared | mended in e8ccf1ac |
| 31 | A feasible, unbalanced feeder of 24 buses fails most sessions as `unproved`, as it did at 16700070 | **open,** and [a known issue](../docs/known-issues.md). `sim` shows it on `generate --buses 24 --seed 8100 --shape star --depth 9 --unbalanced` |
| 32 | With most wall clocks behind, all nine hosts refused a right forecast as 11 to 16 s ahead, and `publish` exited with 1. They took it after all, and it was applied 4.5 s after its issue | [mended](bugs/a-refused-forecast-was-applied.md). A refusal is now final |
| 33 | Without standbys, a host reloaded a change just as a commit reached it, and a cut then kept it from regaining its lease. It neither released nor renewed its devices, and three buses fell back after showing `released` for 14 s | mended since a588b15f: [the lease outlasts such a reload](bugs/a-reload-cost-the-lease-just-as-a-commit-came.md), but for [a known issue](../docs/known-issues.md). `gale 917316 mcop` was run once more, at 93bc67ac. It did not show this, but failed with 34 |
| 34 | A host restarted with an old disk while another had an old bundle. One of its buses applied session 27 over 34, beside a neighbour that held 34 | [mended](bugs/an-old-disk-applied-over-a-commit-of-a-changed-tree.md) since 93bc67ac. The same seed then passed once, though a seed does not fix the timing |
| 35 | After its gateway had stalled for 2 to 3 s, a healthy device was left out of sessions for minutes, as one whose reading takes up to 143 s | [mended](bugs/one-stall-made-a-gateways-devices-too-slow.md) in 6d1d78c5 |
| 36 | Two reloads, 3.5 s apart, came while a healthy device was being given its setpoint. Every later commit left it out, for the 12 minutes that the run went on | [mended](bugs/two-reloads-rested-a-healthy-device.md) in dda4d3d6 |
| 37 | Without standbys, a change turned round the link to a host that stayed adjacent and reloaded 10 s later. That link's new key is also the two hosts' key, so the lease that 33's fix keeps ran out. With the new adjacent host cut off, three rewired buses could not release, and their timers ran out | [mended](bugs/a-reload-cost-the-lease-just-as-a-commit-came.md) since 8ed1b816. It was counted as X18, so `storm 729407 cmv` passed. Repeated on purpose, it showed in 8 of 8 runs, and not if that host reloaded at once |
| 38 | A host with standbys came back with a disk from before its bus was rewired. A moved bus had brought word of another tree's newer commit, so the rewired bus released its setpoints with no new commit | [mended](bugs/a-restart-released-setpoints-with-no-new-commit.md#a-moved-bus-hid-the-commit). It was counted as X17, in one of two runs of `gale 551217 fcud`. Its tests fail at 8ed1b816 too |
| 39 | With *safe but unproved* and registers of 1 kW, a tree's first session failed without any fault, since its devices' fallbacks cost less. At 8ed1b816 it was committed | mended in f587b6b3, by undoing the comparison that 899d8480 had brought. `unproved kill` found it |
| 40 | Without standbys, one host came back with a disk from before one of its buses was rewired. The leaf behind that bus had never been rewired, but released the committed session with no new commit. Newer sessions had votes and no decision, since another host had yet to reload a change | [mended](bugs/a-restart-released-setpoints-with-no-new-commit.md#a-leaf-caught-up-before-its-neighbour-had-the-commit) in fced601d. It was a race, and counted as X17. Repeated on purpose, it showed in 2 of 17 runs at 6e233ab3, and in none of 32 at dea96a19 |
| 41 | Removing a device makes each bus that has gained one within a day release its setpoints with no commit, even in another tree, and without any fault | [mended](bugs/a-moved-device-kept-its-former-setpoint.md#added-before-it-was-removed) in 71facf81, by undoing that part of 6a09d9cd. The older bug is a known issue again. `gale 815416 mcop` showed it |
| 42 | A bus voted, was switched out and in again, and was taken over after its home had died. The standby logged `failed` for that session, which the tree had applied (X23) | **open.** Seen once, in `gale 815417 fcud`, with right clocks. Its cause was not traced |

## An outside audit
Its scenarios are not in this repository. They found 18, 19, 27 to 29 and 32 to 42. A round has 105 scenarios, and gives a verdict on 46 rows of [the list](../audit/promises.md#the-list).
A row is broken if a scenario fails it, or if an exception that is marked as fixable occurs.

| commit | seed | rows kept | the others |
| --- | --- | --- | --- |
| 16700070 | 63000 | 28 | [the bugs](README.md#bugs) |
| c8b01442 | 812300 | 25 | 2 (X13, once), 3 (X17) and 44 (finding 28). The rest were unclear, mostly since the test of its own checks relied on X13 |
| 9c140194 | 530900 | 42 | 2 (X13, three times) and 3 (X17). In a stall of 2.9 s, 17 broken and 21 unclear |
| e8ccf1ac | 277400 | 41 | 3 (X17; X19 once). In a stall of 5.4 s, 1 (X4), 3, 15 and 17 broken and 21 unclear |
| 706a8655 | 947100 | 42 | 3 (X17). In one storm, 3, 17 and 23 (finding 32) broken and 36 unclear. Its checks missed 23, and so counted 43 |
| a588b15f | 384600 | 45 | 3 (X17, 1,367 times). All 105 scenarios passed. A developer ran it, so it is not independent |
| a588b15f, unchanged | 658200 | 21 | 2, 3 and 42 broken and 22 unclear. 94 scenarios passed, 4 failed, 4 ended in errors, and a time limit cut off 3 |
| a588b15f, unchanged | 917300 | 23 | 1 (X4), 2 (X13, once), 3 (X17, 402 times; finding 33), 15, 17 and 40 broken and 17 unclear. 97 scenarios passed, 4 failed, and 4 ended in errors |
| 7c1cb3e4, unchanged | 436700 | 20 | 1 (X4), 3 (X17, once), 15 and 17 (findings 35 and 36) broken and 22 unclear. 96 scenarios passed, 5 failed, and 4 ended in errors |
| 8ed1b816, unchanged | 729400 | 25 | None broken, and 21 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |
| abdfb353, unchanged | 268100 | 23 | 3 (X17, 35 times) and 27 broken, both by faults of its checks, and 21 unclear. 98 scenarios passed, 2 failed, and 5 ended in errors, one of them by finding 39 |
| 6e233ab3, unchanged | 551900 | 25 | 3 (X17, 10 times) broken and 20 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |
| 6e233ab3, unchanged | 917000 | 23 | 1 (X4), 2 (X12), 3 (X17, twice, and the stall below), 15 and 17 broken and 18 unclear. 97 scenarios passed, 4 failed, and 4 ended in errors |
| dea96a19, unchanged | 662300 | 25 | 3 (X17, 8 times) broken and 20 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |
| 23c35161, unchanged | 773400 | 25 | none broken, and 21 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |
| 94c8ade5, unchanged | 184600 | 25 | 3 (X17, 3 times) broken and 20 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |
| 0b183849, unchanged | 395700 | 23 | 1 (X4, once) and 3 (X17, 7 times) broken and 21 unclear. 99 scenarios passed, the test of its own checks failed, and 5 ended in errors |
| e0351f05, unchanged | 628400 | 25 | None broken, and 21 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |
| 93a1f7c1, unchanged | 941300 | 25 | 3 (X17, once) and 23 broken, and 19 unclear. 99 scenarios passed, 2 failed, and 4 ended in errors |
| e8534ac7, unchanged | 472600 | 23 | 1 (X4), 3, 15 and 17 broken, in stalls of the audit, and 19 unclear. 96 scenarios passed, 5 failed, and 4 ended in errors |
| e8534ac7, unchanged | 771300 | 23 | 3 (X19, once) and 23 broken, and 21 unclear. 98 scenarios passed, 2 failed, and 5 ended in errors |
| e1caa83e, unchanged | 815400 | 21 | 3 (X17, 32 times; findings 41 and 42) and 40 (finding 41) broken, and 23 unclear. 95 scenarios passed, 6 failed, and 4 ended in errors |
| **f4955b76, unchanged** | 815400 | 25 | 3 (X17, 10 times) broken, and 20 unclear. 100 scenarios passed, the test of its own checks failed, and 4 ended in errors |

- **Row 3 was broken in every round before 729400,** and the known issues can still break it. Buses released their devices with no commit (X17) 520 times at e8ccf1ac, and 92 times at 706a8655, all of those after lost disks. At e8ccf1ac, the first case in each scenario followed a lost disk just after a commit or a change, which is [a known issue](../docs/known-issues.md), or a takeover with an old bundle.
  X19 was a gap of 1.6 s in a takeover, after the session had been applied.
- Both stalls were of the audit's one process, which plays every device, in the scenario of 1,500 buses. Devices then seemed dead, and were left out until later sessions. Repeated once on a quieter machine, the second passed, with 863 more cases of X17.
- **At 706a8655, `storm 947107 cmv` did not recover,** and was not repeated. The other 104 scenarios passed. The audit never sets the wall clock of a machine that it has paused, and six of the nine ended over 10 s behind.
  That is beyond [what a tree bears](../docs/operate/guarantees.md#wall-clocks). The hosts refused right forecasts, and one bus reported a session as failed after 72 s. The commits that were checked kept their limits and their cost.
- **The rounds marked *unchanged*** lack the changes that the last item lists. So `stop_at_write` and `typo_comes_again` end in errors, twice each, and the test of its own checks fails. That leaves unclear every row that rests on all records.
  Seed 658200 was also started outside a checkout, and so used the old order of switching, which failed `transfer` and both `reclose` (X12).
- **Seed 917300** was run once, on a machine that it shared, by an auditor who wrote none of the code. Those five scenarios then passed in their changed forms, which are as strict,
  except that `typo_comes_again` no longer has a refused forecast, and so says nothing of row 23. Three others failed, and were not repeated:
  - `gale 917316 mcop` has finding 33 (rows 3 and 15).
  - In `gale 917309 fmtcpa 3 1500` the audit's process stalled for up to 3.0 s, and took up to 5.8 s to read a status. Devices timed out, 310 buses fell back, and the last session left out the devices of 309 (rows 3, 15 and 17, and all four cases of X4).
    The stalls probably explain that, but the run cannot show it.
  - In `whole_tree 917322 m` three buses "released without a commit" (rows 3 and 40). The centre's log does have that commit, but every host was killed before one could log `release`, which is what the check looks for.
- **Of that round's 402 cases of X17,** 399 followed a restart of every host at once, each at a bus whose own disk was old, empty or torn. In 291 a newer session had just been issued, in 95 the restart came within about a second of an apply, and in 13 it came just after that unseen commit.
  Two followed one empty disk after changes with no commit, and one a takeover with an old bundle. X13 followed an empty disk 0.3 s after the device's removal, and lasted 2.2 s.
- **Seed 436700** was run once, by the same auditor, at a load average of up to 313 on 32 cores. No record has a commit beyond its limits or its cost, or neighbours with different sessions other than by X12. X13, X19 and X23 did not occur.
  The test of its own checks and the four errors passed in their changed forms. Four others failed:
  - `storm 436704 fcm` has finding 36, and `gale 436710 mtcpa 3 400` and `gale 436711 fvc 3 400` have finding 35 (row 17). Their trees went on committing, without those devices.
  - In `gale 436709 fmtcpa 3 1500` the audit's process stalled for up to 8.3 s. Devices timed out, and buses fell back 645 times with their nodes up (rows 3, 15 and 17). It has all 68 cases of X4, mostly where a device's two timers ran out at different times.
    It also shows finding 35, so the stalls may not be the only cause.
  - The one case of X17 is in that run too: a rewired bus whose whole tree was restored from an old disk, which is [a known issue](../docs/known-issues.md). X20 occurred 25 times, and the first in each scenario was a bus that showed `joining`.
- With findings 35 and 36 mended, a developer ran those three scenarios once more, at dda4d3d6 and on a quieter machine. All passed. Their timing differs from run to run, so that proves little.
- **Seed 729400** was run once, by an auditor who wrote none of the code, alone on 32 cores: 24 scenarios at a time, for 11 minutes, at a load average of up to 13. It had 1,426 sessions, 496 kills, 213 lost disks and 183 changes.
  - No fixable exception occurred. The worst of 1,553 commits was 0.00094 pu beyond a voltage limit, and the worst proved one cost 0.77% more than the optimum.
  - The scenario of 1,500 buses passed, and the audit's process stalled for 0.86 s at most. Its seed was new, so that does not show why it failed before.
  - Three commits on a provisional forecast broke a limit under the real one (X1). Switches that the audit closes against the procedure put different sessions side by side 14 times (X12).
    X20 occurred 17 times, and the first in each scenario was a bus that showed `joining`. Four rewired buses let their setpoints run out (X18): three by finding 37, and one whose only adjacent host had been cut off.
  - The five that did not pass cause all 21 unclear rows. They passed in their changed forms, with X9 where it is provoked. Unchanged:

    | scenario | needs | could a right product pass? |
    | --- | --- | --- |
    | `doctor` | a true record with X13 | No. That is a breach of promise 2 |
    | `typo_comes_again` | every host to refuse number 2,000,000 after number 1 | No. No host can tell that from a right 2,000,000 after a mistyped 1, whose refusal breaks row 22 |
    | `stop_at_write` | a read of `WSet` alone, and then a longer one, in a released device | Yes, by the code, but not tried. The driver reads model 704 whole, and would have to make a request that it does not need |
- **Seed 268100** was run once, by an auditor who wrote none of the product's code: 24 scenarios at a time, for 11 minutes, beside builds and tests, at a load average of up to 40. It had 1,436 sessions, 526 kills, 204 lost disks and 194 changes.
  - The worst of 1,527 commits was 0.00094 pu beyond a voltage limit, and the worst proved one cost 0.78% more than the optimum. Two more, on a provisional forecast, broke a limit under the real one (X1).
    X4, X13, X19 and X23 did not occur. X12 occurred 25 times. X20 occurred 11 times, and the first in each scenario was a bus that showed `joining`.
  - All 35 cases of X17 are one instant of `gale 268109 fmtcpa 3 1500`. The centre's log has a commit at that instant, but every host was killed 0.5 s later, before one had logged `release`. So it is the blind spot of `whole_tree 917322 m`.
  - `gale 268118 mcut` failed row 27, as `publish` counted nine hosts while host 4 was down. The record has nine receipts, from hosts 0 to 3 and 5 to 9. Changes had left host 4 without buses, and the check takes nine hosts to be 0 to 8.
  - `unproved kill` ended in an error at its first session (finding 39). With one sunny session put before that, it passed. At f587b6b3 it passed unchanged, after one run that was stopped early for lack of time. The same five as with seed 729400 did not pass, and passed in their changed forms.
- **Seed 551900** was run once, by an auditor who wrote none of the product's code: 24 scenarios at a time on 7 of 32 cores, for 11 minutes, at a load average of up to 113. It had 1,409 sessions, 511 kills, 192 lost disks and 173 changes.
  - The worst of 1,495 commits was 0.00094 pu beyond a voltage limit, and the worst proved one cost 0.78% more than the optimum. Three on a provisional forecast broke a limit under the real one (X1).
    X4, X13, X19 and X23 did not occur. X12 occurred 21 times. X20 occurred 13 times, and the first in each scenario was a bus that showed `joining`. The audit's process stalled for 2.2 s at most.
  - The same five as with seed 729400 did not pass, for the same reasons, and passed in their changed forms. They cause all 20 unclear rows.
  - **The 10 cases of X17 were not traced,** since the round deletes the records of scenarios that pass. Nine are in `gale 551912 tca`, and one in `gale 551909 fmtcpa 3 1500`. Six more runs of the first had none, nor had one of the second, nor six of other seeds.
  - So `gale` was run on seeds 551940 to 551959, with a restart of every host four times as often, and more lost disks. Of 61 cases of X17, 51 were at buses that had been rewired, as in [a known issue](../docs/known-issues.md), though they were not traced one by one.
    Nine came as every host was killed just after a decision, which the check does not see. For that reason too, `gale 551952 tca` failed rows 3 and 40, while the other 19 passed. The last case is finding 40.
- **Seed 917000** was run once, by a tester, in 22 minutes. Its records were not kept, so its two cases of X17 were not traced. The same five as with seed 729400 did not pass, and three others failed:
  - It was started outside a checkout, and so used the old order of switching. That failed `transfer` and `reclose off`, and made X12 count as fixable (row 2).
  - In `gale 917009 fmtcpa 3 1500` the audit's process stalled. Buses fell back 1,298 times with their nodes up, and the trees did not recover (rows 3, 15 and 17). The round also had 135 cases of X4.
    The stall probably explains both, but the run cannot show it.
- **Seed 395700** was run once, by an auditor who wrote none of the product's code: 24 scenarios at a time on 8 of 32 cores, for 11 minutes, at a load average of up to 278. It had 1,376 sessions, 508 kills, 222 lost disks and 175 changes.
  - The worst of 1,425 commits was 0.00095 pu beyond a voltage limit, and the worst proved one cost 0.79% more than the optimum.
    X13, X19 and X23 did not occur. X12 occurred 20 times. X20 occurred 15 times, and the first in each scenario was a bus that showed `joining`.
  - **X4** is in `gale 395718 mcut`. A host without standbys was paused for 25 s, and a device held its reactive power alone for 5.1 s. Its timers show that the pause fell between the two writes of a renewal, which is [a known issue](../docs/known-issues.md).
  - **The 7 cases of X17** are [a known issue](../docs/known-issues.md) too. Each was a bus whose lines or devices had been changed, and that lost its disk in a restart of every host. Six are in one restart of `gale 395712 tca`, and one in `gale 395715 ftcao`.
  - **`gale 395709 fmtcpa 3 1500` ended in an error before its first fault,** which leaves rows 17 and 21 unclear. The audit's process stalled for 2.1 s, and devices at 75 buses timed out. The first session left them out, and said so.
    With a stall of 2.3 s made on purpose, 94c8ade5 ends in the same error. Repeated once to trace this, the scenario passed, with two more cases of X17 of the same kind.
  - The same five as with seed 729400 did not pass, for the same reasons, and cause the other unclear rows. They passed in their changed forms, with X9 where it is provoked.
- **Seed 628400** was run once, by another auditor who wrote none of the product's code: 24 scenarios at a time on 12 of 32 cores, for 11 minutes, at a load average of up to 112. It had 1,392 sessions, 475 kills, 162 lost disks and 200 changes.
  - The worst of 1,477 commits was 0.00095 pu beyond a voltage limit, and the worst proved one cost 0.76% more than the optimum. One on a provisional forecast broke a limit under the real one (X1).
    X4, X13, X17, X19 and X23 did not occur, but the known issues can still cause X4 and X17. X12 occurred 10 times. X20 occurred 16 times, and the first in each scenario was a bus that showed `joining`. The audit's process stalled for 1.4 s at most.
  - The same five as with seed 729400 did not pass, for the same reasons, and cause all 21 unclear rows. They passed in their changed forms, with X9 and X22 in `stop_at_write stops`.
- **Seed 941300** was run once, after the last fix, by another auditor. X17 was a rewired bus whose whole tree lost its disks, which is [a known issue](../docs/known-issues.md), and the same five as with seed 729400 did not pass.
  Row 23 is broken by `mqtt_broker_restart`. All hosts applied session 3, but their receipts were lost with the broker. So the check and `publish`, which exited with 1, saw only their right refusals of its repeat after session 4. No refused forecast changed anything.
- **Seed 472600** was run once, by an auditor who wrote none of the code: 16 scenarios at a time on 5 of 32 cores, for 17 minutes. It had 1,298 sessions, 442 kills, 197 lost disks and 183 changes.
  - The worst of 1,295 commits was 0.00094 pu beyond a voltage limit, and the worst proved one cost 0.77% more than the optimum. One on a provisional forecast broke a limit under the real one (X1).
    X13, X17, X19 and X23 did not occur. X12 occurred 22 times. X20 occurred 17 times, and the first in each scenario was a bus that showed `joining`.
  - **The auditor ran a build on the same cores for eight minutes.** The audit's process then stalled for 2.9 to 17 s in four scenarios, whose devices fell back with their nodes up (rows 3 and 15). They were not repeated.
    In `gale 472614 tdp`, `gale 472611 fvc 3 400` and `gale 472610 mtcpa 3 400`, nearly all of those 93 buses were already releasing, and their hosts' requests timed out or their leases had ended.
    In `gale 472609 fmtcpa 3 1500` there were 1,303, which were only sampled. Both trees committed, but with devices that timed out (row 17), and later calm sessions were applied. The stalls probably explain all four, but the run cannot show it.
  - That scenario has 390 of the 394 cases of X4. In the other four, of up to 8.2 s, a device's two timers ran out at different times, after requests had timed out or a lease had ended.
    That is the gap between a renewal's two writes, which is [a known issue](../docs/known-issues.md), though no node had died or been paused.
  - The same five as with seed 729400 did not pass. Their changed forms were not run.
- **Seed 771300** was run once, by a tester, on 4 cores. Besides the same five, `mqtt_broker_restart` failed row 23 as with seed 941300, before [that was mended](bugs/an-applied-session-was-reported-as-refused.md), and the scenario of 1,500 buses ended in an error at its first session. That error and X19 were not traced.
  The tester reports that the outside audit's `wall_clock(0)` never sets a woken machine's clock right. So a round cannot see that [a waking host brought a deadline forward](bugs/a-waking-host-brought-a-deadline-forward.md).
- **Seed 815400** was run once at e1caa83e, by an auditor who wrote none of the code: 40 scenarios at a time on 32 cores, beside two model checks, for 8 minutes. It had 1,436 sessions, 496 kills, 208 lost disks and 201 changes.
  - The worst of 1,440 commits was 0.00094 pu beyond a voltage limit, and the worst proved one cost 0.80% more than the optimum. Two on a provisional forecast broke a limit under the real one (X1).
    X4, X13 and X19 did not occur. X12 occurred 20 times, and X20 13 times. The audit's process stalled for 0.53 s at most.
  - **Five scenarios failed rows 3 and 40 by finding 41,** with 10 releases: `storm 815403 c`, `storm 815407 cmv`, `gale 815410 mtcpa 3 400`, `gale 815412 tca` and `gale 815416 mcop`. The one case of X23 is finding 42.
  - Of the 32 cases of X17, 20 are [a known issue](../docs/known-issues.md): rewired buses whose whole tree came back with old or empty disks. Six are in three scenarios with standbys, where the first of each is finding 41.
    The other six, in `gale 815411 fvc 3 400` and `unbalanced 815421`, were **not traced,** since their records were deleted.
  - The same five as with seed 729400 did not pass, for the same reasons. Their changed forms were not run. They and finding 41 cause the unclear rows.
- **Seed 815400 at f4955b76** was run once, after the undo, by another auditor who wrote none of the code: 56 scenarios at a time, with 1,450 sessions, 513 kills, 228 lost disks and 191 changes.
  The five scenarios that finding 41 had failed passed, and the three with standbys had no X17. X4, X13, X19 and X23 did not occur, but finding 42 stays open. The same five as with seed 729400 did not pass, and cause the unclear rows.
  All 10 cases of X17 followed lost disks in `gale 815415 ftcao`, and were **not traced.** One commit on a provisional forecast broke a limit under the real one (X1). X12 occurred 20 times, and X20 12 times.
- **Seed 184600** was run once, by a tester who wrote none of the product's code: 24 scenarios at a time on 8 of 32 cores, for 11 minutes, at a load average of over 100 at times. It had 1,416 sessions, 461 kills, 186 lost disks and 190 changes.
  - The worst of 1,508 commits was 0.00095 pu beyond a voltage limit, and the worst proved one cost 0.81% more than the optimum. Two on a provisional forecast broke a limit under the real one (X1).
    X4, X13, X19 and X23 did not occur. X12 occurred 15 times. X20 occurred 16 times, and the first in each scenario was a bus that showed `joining`. The audit's process stalled for 2.2 s at most.
  - Two cases of X17 are in `gale 184612 tca`, and one in `gale 184610 mtcpa 3 400`. The round deletes their records, so they were **traced only in repeats,** at other buses and times. Two of three repeats had one case each.
    Both were [a known issue](../docs/known-issues.md): a bus that had been rewired came back with an empty disk in a restart of every host.
  - The same five as with seed 729400 did not pass, for the same reasons, and cause all 20 unclear rows. They passed in their changed forms, with X9 where it is provoked.
  - The list's scenarios never change `revert_s`, and aim no split at a changeover. Scenarios that were aimed at those, and at a home whose mark is never written, broke rows 2, 3, 15, 16 and 44 at this commit.
- **Seed 773400** was run once, after the last fix, by another auditor. No fixable exception occurred. The same five did not pass, for the same reasons, and cause all the unclear rows. Their changed forms were not run.
- **Seed 662300** was run once, by an auditor who wrote none of the product's code: 24 scenarios at a time on 8 of 32 cores, for 11 minutes, at a load average of up to 199. It had 1,415 sessions, 503 kills, 217 lost disks and 173 changes.
  - The worst of 1,511 commits was 0.00093 pu beyond a voltage limit, and the worst proved one cost 0.84% more than the optimum. One on a provisional forecast broke a limit under the real one (X1).
    X4, X13, X19 and X23 did not occur. X12 occurred 16 times. X20 occurred 15 times, and the first in each scenario was a bus that showed `joining`. The audit's process stalled for 1.3 s at most.
  - **All 8 cases of X17 were traced** to [a known issue](../docs/known-issues.md). Each was a bus that had been rewired, and lost its disk in a restart of every host, as did its neighbours.
    Seven are in two restarts of `gale 662315 ftcao`, and one in `gale 662309 fmtcpa 3 1500`.
  - The same five as with seed 729400 did not pass, for the same reasons, and cause all 20 unclear rows. They passed in their changed forms. In `stop_at_write stops` the woken host made one write to each of three devices,
    which put an old session in force at two buses for 0.7 s (X9).
- Between the rounds 729400 and 268100, developers ran over 60 single scenarios on their own builds while attacking each other's fixes, and all passed. X17 occurred in three: `gale 551217 fcud` (finding 38), and `gale 729415 ftcao` (5) and `gale 917316 mcop` (1), where a rewired bus's whole tree had old disks.
- Between the rounds 917300 and 436700, developers ran single scenarios on their own builds. For X17, seven that had shown it showed none, though `gale 917310` had one case on an earlier build, and of seeds 555001 to 555006 only `gale 555002 ftca` had any (3, then 5).
  At 20dd29e6 eight passed: `confirmed` and `refused_future` twice each, `gale` 930119 and 930120, and `whole_tree` 930122 and 930123. Findings 33 and 34 have the two runs of `gale 917316 mcop`.
- Rows 1 to 5 also rest on the unavoidable exceptions, which occur. A woken machine still makes its one write (X9).
- Of its 84 scripts of known bugs, 80 passed at c8b01442 and 83 at both e8ccf1ac and 706a8655. The last replays old seeds of `sweep`, of which 20068545 and 7101136 (`--strained --curves`) did not recover then, which broke row 58. Both pass now.
  Of three newer scripts, one fails for a frozen tap indicator, which is [a known issue](../docs/known-issues.md). At 706a8655 the scripts used the Python library of 916b776e.
- At 7c1cb3e4, 76 of the 84 passed unchanged, 12 of them at a second try because the Python library had not been built. D1, D11, D14 and S13 failed, and A4, H7 and P8 could not be set up. H6 waited for the old wire format, and was stopped.
  Those eight passed with the changes below, H6 only once its hand-made datagrams had this version's two new fields. H3 passed both unchanged and in a stricter form.
- At abdfb353, 77 passed unchanged, now with D11. D1, D14 and S13 failed, A4, H7 and P8 could not be set up, and H6 was not run. Those seven passed with the same changes.
- At 6e233ab3, the same 77 passed unchanged. D1 and S13 failed since they read without a token, and D14 since it knows no dead band. A4 and P8 demand that a number is refused, and H6 and H7 speak wire format 4, so they could not be set up.
  All seven passed in their changed forms, as did C1, D11 and H3. With a right price, H6's datagrams were taken and none was malformed. Changed, P8 says nothing of row 23.
- At dea96a19, the same 77 passed unchanged, and the same seven did not, for the same reasons. Six of those passed in their changed forms, as did C1, D11 and H3.
  The changed H7 ended in an error, twice, since the news between hosts has gained three fields. It passed once it read and sent them.
  Unchanged, H8 speaks wire format 4, so no host hears its false grant, and its pass shows nothing. It passed in H7's new form too.
- At 94c8ade5, the same 77 passed unchanged, with the Python library of 23c35161. The same seven did not, and H6 was stopped. All seven passed in their changed forms, as did C1, D11 and H3.
- At 0b183849, the same 77 passed unchanged. The same seven did not, and H6 was stopped. All seven passed in their changed forms, as did C1, D11, H3 and H8.
  H7 and H8 now also read and send the list of shards that are being marked. H6 needed no new change. No script fails because a replacement needs its `serial`.
- Some of its checks had to follow the product: they send a token, speak wire format 5, know the dead band and the new order of switching, expect no number to be refused, aim a pause at the driver's new reads, and forge X13 and X6.

The list was compared with the documents at 8ed1b816, and with the manual's changes up to 94c8ade5. It still covers the brief and the contract's five promises.

- **It has no row for these newer promises:** setpoints last six minutes without a majority (`split` tries one); a tree that restarts within 16 s finishes its changeover; no bus votes before the time of issue; a tree recovers after all its clocks were ahead;
  serial numbers, published limits and turns at a gateway; commands take effect wholly or not at all; reading needs a token and is rationed; another fleet's store is set aside;
  a device that is out of service is told 0; setpoints outlast a node that is down for 18 s; hosts' timers may differ; and OpenDSS runs in a sandbox.
- **These rows are worded more weakly than at 16700070:**

  | row | the documents now say |
  | --- | --- |
  | 4, 14 | one restore of a whole tree, from hours when all clocks were ahead, is not safe |
  | 5 | the optimum is that within the limits that the devices publish |
  | 16 | devices carry on only outside a changeover |
  | 17, 31 | sessions fail for 500 s after a host is lost together with a device |
  | 23 | a node that has yet to compare its clock answers 503 to a forecast from the future, and may still take it |
  | 24 | another forecast with the same number gets 409 for 60 s only, and not at all after a commit that skipped one number |
  | 34 | a refilled group bears fewer failures after all its hosts have restarted |
  | 36 | a woken machine makes one *write* to a device, which can now span the registers of a whole setpoint. `stop_at_write` counts writes |
  | 52 | a compromised controller can reach another tree, through a neighbour's host that has buses there |

The manual's changes from 94c8ade5 to e8534ac7, and the known issues, were compared with it too.

- **It has no row for these either:** serial numbers are saved and copied to standbys; a host that has handed a shard over holds over; no two hosts of a group use one mark; a longer timer that was read, and a moved device's, are waited out;
  sessions fail under a standby that is still `advisory`; the proof allows for a trip or limit that passes, and for an old curve; a plant with a limit on export stays capped; and `publish` sends nothing if the broker retains a different first copy.
- **These rows have become weaker:**

  | row | the documents now say |
  | --- | --- |
  | 1, 55 | an unbalanced feeder proves only the lesser consumption of a load that is left out after a trip. An inverter that is stuck on standby is counted on |
  | 2 | a moved device is waited out only by its new host's `revert_s`, and not at all if it is added before it is removed |
  | 3 | a holdover can end before its six minutes with a timer of a minute or more |
  | 15 | if a whole group is down, setpoints outlast that for 9 to 12 s, not 18 |
  | 16 | with standbys a changeover is finished only after about 10 s of downtime at most, and a split that ends every lease can leave it unfinished too |
  | 24 | two tables under one number and time of issue can be mixed in one commit, and a repeat with `--history` can be such a table |
  | 27 | `publish` can report as refused a session that was applied |
  | 33 | a handback often drops the setpoints of eight devices that take turns at 40 ms a request |
  | 36 | with standbys, marks come round after two starts on one host, not five |
  | 56 | a circuit with neutrals is compared only in sampled states, and a neutral's rating is not kept |
  | 57, 58 | some seeds of `sweep` fail, and its checks can name a promise that seems to have been kept |

Before there was a list:

| commit | scenarios passed | three replacements | storms with paused machines, on new seeds |
| --- | --- | --- | --- |
| 071e2f39 | 51 of 54 | 3 of 3 | 13 of 14 |
| **45f7f013** | 50 of 54 | 3 of 3 | 14 of 14 |

| not passed | why |
| --- | --- |
| `exposure` | With standbys, a host in a fleet of three or four sees the whole network, [as documented](../docs/operate/threat-model.md) |
| `mqtt_rubbish` | Its forecasts do not name their `trees`, so they are refused. The replacement only adds that field, as does one for `mqtt_access` |
| `old_bundle_standby` | A standby with the new bundle takes over, and rightly commits. The replacement forces a takeover with an old one |
| `mqtt_typo wipe`, at 45f7f013 | Finding 27 ended it in an error, so its record was not judged |
| `storm 9111 cmv`, at 071e2f39 | A host without standbys was killed between writing a battery's real and reactive power. That put a voltage 0.0016 pu over its limit, and the battery stayed so for 20 s: [a partial apply](../docs/operate/guarantees.md#what-gives-way) |

**That storm's commit cannot be verified,** since the battery's voted reactive power was lost with the disk. A check that excuses only such a device finds that some reactive power within its rating makes the commit right, which is necessary but not sufficient.
At 9f4e943 a pause of 0.8 s between the same two writes cost 0.033 pu meanwhile.

## Where the audit itself was wrong
- **The store's bound ignored a bus's neighbours** (finding 22). In 700 sessions, the store of that hub rose to 25.8 MB at 1,024 records and stayed there, [as documented](../docs/operate/node.md#the-store).
  Beyond eight neighbours, the check now adds 175 bytes for each, times the records written, up to 1,024. For other buses it is unchanged.
- **It took the first half of a release for a new setpoint.** That showed when a section was switched back in while its devices still held an old session.
- It blamed a section without supply for its timers running out, and a home for giving up buses without supply or with an old bundle.
- **It deleted a woken host's statuses and `failed` reports** before it judged them. Now only an old session that is shown as applied is excused.
- It put a wall clock's error on stamps from up to 10 ms before the pause, and so dated a vote after its commit. That is now 1 ms.
- It demanded that a joining bus at once show a forecast that came after its deadline. That now waits for the tree's time, for 3 s at most, and only if the bus has not shown it before.
- It forbade the renewals of a host that holds over. They are now allowed for six minutes, while that host may be cut off. With these two bounds, 64 of the records above still pass both checks.
- It forbade such a host's `in_doubt`. That is allowed only while the host has been cut off ever since its successor gained the lease.

## The outside audit of 0.3.0

| commit, seed | pass, fail | what failed |
| --- | --- | --- |
| b130dc31, 669500 | 120, 3 | `changeover_restart` twice, since the lull is deleted. `gale 669509` on 1,500 buses lost 55 leases with up to 300 runnable threads on 32 cores. It passed at a load of 70, as f51b563a did beside it, so starvation is likely but not proved |
| a5a24a4a, 103600 | 119, 4 | `changeover_restart` twice. `gale 103612` missed a commit that the next forecast overtook after 36 ms. In `paused_vm_commits_late` the shell that had started the round ended, and its orphaned processes got SIGCONT. Start a round under `setsid` |

Neither had an X17. Trials as a new user would make them found eight more bugs in the new code or beside it, all mended: three wrong answers (a left-out battery that was measured outside its range, `beyond_limit` behind a tap,
and a stray quote in a table), two healthy batteries that were not used, a lost timer in the register, a wait that doubled without a trial, and a folder for the publisher's memory that stopped sessions.

## The outside audit after blocks, streams of copies and dark sites

All in the dev profile. During the round, 136 threads were runnable on 32 cores on average and 381 at most, with up to 35% steal.

| commit | what was run | result |
| --- | --- | --- |
| ca420b7a | both sets of reproductions | 78 of 84, and 31 of 32. S1 and S11 are new: `publish` sent gzip unasked. H6 to H8 cannot run, even as adapted to the earlier wire 6 |
| 6668ee07 | the round, seed 2790800, 32 at a time | 117 of 123. Of 56 rows, 28 kept, 8 broken and 20 unclear, 16 of those by the one scenario that could not start. No X17 |
| 54e31d58 | S1, S11 and the two gales below, once | all pass |
| bafc2df5 | the storm and `by_the_book` below, once; adapted `changeover_restart`, both ways; an adapted upgrade there and back from f51b563a and 16700070 | all pass |
| acbf660a | 30 scenarios; the reproductions for devices and storage; the second set | 29 of 30; 29 of 29; 31 of 32 |

| failed | what its record shows |
| --- | --- |
| `changeover_restart`, twice | As before. With standbys it also misses a commit that the log has |
| `gale 2790811 fvc 3 400` | The gzip |
| `by_the_book 2790829 fmc 6` | The broker's log has 2 s between the publisher's connection and its login. `publish` gave up with 3, and no host got the forecast |
| `storm 2790804 fcm` | After a takeover a device was written 0.55 s after its bus's tag, and the rig judged it in between |
| `gale 2790809 fmtcpa 3 1500` | The rig lagged by 1.63 s. Five devices fell back with no fault, X4 came 127 times, a calm session left a device out, and a fallback took 17 s to void the proof. With a lag of 0.35 s it had none of these. This size failed under load in the last audit too |
| `by_the_book 2790931 b`, at acbf660a | Two rebooted hosts applied each session only at the next forecast. It was first taken for a lost vote, as the status says. Both had their monotonic clocks set 49 days ahead, and the rig does not shift the absolute deadline of the store's new `recv_timeout`. Cut to five rounds it fails again, and passes on the build before the redesign. With the gap slept through in steps of 2 ms, the whole scenario passes |

### The second reading of the tests
- **The fault tests no longer ran what the daemon runs.** They use datagrams inside a host, and the model check has no turns. With direct links forced, 229 of the 231 host scenarios and kept scripts ended as before (scripts without shared hosts were left alone). One set-up no longer held, and one expected failure did not fail.
- **The property of the copies had become a test for a subset.** When equality was demanded again, a dropped vote was found to come back. That is mended.
- `verify` takes an exposure on trust, lets one bus's exposure excuse the plant at another, and accepts a needless buffer.
- Device meters in the sweeps lie for 12 s in 144, and not in 24. The old workload passed only through a bug.
- The tests that a diverged iterate blames no limit had been deleted. One is back.

## The outside audit after room, bridges and quiet leases

All in the dev profile, with unchanged scripts unless it says otherwise. A round ran 36 scenarios at a time, and took 9 minutes.
On 32 cores, 88 threads were runnable on average in the first and 226 in the second. No failure came from load.

| commit | what was run | result |
| --- | --- | --- |
| 9eb29e83 | both sets of reproductions | 80 of 84, and 32 of 32. K4 and H6 to H8 fail as before |
| 9eb29e83 | the round, seed 3184600 | 119 of 123, and 54 of 56 rows. 1,536 sessions, 1,672 checks by power flow. No fixable exception |
| 7d80467c | the round, seed 5729300 | 120 of 123. Rows 3, 40 and 62 are broken, and 22 is unclear |
| 7d80467c | both sets of reproductions; adapted `changeover_restart`, both ways | 80 of 84, and 32 of 32; both pass |

### A woken home ended its successor's lease
`stop_at_write stops` failed in both its forms in the first round: a machine that woke with stopped clocks wrote up to three times to a device, where one write is allowed.
It was first taken for a whole stale setpoint. That was wrong: the record has one stale value for each device, and the log shows that the home had the lease again 2 s later.

The mend of too low an epoch lets a member report an epoch that keeps it from granting, and the holder then gives up its lease. It did so for an equal epoch too.
A woken home that learns its successor's epoch from a neighbour reports just that. So the standby left after about a second, in 3 runs of 8 before it had undone the stale write, which then stood for 3 s.

| build | runs of 8 that pass |
| --- | --- |
| before the mend of too low an epoch | 8 |
| 9eb29e83 | 0 |
| with only a higher epoch ending a lease, as in 7d80467c | 8 |

A test in the failover crate's `slow_paths` fails without that. The kept scenario of too low an epoch still passes, and so do 100 seeds of `sweep --failover --layout real` from 31846000.
A member that has only heard of an equal epoch does not grant that lease, as before either mend.

### The other findings
| finding | what its record shows |
| --- | --- |
| `gale 5729312 tca` | A switch was moved and moved back within a second. One host skipped the middle bundle, and applied a session on its old one, which was right again. When it loaded the newest, its three rewired buses released until the next commit, 2 s later. A script with just those steps and no fault fails alike on f51b563a and on 7d80467c. It is not mended, and has no test in this repository |
| `changeover_restart`, twice in each round | The withdrawn promise. In the second round both also count releases without a commit. The hosts were killed about 20 ms after those releases, and their logs have the commit |
| X19, twice in `gale 5729302 fsv 2` | The check looks at one instant. A handback, and a takeover after a cut, fell on it |

### The second reading of the tests
It covered changed and deleted tests, and not new files of tests.

- **Promise 5 is weaker.** Its optimum now keeps the room that the commit keeps. `verify` credits an outer enclosure, up to two tolerances more than the commit leaves, for ranges that are the votes' own word. It also credited `assumed` devices, which is mended.
- **Promise 2 is narrower.** A bridge can keep the old session's very power beside a neighbour's new setpoint. The simulator counts it as released, and sweeps check neither its value nor its age.
- **Promise 3 gives way at a client that polls,** which can be late with no fault and has no holdover.
- A lingering range no longer holds the old reactive power together with no real power, and balanced buses can now be `assumed` for their width.
- `verify` is stricter on exposures, late buses and needless buffers. But it judges no excursion while an assumed device holds a setpoint, and no loose mark within 60 s of a controller's start.
- A session counts as applied without its buffers, and a bus can count as one although no device lingers. So those figures cannot be compared with earlier ones.
- The test of costly room lost its unbalanced trees, and the test that the region has solutions went from 1,500 buses to 2,400.
- The model check, the kept scenarios and the planted bugs became stricter. This audit's allowances for 503 and for buffers are narrow, but its trials with a broker no longer notice a refused newest forecast.

## The outside round on seed 8461700
120 of 123 scenarios passed, and 50 of 56 rows were kept. It called promises 1 and 3 broken. The two scenarios of a restart in a changeover failed as before, and two findings were new. Their records were lost.

| scenario | finding |
| --- | --- |
| `gale 8461712 tca` | A device held only the reactive half of a setpoint for 4.6 s, as its two revert timers ran out apart. |
| `gale 8461710 mtcpa 3 400` | A node on a torn store exited with "disk I/O error", and did not set the store aside. |

## The outside round on seed 9538100
At 975ef541, 120 of 123 scenarios passed, and the round called promises 1 and 3 broken. Its records were lost, so this is from the note that was made of it.

| scenario | finding |
| --- | --- |
| `changeover_restart`, twice | As before. |
| `gale 9538109 fmtcpa 3 1500` | While the rig was stalled, a device held its real power alone for 5.2 s (X4). |

3a06963e was meant to mend the last, by inference from the code: a release went on to reactive power after the write for real power had failed. The manual then spoke only of *reactive* power alone. That was untrue in two ways, both shown at cdb5cf66:

| way | how it was shown |
| --- | --- |
| The mend left out devices without a timer, where the half has no end | A driver test with a device of model 123 that refuses the write. One that is only entered as `untimed`, and has the timers' registers, was already safe |
| A renewal writes reactive power first. If the second write lands late and the device is then lost, real power has the later deadline | Real daemons on the outside rig, with that write held for 5 s. Real power stood alone for 4.9 s, and a voltage was 0.0037 pu over its limit |

A stalled rig delays writes in just that way, so the second fits the lost record as well as the cause that was mended. Which one it was is not known.
The second is a known issue. A timer for reactive power that is longer by `write_delay_s` would turn it into reactive power alone, but at every fallback, and the timers' lengths also carry a host's mark. That was not built.

## An independent check of room
`audit/run` held every commit to the optimum without room. So any trial that lost a device could fail promise 5, and nobody knew whether room was the whole excess. Only `verify` said so, and that is the product's own.

The audit now runs exact power flows at the worst corner of the ranges for each limit. It moves the limit inwards by the difference, but by no more than the commit leaves. Unlike `verify` it credits no further tolerances.
The first ten trials of seed 731400, at cdb5cf66, had three such commits:

| trial | above the optimum without room | with it |
| --- | --- | --- |
| a dark site, 16 devices left out | 1.44% | 0.41% |
| random faults, 4 left out | 1.88% | 0.00% |
| shedding under best effort, 5 left out | 5.83% | 0.02% |

The same corners give a new check of promise 1, in every fleet and under marks too. Three forgeries show that these can fail: wider ranges, hidden exposures, and room for devices that were only assumed.
The widths are still the votes' word, beyond the way from 0 to the fallback.

| other findings of those trials | what the record shows |
| --- | --- |
| Two devices in reach were left out | Their bus was a buffer. The next bus had just been taken over, and the audit held up the new holder's first write for 2.2 s. The check knew only of devices out of reach, and now allows this |
| A former holder showed `in_doubt` for a second | It was cut off again, after 7.5 s in which it could have heard its successor. The guarantees allow that, and the check does not. It is left as strict as it was |
| Inverters did shed, in 1,135 writes | The results had said that none does. That did not come again |

**The first version of that check was wrong twice.** It gave an exposed limit no room, although such a limit often keeps nearly all of it. And it moved the margins with the limits, which charged the commit for them: one gap went from 20% to 44%, and is 0.00% with the margins left alone.

### Seeds 731400 to 731417, at cdb5cf66
These were 100 trials of every kind but the two large ones, in four parts on four cores, partly beside a compiler. With the checks as they are now, 88 were clean.
Of their 947 commits, 115 left a device out, and none broke a limit at any corner of its ranges. 17 were within 1% only of the optimum with room, and cost 1.4% to 25% more than the one without.

| trials | finding | what the records show |
| --- | --- | --- |
| 3 | **Five commits cost 1.4% to 2.2% more than the optimum with exact room** | For the three behind a dark site, the audit's own setpoints keep every limit at the worst corners too. In the worst, two lines needed 1.2 and 2.8 tolerances of room, and were left 3.5 and 9.9. We infer that the rest is the outer bound in which the ranges travel. With two more tolerances, as `verify` credits, it is 1.05%. The same seed did not show it again. It is a known issue |
| 5 | Leases were lost, sessions failed, or shards did not go home | The audit itself stalled for 48 to 115 s in each, up to 3.9 s at a time. On quiet cores none of that came again. Two also had the former holder's `in_doubt` |
| 1 | The former holder's `in_doubt`, as above | |
| 1 | Nine commits of `taps` cost up to 3.5% more | The audit holds that unbalanced case to the relaxation, which is inexact there. In the first session `solve` gives 6.944 for that and 7.093 for the AC problem, and the commit cost 7.105 |
| 1 | A host without its lease wrote real power, 1.5 s after its successor had gained that | It [shed less](bugs/a-shedding-cap-never-rose-without-the-lease.md), just before the successor's mark. That is by design, but the guarantees did not say it. The check still forbids it |
| 1 | A healthy home lost its lease for 2 s | Two of five hosts were paused, and a third had woken 1.7 s before them, with stopped clocks |

One repeat on quiet cores found something else. A commit without a mark would have been 0.0019 pu beyond a limit beside the setpoints that six dark devices still held. Their ranges lacked those, since the devices did not linger: the adjacent buses waited for them, for 7 s.
What the devices really held meanwhile kept the limits. The contract had said that room covers any older setpoint, and now says which.

On that build the reproductions passed 80 of 84 and 32 of 32, as before. Eight scenarios of `gale` with 36 buses, seeds 731501 to 731508, passed with no X4.

### The second reading of the tests
| change | verdict |
| --- | --- |
| cdb5cf66: a switch at 1 s need not fail its session | The old test was wrong. The centre decides at 0.750 s. Switches up to 0.7 s fail the session, those from 0.8 to 1.0 s make it late, and later ones leave it applied. The new test is as strict |
| 65033cd1: a switched-out bus may drop an iterate that was still pending | Accepted. It could already drop one that was on its disk, and a wrong one still fails |
| 423c7707 and 1ce45c62: what a timer uncovers in a bridge | Accepted. Both apply only as a timer runs out |
| 9298415d: a restarted controller may park a device under a cap | Too wide, since a pause counted as a restart. Narrowed in 4f40a8a9. It is still a new excuse |
| a53e3f58: a restored setpoint counts as its session's | Stricter |

## Both audits at 79bf2b4b
The outside round, seed 6274900, ran 36 scenarios at a time for 9 minutes, at a load of up to 400 on 32 cores. It passed 119 of 123, and kept 52 of 56 rows. There was no X4 and no other fixable exception.

| failed | what its record shows |
| --- | --- |
| `changeover_restart`, twice | As before |
| `gale 6274911 fvc 3 400` | A home released bus 57 1.6 s after it woke. The bus had been rewired in its pause, and the home had reloaded and regained the lease. That is X18, but the check first asks whether the host woke in the last 2 s |
| `storm 6274908 fcmv` | Host 0 seemed to apply session 39 at a bus that network 8 had rewired. The rig had copied its bundle 0.1 s before `change` finished network 9, which undid that at this bus. The host voted in network 9's sessions, and its later reload of that changed nothing. So it already had it |

### A mend of promise 5 gave up room
D2 passed at cdb5cf66 and failed at 79bf2b4b. It has four buses, and an inverter that has never answered. We first suspected the load, which was wrong. Fourteen copies of it ran on each build, most with their nodes stopped at random:

| build | the true voltage | marks |
| --- | --- | --- |
| cdb5cf66 | 0.004 pu inside its limit, in all | exposed by 0.008 pu at most |
| 79bf2b4b | 0.015 pu over it in twelve, and 0.031 in two. The session took over 20 s longer | exposed by 0.042 pu, or assumed |
| the same without the lower credit for upper voltages of 2c0e7c8d | as at cdb5cf66 | as at cdb5cf66 |

The marks were true, so no check of a promise would have shown this. Of the other reproductions, K4 and H6 to H8 failed as before, and S1 and S11 could not be set up until they were repeated.

### The first whole `audit/run` on 0.3.0
Seed 846200 ran 70 trials at a time on 16 cores, beside the reproductions and other jobs, at a load of over 300. That was a mistake: nine at a time on four free cores had caused no stall that mattered, and here the audit stalled for up to 456 s in one trial.
82 of 117 were clean. The checks that failed were `fleet_carries_on` in 18 trials, `healthy_homes_keep_their_leases` and `shards_return_home` in 17 each, `only_the_holder_acts` in 15, `network_recovers` in three, and six others once.
It has yet to be run whole on a quiet machine.

## The outside round on the code of 0f67ab37
That commit reverts the lower credit. Seed 3816500 passed 121 of 123 and kept 55 of 56 rows, with only `changeover_restart` failing. The 22 reproductions for devices and proofs passed, D2 among them. The others were not run again.
A first start on this seed was ended after some seconds, before any result, since its daemon was of an older commit.

## The outside checks on the code of 023c3842
[The results](../audit/results.md#the-outside-audit) have the counts. The rows that were called broken are 1, 8, 58, 62 and 171, which are open, and 9, 19 and 177, which were [one new bug](bugs/a-clock-that-was-set-back-confirmed-an-old-forecast.md).
The round also printed rows 3 and 40 for `changeover_restart`: buses had released for a real commit 60 ms before all hosts were killed. Release 0.3.0 showed that in two runs of four.
Twelve reproductions first failed for want of the Python library, and two for want of an `edition`. They passed with those.

## Long leases, corrections and new fleets, tried as a user would at 2586ca50
Thirty fleets of 8 or 21 daemons drove 25 buses through SunSpec registers, for two to five minutes each. One record held every post, answer, status and write, and an outside AC power flow judged what the registers held.
Twelve more runs were `feederwide run` and `verify` on seven processes, with 50 or 150 buses. The seeds are 801 to 866. Every link of the thirty was a loopback without delay, and no clock was wrong or stopped.

**The corrections had three bugs, of which one is mended. No other promise was seen to break.**

| tried | found |
| --- | --- |
| A resting home of 21 hosts is cut off or paused, and 19 others restart at once, also wiped | Its standby took over after about 12 s, and no device fell back. In all thirty fleets, no two of 938 leases overlapped in the status, which was read about twice a second |
| One or four hosts die 0.2 to 10 s before a forecast | The session was applied after 7.1 to 12.7 s, and after 3 to 4 s without a death |
| The fourth standby holds a shard, rests, and dies with 15 s left of its timers | The next took over after 9.8 and 11.3 s. No device fell back, but slow links could use up the rest |
| Three fleets of 0.4.0 are upgraded host by host and partly rolled back, two of them under faults | Nothing. Such fleets keep short leases, and a change of their groups was not tried |
| A bus's device goes ahead of its silent one, and its host is then killed, wiped, paused or cut off | Adjacent buses never held different sessions, and no device went back one |
| A site is cut off and every other disk is lost or old. The client counts from 1 again, or repeats its first forecast with `is_first` | No limit was passed beyond its mark. One of those sessions did not converge, and one took 31 s |
| A regulator and a capacitor are silent from the start, or across the loss of every disk | `verify` passed. No limit was passed at the setpoints |
| A blackout of 36 to 40 s, under the service | A session was applied 9 s after the power returned without standbys, and 15 to 17 s with them. With all but two disks lost it was 9 to 22 s. **With every disk lost none came in 75 s,** since a host with no session counts as dark |
| Right records, with one sensor lost or late, under faults | Of 24 sessions, one had a correction: one bus narrowed its lower limit by 0.024 pu, in the run with the late sensor |

The 27 fleets that did not repeat a first session had 350 kills, 95 lost disks, 38 cuts and 17 pauses. They committed 262 of 273 sessions, and nine of the rest were overtaken by the next. One lacked a forecast, and one was issued in the 11.5 s that a restarted fleet now waits, and stayed in doubt. Devices fell back only while they were out of reach, or at the end of a holdover.

### The corrections
- **A takeover lost them,** which is mended. A successor took them from the saved iterate, and hosts with direct inner links copy none. Under kills, 41, 30, 42, 31 and 38 buses had a correction in five sessions. It now reads them from the votes too, and the same run gives 41, 41, 49, 49 and 49.
  A vote has no time of measurement, so the session's stands in. A tree that loses every disk still has none until its next round: a wrong tap's 0.027 pu came back for two sessions of 30 s.
- **They outlast an accepted change.** `change --tap` restarts one bus, and those beyond it keep five rounds of the error that is gone. A test mends an error of 5%, and the next session still corrects 2.9%.
  Dropping the rounds at every change would leave the other errors uncorrected. Letting rounds of an older tree only narrow the limits would be safe both ways. That was not built.
- **Taps that agree outvote their primary.** With sensors only in the devices, as in `run`, a region of 150 buses had its whole primary corrected by -2.6%, and one home rose from 1.058 to 1.071 pu.
  Its transformer did not count as one, so its own sensor was outvoted. The generator gives those an X/R of just 2.5, which is the bound in `may_be_transformer`, so rounding decides. The plant draws wrong taps by the same rule, and so hides that.
  To repeat it, run `generate --region --trees 1 --buses 150 --sessions 8 --start 11.5 --seed 8101`, and `run --failover --processes 7 --layout real --links bursty --period-s 30 --seed 814 --wrong-records tap,impedance`.

### Flags that were the judge's
- It called two devices of one bus adjacent, as they changed in place one after the other. It now allows them 2 s.
- It names a setpoint's session by its value, so it erred where the service issued one table twice.
- Seven commits cost 1.4% to 10% more than its optimum with room. It does not know the proof's ranges. In the two that were read, a left-out inverter might still have held an older setpoint at the vote. The others were not traced.
- One line was 1.7% over its rating for 6 s, while a paused host left a commit applied in part. The contract allows that.

## Connections, slow trees and sensors, tried as a user would
The builds run from just before 63a564b0 to 24e24655, and the seeds from 900 to 976 and 9101 to 9260. No clock was wrong or stopped. Shedding was met only in `run`, and the mirrored readings of connections not at all.

**Three bugs were found, and none is mended.** They have the sections below. Nothing was found in the leases, the copies or the upgrade.

| tried on real processes | found |
| --- | --- |
| 25 fleets of 8 or 21 daemons with SunSpec registers and an outside AC judge. They had 218 kills, 70 lost disks, 21 cuts and 8 pauses, at rest and in sessions | 200 of 212 sessions committed. No adjacent buses held different sessions, and no two of 766 leases overlapped, with those of the connections' fleets. Limits were passed only under a new order, while a commit was applied in part, or after a device was lost |
| Four of those began with 0.4.0, and were upgraded host by host and partly rolled back, under faults | Nothing. One commit was 4.8% over the judge's optimum with room. That judge does not know the proof's ranges, and it was not traced |
| 13 fleets with 12 connections, whose clients were written for this and poll every 4 to 45 s. Clients fell silent, and hosts or whole fleets were killed, wiped, paused or cut off | 106 of 119 sessions committed, and some had no solution. In 6,095 states, no corner of the limits that the clients kept broke an unmarked limit. No client rose above a cap of 0.5 kW through eight faults |
| Every device reads 4% low or 2.5% high, or one reads 6% high. Then its host is wiped | The low readings loosened nothing, the high ones narrowed the limits, and the lone one was ignored. A standby and the wiped home had the same correction. `--corrections 0=off` also held through a takeover, but releases the whole tree until the next commit |
| Curves for py20305, through a wiped host, a restart of all, and an order | Nothing. After that restart both devices fell back, as the manual says |
| Prices of 50, 3,000, 20, -40, 900, 14,000 and 60 on 80 unbalanced buses, under faults. A session without a solution after a jump | All 13 that had a solution committed. A case in which none had one committed none |
| `run` with a wrong tap and impedances, or with a bad sensor | The plant stayed 0.010 pu over a limit from the third session on, down from 0.081. A meter of another home had its device left out, which is a known issue, and `verify` said so |
| Six runs with every link slow, of 150 to 250 buses. A fifth of the devices were silent at first, and hosts were killed | 17 of 22 sessions committed. The first took 52 to 53 s. Three failures are the tree below. One commit was 1.2% too dear, with a mark of 0.94 pu that no device comes near |

A status once showed a mark that its commit did not have, for under 2 s. The next decision had replaced the narrowed marks, so the older commit showed its wide ones. That errs on the safe side.

### Boxes are far dearer than was known
The known issues had 2.2% for ranges of over ten steps. A device that has just fallen silent may still hold its setpoint, and so has several, and six such devices are enough.
These are three unbalanced feeders of 90 buses and 67 devices or so, with `lan` links. The devices fall silent 10 s before the second forecast. Each figure is that session's cost over the optimum with room, by `verify`.

| silent devices | seed 9215, `comb` | 9216, `feeder` | 9222, `comb`, at noon |
| --- | --- | --- | --- |
| 2 or 3 | under 1% | under 1% | under 1% |
| 6 | 7.2% | 3.2% | 1.3% |
| 11 | 3.5% | 17.3% | **36.7%** |
| 17 | 6.1% | 14.0% | 4.3% |
| 24 | 17.9% | 16.2% | 9.5% |
| 6 or 11, with 150 steps in place of 10 | 0.01% | 0.01%, or under 1% without room | the same |

The cases are `generate --buses 90 --depth 45 --unbalanced --fallback-kw 2`. The last row shows the cause, but is no mend: with more silent devices a message outgrew its datagram, in six runs of six. A host of 0.4.0 also reads only ten steps.
It first showed in simulations with `field` links, restarts, and devices that return in the session. Those were aimed at the credit of a withdrawal, but the build at 0f9f2957 fails the same six seeds by about as much, and instant links do not help.
Of 11 such feeders 6 broke promise 5, one of them also with marks that no device comes near. None of 12 regions of 200 buses did, whose devices are small. No limit was passed beyond its mark.
Merging the smallest steps into a box, and keeping the largest whole, was not tried.

### A restart forgets a refutation
After a session had failed for its loads, all twelve connections had their floor of 3 kW. A takeover gave two of them 6.5 kW again, and a restart of all hosts gave each 5.9 to 13.5 kW. Those are the last commit's limits, which the failed forecast had shown to be too high.
Only memory holds whose limits were refuted. A mend in which a restarted bus takes all its own for refuted passed its test, and was dropped: it also takes the exports that relieve the overload, which a standby cannot tell without the prices. The refutation has to be saved with the failure.

### Best effort does not save a deep tree from wide ranges
`generate --buses 200 --depth 170 --shape feeder --unbalanced --seed 9109 --start 12 --fallback-kw 2` commits its sessions in about 22 s over `bursty` links. With a fifth of its devices silent, all three fail as too wide for any proof, also with `--best-effort`.
With `lan` links best effort commits each after 37 s. The build at 0f9f2957 failed all three under best effort too, with restarts besides. It was not traced, and has no test.
