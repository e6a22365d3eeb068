# Seeded faults and fuzzing

Sweeps run small networks by the hundred thousand, with faults that are aimed at each bus's own votes and commits, and shrink any failure. This entry has the design and the first findings. Later ones are with
their subjects: [clocks](clocks.md), [recovery](recovery.md), [failover](failover.md) and [the host](one-host.md).

**Problem.** The model check covers the commit protocol on tiny trees. Everything around it (links, the solver's
restart, clocks, the record) needed faults too, by the hundred thousand. [The manual](../docs/study/simulation.md) lists the faults and
the checks.

**Choices.**
- *Small networks for breadth.* A seed draws 2 to 30 buses, a shape, an hour, a link profile, a period and its
  faults. With five sessions, their central optima and every check, it costs about 10 ms. One at 12,000 buses costs
  about 100 s.
- *Aimed, not only timed.* A decision is exposed for one hop in a 300 s period, which random times never hit. Most
  faults are set off by the victim's own vote, decision, release or apply, half of those before its next action. A
  power loss comes with a slow disk, so that a write is under way.
- *One trial on one thread.* Nothing is spent on keeping in step, and a panic can name its seed.
- *Failures are shrunk.* Dropping faults one by one left a single fault in 11 of the first 14 that we read.

## What the sweeps found

Of the first 100 seeds, 16 failed.

| finding | cause | fix |
| --- | --- | --- |
| after a pause of 40 to 80 s, calm sessions failed for minutes (112 of 3,000 seeds) | datagrams that had waited in the socket were measured as the link's delay, so the centre thought no commit could arrive in time | the link caps a sample at 2.5 s |
| a tree that lost every disk committed a session twice, with different setpoints | the forecast came again, and nothing told it from a new one | a forecast carries its age, and one from before a boot cannot start a session |
| a commit came 68 s after the forecast | every bus that knew when the session began had died, and the clock began afresh | the same |
| such a tree then reported its committed session as failed, or went back to an older one (58 and 2 of 3,000) | with no witness, buses believed their disks about what had *not* happened | see [the protocol](../docs/develop/protocol.md) |
| `decide` was recorded up to 141 s into a session | it was logged when a cut-off centre at last heard that a neighbour held its decision | the record dates it at the centre's durable vote, which is the decision |
| the record lacked the centre's committed vote | it was traced only from the centre's own later report, which a wiped centre never makes | it is traced from any bus's report |
| the last session's cost stayed unproved (about 1 in 20,000) | the solver fell silent short of the optimum, on trees of two or three buses | the solver's next version; kept as three tests |
| the last session broke a voltage limit (15 of 30,000 with that version) | on a very weak line the subproblem flipped between two points: it priced losses at zero where the relaxation would invent them, and it expanded the line about the trials of its multiplier search, some of them beyond voltage collapse | the true price (9 failures to 2), and expanding only about whole solutions (1 in 100,000 to none). Damping the expansion instead did nothing |
| every bus reported a commit as failed (1 in 100,000) | all disks were wiped one after another. A bus that was still catching up kept a session's age from a witness that then died, and took it as proof that the session was new | see [the protocol](../docs/develop/protocol.md) |
| at 12,000 buses, no session committed after a 1.7 s pause of 39% of the buses on the commit wave (1 seed of 100) | the pause was timed as the links' delay. A link with slack is timed about once a session, so on a smaller network of that depth the centre's allowance for the wave went from 16 s to 41 s, and fell by 3 s a session. A clock step there made it 91 s | a link that is half a second late for its own timer times nothing for 3 s |

Small networks could not find the last one: their waves are so short that any estimate fits. Letting old samples
fade faster was tried first for the clock step, and made it worse (192 s), since the bad sample then weighs more.
A *real* delay of seconds on many links during one wave still inflates the allowance for some sessions.

At `80e0cc1`, seeds 0 to 99,999 find nothing, in about 1,400 core-seconds. The draws changed while these faults were being found (shorter periods were added), so the early
seeds no longer give the runs described here; the named tests do.

**A wrong guess.** We thought that a tree with *every* disk rolled back could not be defended, and for a few commits
random scripts spared one disk in each tree. Given the forecast's age it can be, and the exception was removed.

**Changes to the checks.** The sweep does not count "no bus received the forecast" when the faults themselves kept
it from every bus; the second check would. In return it holds each commit to the time at which the forecast was really
issued, which is stricter than the record. A bus is excused only if its forecast came late or never, or it had gone down
and not been seen to catch up.

When the periods of 2 and 20 s were added, they were excused from recovery, since their sessions overtake each other.
That took the check from two seeds in nine, and was not needed: demanded at every period, it holds for seeds 0 to 99,999,
so it is demanded again. The same seeds with the earlier draw of periods find nothing either.

## Can the checks fail?

The tests plant one bug against each promise, between the controller and its host. The first try at the fifth (a
twentyfold energy price) was not caught at the time, and halving every range took its place. Tried again, the price leads to
commits 49% over the optimum and is caught, so both are tests.

We also broke the shipped code itself, one line at a time, and swept 300 seeds as the tests do:

