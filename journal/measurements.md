# Measurements, from commit to commit

The runs of 0.2.0 that went wrong, and the samples that were taken while its bugs were mended. [The results](../docs/results.md) have the current figures.

## The full run of 0.2.0
They are from commit `2b714d73`, with seeds from 20000000 on. The 1,166 jobs took 52 core-hours, and 703 records went through `feederwide verify`. This is all that went wrong, apart from missed targets:

- **Broken promises** in `everything-in-turn-10`: 15, the first being `session 7, recovery: bus 6421 sent an iterate of session 6 at 1802.387038 s`
- **Sweep seed 20031622 fails:** `promise 1, source 0, session 2: bus 1 solved on its provisional forecast, although the real one was not held up`
- **Sweep seed 20066177 fails:** `promise 3, source 0, session 2: bus 0, like 1 more, reported a committed session as failed`
- **Sweep seed 20068545 fails:** `no recovery, source 0: the last session needs no more than calm, yet the controllers that could have committed it have restarted since it began`
- **Sweep seed 20204910 fails:** `no recovery, source 0: the last session needs no more than calm, yet the cost is not proved to be within 1% of the optimum (found by bus 0)`
- **Sweep seed 20204710 fails:** `no recovery, source 0: the last session needs no more than calm, yet the cost is not proved to be within 1% of the optimum (found by bus 0)`
- **Sweep seed 20205544 fails:** `no recovery, source 0: the last session needs no more than calm, yet the cost is not proved to be within 1% of the optimum (found by bus 0)`
- **Sweep seed 20206759 fails:** `no recovery, source 0: the last session needs no more than calm, yet the voltage at bus 2 stays 0.950 pu below its limit (found by bus 2)`
- **Broken promises** in `search-agreement-deep_one_lost_disk_in_two_sessions`: 1, the first being `the search failed: thread 'deep_one_lost_disk_in_two_sessions' (1346) panicked at crates/core/agreement/tests/model_check/main.rs:117:1: assertion 'left == right' failed left: Some((Recovers, [Forecast(2, SessionId(1)), Deliver { from: 2, t`
- **No result** from `plain-0`, `unbalanced-100-1`: `it was not run, or was stopped`
- **No result** from `unbalanced-300-2`: `RuntimeError: 'verify' ended with 3: error: source 0, session 1: the central solver stopped without an answer: DualInfeasible`
- **No result** from `sweep-20201000`: `RuntimeError: the sweep ended with 3: error: source 0, session 5: the central solver stopped without an answer: NumericalError`

### Real processes and machines
These need real time or many machines, so this section is written by hand. The audit, the fuzzers and the timings are from `45f7f013`, which differs from the commit above only in the simulator's devices.

**The audit** of real processes under faults found 71 of 72 trials clean. The other showed a wrong status, and broke none of the five promises. [Its page](../audit/results.md) has the open findings.

    audit/run --seed 7000

**The fuzzers,** eight of them, ran 14 million inputs in five minutes each, unbalanced ones among them, and found nothing.

    fuzz/run 300

