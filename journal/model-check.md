# The model check

A model checker runs the shipped agreement on trees of two to five buses, and checks the first four promises in every state. It found seven flaws that are listed here, and missed two until its faults were widened.
The counts are those of the commits named; [the lease](failover.md#the-model-check) has searches of its own.

## What is checked

[Stateright](https://www.stateright.rs) explores every reachable state of a small tree of real `Agreement` machines. There is no
separate specification that could drift from the code. That is why the protocol is generic over what it votes on, and has no
floats. In the model, each version of a bus's setpoints is a number, and a summary lists those of all buses behind it, so the
checker can tell whether a bus applies exactly what the centre certified.

| a step may be | |
| --- | --- |
| a delivery | of any message on its way, which loses or outruns those before it; or of the last one again |
| a forecast | at any bus, in any order, again after a restart, or never |
| a restart | with the write under way lost or landed, or with *any* earlier state of the disk. What the former life sent can arrive until the handshake |
| a change of the network | each bus whose site differs restarts with its new one, in any order. Forecasts name the old trees or the new |
| a sync, a device's confirmation, a solver's move | at any time |
| a tick | past the centre's last moment to decide, then past the deadline |

Promises 1 to 4 are checked in every state, against a history that no fault can erase. **Recovery** is checked in every state in
which all that was sent has arrived: every bus has caught up, knows the outcome and applies the newest commit, a session that
could commit has, and a fresh one then commits everywhere. Stateright's own liveness check is unsound where paths join, and this
needs none. The exceptions that it allows are those of [the guarantees](../docs/operate/guarantees.md).

The link layer is modelled by its contract, and promise 5 and the iterate are the simulator's to check. States are told apart by
64-bit hashes.

## The searches

None in the tables breaks a promise. The short ones run with the tests. The deep ones run with

    cargo test --release -p feederwide-agreement --test model_check -- --ignored --nocapture --test-threads 1

| short | tree | states |
| --- | --- | --- |
| forecasts arrive during the survey | chain of 4 | 514,505 |
| slow disks and devices, two moves, two messages in flight | chain of 3 | 68,553 |
| votes relayed, one move | chain of 5 | 44,926 |
| two sessions, two messages in flight | chain of 3 | 20,857 |
| two sessions and their deadlines | pair | 48,734 |
| late forecasts and the deadline | chain of 3 | 79,866 |
| one restart | star of 4 | 268,652 |
| one lost disk | chain of 4 | 789,941 |
| one lost disk, the deadline, slow disks and devices | pair | 276,022 |
| both restart, and the deadline | pair | 29,401 |
| both disks lost after two commits, and the deadline | pair | 2,370,833 |
| two lost disks | chain of 3 | 655,986 |
| a change of devices, before or after the forecast that names it, and the deadline | chain of 3 | 325,447 and 200,989 |
| a change of devices, a lost disk and the deadline | pair | 471,760 |
| a bus moves to another tree, and the deadline | 3 buses | 156,040 |
| a centre moves to another tree, slow disks and the deadline | 3 buses | 639,786 |
| a tree is split in two | chain of 4 | 252,581 |

| deep | tree | states |
| --- | --- | --- |
| both disks lost, two sessions | pair | 1,304,778 |
| three restarts | chain of 3 | 1,838,399 |
| three lost disks after a commit, and the deadline | chain of 3 | 5,408,013 |
| two lost disks, in a changeover | chain of 3 | 6,531,980 |
| one lost disk, among relays | chain of 5 | 9,828,517 |
| two lost disks | chain of 4 | 17,463,576 |
| two lost disks and the deadline | chain of 3 | 17,639,165 |
| one lost disk, a move, slow disks and devices, two messages in flight | chain of 3 | 36,212,115 |
| one lost disk, two sessions and the deadline | chain of 3 | 135,532,324 |

That is 237 million states, at commit `a381bf2`. The deep ones take tens of minutes on eight busy cores.
Two lost disks in a chain of 4 during a changeover, or in a chain of 3 with a changeover and the deadline,
had not ended after some minutes, and were left out.

**Three deep searches of changes are bounded further.** Left free, joining two pairs with the deadline had not ended after 20 minutes, and moving a bus between overlapping sessions
was still going after 38 million states. In these three, a forecast reaches all the buses that lack it in one step. Everything else is as free as before, and the same
changes without the deadline, or in one session, are searched with forecasts in any order.

| with the deadline, and each forecast broadcast | tree | states |
| --- | --- | --- |
| the centre moves | chain of 3 | 4,431,161 |
| two pairs are joined | 4 buses | 10,083,142 |
| a bus moves between two overlapping sessions | 3 buses | 665,079 |

Since those counts, the first of these has found [a doubt without a vote](bugs/a-moved-bus-reported-another-trees-failure.md), which is a known issue. It now excuses that of the one moved bus, and nothing else, and ends after 10,744,482 states.

**Mistyped numbers.** The first session has the number 900. Sessions are ordered by their times of issue, so these searches demand all that the others do, also when the sessions overlap and a disk is lost.
In the searches of *namesakes* the first two sessions have one number, and must have one outcome between them. A voter may stay in doubt there.

"Lost" means old or empty. Where two disks are lost they may be adjacent, or the same one twice.

## What it found

| finding | fix |
| --- | --- |
| A bus crashed before telling anyone a session's age. Its neighbour got the forecast later, but had no news to carry the age, so the bus never voted | knowing the age is part of the message |
| At first boot, a leaf could vote before the centre had caught up. The centre took that for a vote made to a former life, and wrote the session off | a bus votes only towards one that has caught up |
| If a tree's first two sessions overlapped, voters in the first could stay in doubt for good | see [recovery](recovery.md) |
| The first fix for a stale status still showed setpoints that the devices had released | the same |
| A moved bus kept a forecast for the old network off the record, since no neighbour could say that it had not voted | a forecast that is newer than the boot rules that out, unless some bus has seen a vote |
| A bus that was moved before it had ever voted looked wiped, and released for its new neighbour's last commit | until its first commit, a bus saves which tree it is in |
| The stamp of a survivor's boot came back to its successor, which then called a commit failed | see [wall clocks](clocks.md#boots-by-the-trees-time) |

The first took a fraction of a second to find. Only the last broke the safety of the commit itself.

**What it missed.** Both safety bugs of recovery were found by [random faults](faults.md) first, because the model's bounds left
one bus standing: every disk rolled back at once, and every disk wiped in turn. With those bounds lifted it finds each in well
under a second, and both searches now stay. A model check is as good as its faults.

**One change to the model.** A deep search issued session 1 for the first time *after* session 2 was applied and every disk wiped.
No system could tell that from a new installation. Where every disk can be lost, an overtaken session now counts as issued before
the restart, and the guarantees state that assumption. The other searches are unchanged.

## Can it fail?

Each of these is planted around the shipped code by a test, which demands that the search finds it.

| bug | breaks |
| --- | --- |
| a vote is passed on before its sync | 1 |
| every life numbers its votes from the same start | 1 |
| a bus says that it has released as soon as it knows of the commit | 2 |
| a restarted bus believes its disk about which sessions may be committed | 3 |
| messages do not carry the session's age | 3 |
| a failure counts for whatever tree the receiver is in (a deep search) | 3 |
| a commit counts for whatever tree the receiver is in | 1 |
| a ballot counts for whatever session the receiver is in | 4 |
| a former life's messages are accepted after the handshake | recovery |
| learning a session's age is no reason to send | recovery |

## A planted bug that was no longer planted
`finds_an_age_that_is_never_sent` drops each message whose only news is that its sender has learnt the session's age. It stopped failing when messages gained
`first_fresh`, which changes at that same moment in a tree's first session. So no message was dropped, and the search had nothing to find. The first guess was that the
protocol had come to need the age less, but four wider scenarios found nothing either. The plant now overlooks both fields, and the same scenario breaks recovery again.