| mutation | failing seeds |
| --- | --- |
| a restarted bus speaks before it has heard its neighbours | 77 |
| iterates of older sessions are taken in | 50 |
| a link delivers an older value after a newer | 159 |
| a bus applies without waiting for its neighbours' release | 289 |
| a bus applies once any one neighbour has released | 130 |
| a forecast's age is ignored | 15 |

The first three were caught only by looking inside the controllers: their records passed every check.

## The sweeps at `9145f7b`

Each sweep of this size had found something new. These seeds broke promise 3, although none gave a device a wrong setpoint, committed late or called a commit failed.

| command | a session is missing from the record | a bus is `in_doubt` without having voted |
| --- | --- | --- |
| `feederwide sweep --from 4000000 --seeds 100000` | 4034014, 4091405 | 4043655, 4082551 |
| `feederwide sweep --failover --from 4100000 --seeds 100000` | | 4109388, 4115291, 4124266 |

[The doubts](clocks.md#boots-by-the-trees-time) are mended. Of [the missing sessions](recovery.md#four-more-sessions-without-rows), 4034014 is mended, and 4091405 is not.

## The sweeps after those mends

| commit | 100,000 seeds from | failing | why |
| --- | --- | --- | --- |
| `cdc7037a` | 6000000 | 1 | the check [misdated a fault](recovery.md#four-more-sessions-without-rows) |
| `f6a0cc7e` | 8000000 | 5 | a mend of ours: a bus restarted on the tree that it had saved before its first commit, mistrusted its neighbours, and lost the last session (`stale-first-tree`) |
| | 8200000, `--failover` | 116 | 114 from [another mend of ours](clocks.md#boots-by-the-trees-time), for a lone clock; 8212949 and 8287754 |
| `1647d137` | 9100000 | 5 | the saved tree again. All ten pass since `68b0ad0c` |
| | 9300000, `--failover` | 2 | 9306293 and 9327128 |

**8212949 was the simulator's fault.** A holder woke from 461 s with both clocks stopped, after its successors' marks had come round, and a device took an old setpoint for 1.7 s. The SunSpec driver writes only if
every control is as it last read it, but the simulated driver compared only the mark. Given the same comparison, the seed passes (`marks-come-round`).
The simulated driver still compares and writes in one step, and the real one cannot. So sweeps say nothing of a pause between the two, or of a half-written setpoint. Only [the audit](audit.md) tries those.

**Three seeds of `--failover` are not mended,** and no check was changed for them. The last passes at `45f7f013`, presumably only because a longer message shifted its timing.

| seed | what happens | what we know |
| --- | --- | --- |
| 8287754 | a session is missing from the record | Every bus that was up refused its forecast, on one machine whose clocks had stood still. The guarantees state that exception. The check grants it only to the bus that the fault names, and not to those that its host stands in for |
| 9306293 | every bus is in doubt without having voted, and reports the failure 40 s later | Only two hosts heard each other, and one's clock went 11 h ahead. The guarantees state that exception too. The check grants it only within 60 s of the issue, and the tree took the session up after 173 s. The host saw its own clock jump, so a better rule may exist |
| 9327128 | the calm last session fails, with a voltage 0.001 pu too low. No promise is broken | It follows a session that failed by 0.065 pu, after every device had been out of reach. Without faults it takes 1.9 s. We suspect the iterate that was left behind, and have not shown it |

## Open at `2b714d73`

[The results](../docs/results.md) ran new seeds, and the deep searches, on one commit. None of these is mended, and no check was changed. [Two jobs were stopped](bugs/two-jobs-ran-far-over-their-time.md).

| where | what we know |
| --- | --- |
| sweep seeds 20031622, 20066177 and 20068545 | Each shrinks to faults that include a forced reload of an old bundle. The same seeds fail on the code from before the mends above |
| the hour from 10:00 with every fault | Eight buses sent an iterate of session 6 in session 7, 2.4 s after it began. Session 6 is the one with the mistyped number. Every session was applied. Not traced |
| `deep_one_lost_disk_in_two_sessions` | It breaks `Recovers`, after the last bus of three restarts from a backup and takes the second forecast before its handshake. The search stops there, so it does not show that the other properties hold |
| sweep seeds 20204710, 20204910, 20205544 and 20206759 | The calm last session fails, and no promise is broken. Not looked into |
| `sweep --unbalanced --from 20201000 --seeds 500` | The central solver stops with a numerical error on one seed, which ends the sweep. It also stops on one 12,000-bus unbalanced network, whose record is therefore not verified |

## Fuzzing

The four [targets](../docs/develop/wire-format.md#fuzzing) for the core passed ten million inputs at `5aded05`, the slowest in 19 minutes on one core. They have found a train that outlasted
its bound, and a controller that asked to be polled in the past.

`forecast` and `bundle` passed 10 million inputs each, and `case` and `record` 10.2 million. The last two counts are from `4e6666c`, summed over parallel jobs that shared a corpus, and found nothing new. The
first 4 to 5 million of each were built as `fuzz/run` builds them. The rest had `--no-trace-compares`, which keeps the guidance by coverage, drops that by compared values, and ran three to four times as fast.