**On 100 machines** with standbys, at `f6a0cc7e`, the reference case applied 8 of 8 sessions, most in about 30 s. The slowest took 55.2 s, as ten machines lost power. A link was cut and a disk filled too.
The clocks were measured first, and no promise was broken. [The journal](many-machines.md#a-rehearsal-with-measured-clocks-on-100-machines) has the run, and [a guide](../docs/operate/many-machines.md) the commands.

**On 1,000 machines this version has not run yet.** [An earlier one](many-machines.md#1000-machines) applied 6 of 6 warm sessions, at the third attempt.

**Against earlier versions, sessions on `field` links are faster, but they take more processor time, and are slower where links have no delay.** Each cell is the older version and then this one, as the median of three alternating runs on 32 cores.
The comparison with the first version shared its machine, so its processor times and its times on `lan` are rough. [The journal](simulator.md#the-release-against-earlier-versions) has the ranges.

| | `d06a5ea` | the first version, `e2e055f` |
| --- | --- | --- |
| simulated on `field`: a cold session | 38.3, 36.5 s | 51.3, 36.5 s |
| a warm session | 33.1, 29.9 s | 32.7, 29.9 s |
| kB a link | 425, 416 | 323, 416 |
| the simulator's processor time | 275, 316 s | 183, 483 s |
| 32 real processes on `lan`: a warm session | 0.91, 1.19 s | 0.96, 1.47 s |
| their processor time | 101, 137 s | 70, 176 s |

    feederwide generate case --start 11.5 --sessions 4 --seed 9202      # with the older version
    time feederwide sim case --out simulated --seed 1                   # and 2 and 3
    time feederwide run case --out real --links lan --processes 32 --period-s 8

## Since 0.2.0
The tables of the results were of 0.2.0, before [the bugs](README.md#bugs) were mended. Their entries say what each fix cost. These samples are of `706a8655`, in the simulator:

| | result |
| --- | --- |
| the reference case for an hour from each of 0, 6, 9, 12, 15 and 18 o'clock, with seed 31000000 plus the hour | 78 of 78 sessions in 60 s, cold ones included. Medians of 30.2 to 30.4 s, but 33.7 s at noon. Worst cost 0.33% |
| `everything-in-turn-10`, the hour with every fault on 1,000 machines that broke promise 4 | 13 of 13, median 33.5 s, no promise broken. One bus was in doubt once, and one changeover took 89 s |
| `feederwide sweep --from 61000000 --seeds 10000` | **61002374 and 61005521 fail** |
| `feederwide sweep --failover --from 61100000 --seeds 10000` | **61100597, 61103805 and 61108805 fail** |

Each of those seeds is now a test that passes. [What 61005521 showed](bugs/sweep-seeds-that-still-fail.md) is still a [known issue](../docs/known-issues.md), which the sweep excuses. The sweeps skipped the cost of 55 sessions, for which the central solver found no setpoints within the limits. [The audit](../audit/results.md) has been repeated.

These are later, and the protocol has changed after each:

| | commit | result |
| --- | --- | --- |
| 16,000 seeds from 86000000, half with `--failover` | `e24108a4` | **86012625 failed,** by a fault of the check, which is mended |
| the noon hour with every fault on 1,000 machines, seed 87000012 | `e24108a4` | 13 of 13, median 33.8 s, worst cost 0.60%, no promise broken. One changeover took 97 s |
| 34 of the agreement's 36 deep searches, on a busy machine | `8ed1b816` | 16 passed, and 15 were cut short after 480 s. **Three failed,** and [have been mended](bugs/a-moved-bus-reported-another-trees-failure.md) |
| the nine fuzzers, four minutes each | `01a84552` | eight found nothing. `neighbour` stopped early, as its harness took a controller that asks to be replaced for one that spins. With that mended, it found nothing at `f587b6b3` |
| 28,000 seeds from 94000000, half with `--failover` | `bcba8a68` | **13 fail:** 11 by a doubt without a vote, and 2 by a commit that was not applied. None gives a wrong answer |
| 24,000 seeds from 96000000, likewise | `dea96a19` | **6 fail,** all by a doubt without a vote. The five without `--failover` passed at `6e233ab3`: see [what a true report cost](bugs/a-wiped-tree-that-was-joined-failed-its-own-commit.md) |
| 2,500 seeds with slow devices, curves, caps, meters, steppers or strained limits | `bcba8a68` | **95010975** (`--curves --caps --meters`) **fails** by such a doubt. **95030190** (`--strained`) **fails,** it seems by a fault of the check, which takes a release for a change to be a fallback |
| the noon hour with every fault on 1,000 machines, seed 97000012 | `23c35161` | 13 of 13, median 35.2 s, worst cost 0.74%, no promise broken |
| 100,000 seeds from 101000000, half with `--failover` | `23c35161` | **39 fail:** 28 by a doubt without a vote, and 6 by a missing report or forecast. [The other five](bugs/sweep-seeds-that-still-fail.md) are an iterate that no neighbour took in, and four that are or seem faults of the checks |
| 11 of the 24 hours of the day with every fault on 1,000 machines, from midnight on, seed 106000000 | `8efe696d` | 142 of 143, median 32.1 s, worst cost 0.26%, no promise broken. The other hours were not run |
| the 45 deep searches, on a busy machine | `8efe696d` | 26 passed, and 18 were cut short. **One failed** by a doubt without a vote, which is now a known issue |
| the nine fuzzers, four minutes each | `e0351f05` | nothing found |
| 16,000 seeds from 107000000, half with `--failover` | `e0351f05` | **2 fail:** a doubt without a vote, and [a false `failed`](bugs/a-younger-survivor-ruled-out-a-vote.md), which is mended for that seed |
| 20,000 seeds from 108000000, likewise | `93a1f7c1` | **3 fail,** as they do at `23c35161`: a commit that was not applied, a release without a commit, and a forecast that no bus logged |
| 100,000 seeds from 140000000, likewise | `e8534ac7` | **14 fail:** 11 by a doubt without a vote, a forecast that no bus logged, a commit that was not applied, and a fault of the check, which is mended |
| 100,000 seeds from 150000000, likewise | `b742f901` | **17 fail,** as they do at `e8534ac7`: 14 by a doubt without a vote, and 150013313, 150017310 and 150019681 (`--failover`) by an apply or a report that is late or missing. They were not traced |
| the agreement's 38 deep searches, on a busy machine | `b742f901` | 23 passed, 8 were cut short, and 7 were not run |

The searches that did not end there are `a_pause_and_two_lost_disks`, `a_relay_and_two_lost_disks`, `change_that_moves_a_bus_and_two_lost_disks`, `change_that_moves_a_bus_between_overlapping_sessions`, `one_lost_disk_among_relays`, `one_lost_disk_in_two_sessions`, `one_lost_disk_with_everything_slow`, `three_restarts`, `three_restarts_and_late_clocks`, `two_lost_disks_at_the_deadline`, `two_lost_disks_in_a_changeover`, `two_lost_disks_in_a_longer_chain`, `two_lost_disks_in_a_longer_changeover`, `two_lost_disks_in_two_sessions`, `two_takeovers`.

### What the fixes cost
`scripts/results` has repeated these rows of those tables. They kept every promise. Where the seeds are others, so are the networks or their devices.

| | commit, first seed | 0.2.0 | then |
| --- | --- | --- | --- |
| the reference case for a day on `field` | `6e233ab3`, 91000000 | 288 of 288 warm; median 29.9 s, p99 32.5 s; 263 kB a link | 288 of 288; 30.4 s, 35.2 s; 298 kB. Worst cost 0.63% |
| IEEE 13, 34, 37 and 123 | `3bf93593`, 91000000 | 192 of 192 | 192 of 192 |
| IEEE 8500, noon | the same | 18 of 18 warm; median 44.8 s | 18 of 18; 38.3 s |
| IEEE 8500, evening | the same | 12 of 12 warm; median 35.1 s | 12 of 12; 36.1 s |
| European low-voltage | the same | 18 of 18 warm, 6 of 6 cold; median 14.9 s | 18 of 18, **3 of 6**; 23.5 s. With the old seeds 18 of 18, 6 of 6; 15.4 s |
| EPRI's four feeders | the same | 67 of 72 warm; 2 commits outside a limit in OpenDSS | 69 of 72; none. Those that fail are ckt7's |
| IEEE 123 in OpenDSS under a measured sun | `3bf93593`, 20000000 | outside the voltage limits for 881 millionths of the time | **7,461,** since the curves are [half as steep](bugs/committed-curves-came-to-rest-beyond-a-limit.md) |
| 12,000 buses under `broken` clouds at noon | the same | 0 millionths outside; 79.5 line-seconds of overload; 579 an hour | 0; 54.5; 583 |
| 2,000 buses, likewise | the same | 969; 19.0; 110 | 917; 2.2; 114 |
| 300 unbalanced, likewise | the same | 741; 286; 27.6 | 523; 172; 28.3 |


## What the mends since 0.3.0 cost
[The results](../docs/results.md#since-030) have the comparison. These are its six runs of the reference case on real processes, in their order:

| build | processor time, s | sessions, s | memory of a node, MB |
| --- | --- | --- | --- |
| 7d576454 | 1,317 | 40.9, 30.9, 30.8 | 51.0 |
| 023c3842 | 1,318 | 40.9, 31.1, 30.5 | 54.4 |
| 7d576454 | 1,299 | 40.7, 31.2, 31.0 | 51.2 |
| 023c3842 | 1,343 | 40.5, 30.8, 31.5 | 54.1 |
| 7d576454 | 1,282 | 40.7, 30.5, 31.3 | 50.6 |
| 023c3842 | 1,304 | 40.4, 30.5, 30.7 | 54.0 |

The outages at 653986ac, before room followed exact power flows, had 430 exposed limits and 1,167 s outside the limits. Each build judges by its own plant, and the later plants are stricter.

**Formats.** The wire, the store and the bundle keep their numbers, 6, 6 and 4. They gained only what 0.3.0 passes over: remarks between hosts, records with new tags, tables in the databases, and files beside the bundles.
The forecast gained `unattended_kw`, which a node of 0.3.0 refuses, and the status some fields. [The changelog](../CHANGELOG.md) has the steps.

**Seeds.** Of 14 seeds from 6400000000 that failed on 023c3842 for another reason than a wide range, 13 were tried on 653986ac too. Four pass there, all of them calm last sessions that now do not converge: 6400000177, 6400001340, 6400002695 and 6400002980.
They were not traced, and the opposite count was not made.
