# Recovery

An old disk looks like a current one, so a restarted bus asks the nearest buses that stayed up what it may have forgotten. It speaks to one neighbour only when all the others have answered, and
puts a forecast on record only when it is sure of a true outcome. A session can still go unrecorded if every bus goes down again before it has caught up.

*From outside the repository:* the second check's verdicts. A *witness* here is now called a survivor, and a *life* an incarnation.

## Survivors instead of disks

A disk may come back old or empty, and adjacent buses share a machine, so they lose theirs together. The first design
said that the centre acts only once a neighbour holds its decision durably. That survives one lost disk. It does not
survive the centre's *machine* being wiped while the commit is still inside it: the new centre sees no decision, decides
again, and some devices already follow the first.

### Options

| | costs | fails when |
| --- | --- | --- |
| one neighbour holds the decision durably | nothing | both disks are lost |
| all neighbours hold it before anyone acts | a round trip and a sync in every session | all those disks are lost |
| a restarted centre never decides a session that had begun | every session in which it restarts | never |
| **it decides if witnesses prove that it cannot have** | a session in which the centre *and* a neighbour restart after all sides have voted | never |

The last is the one built. A commit needs every vote, so one bus that stayed up and has not voted proves that there is no
commit. So do neighbours that all stayed up and have heard none. Without either proof the centre writes the session off, and
its voters stay `in_doubt`. That also happens when the disks are in fact sound, since nobody can tell. It is the one place
where time was given up for safety.

Since a restarted bus must hear from all its neighbours anyway, the survey rides on the same messages and is never saved.

### What a restart costs

The reference case at noon on `field`, with 120 controllers (1%) losing power at random in the first 20 s of each of 11
warm sessions, and back 2 s later:

| | applied everywhere in 60 s | median | slowest |
| --- | --- | --- | --- |
| no faults | 11 of 11 | 30.5 s | 35.2 s |
| 1% killed | 11 of 11 | 30.8 s | 35.4 s |

### A wiped bus stranded its whole subtree

The same run with *empty* disks kept every promise, and was still poor. A wiped bus withdraws its old vote when it comes
back, but by then that vote is on its way to the centre inside others, and may be committed. The bus then cannot tell its
outer neighbours which of their votes was chosen. They have lost nothing, and yet can only release.

A vote now tells the next bus inward one more number: that of the tallest outer neighbour's vote under it. The commit hands
that back to a bus that has restarted. All the numbers would not fit a message of fixed size.

| buses left under local control | in 11 sessions | in the worst |
| --- | --- | --- |
| before (`e7a3568`) | 7,091 | 2,191 |
| after (`7caa768`) | 682 | 222 |

### A wrong guess: that one bus always survives

The argument above needs one witness. Random faults on trees of three or four buses soon rolled back *every* disk. A bus
then found "committed, not yet applied" for an old session, and applied it next to a newer one.

The first reaction was to call that indefensible, since it looks exactly like a power cut. It does, but the right thing to do
is the same in both cases: nothing. With no witness a bus may have forgotten any session. It releases, and applies or reports
only once a forecast issued after the boot shows which sessions are new. The price is that a power cut of the whole tree in
the middle of a changeover leaves devices under local control until the next forecast. With this, 30,000 random seeds that
spare no disk broke no promise.

It takes one thing from outside: a forecast that is sent again must say when it was issued.

Two attempts at this were wrong:

- The centre wrote off all sessions before the first fresh one. But a first installation looks like a wiped tree, and if
  its first two sessions overlapped, voters in the first stayed in doubt for good. The model check found that. Each bus
  now keeps its own limit, and one that saw the first session begin believes the centre about it.
- Any known age counted as proof that a session was new. One seed in 100,000 wiped the buses *one after another*: the age
  passed from a witness to a bus that was still catching up, and outlived the witness. The tree then reported a committed
  session as failed. An age is now taken only together with a witness's testimony.

### The status is an output too

A bus that came back with an old disk showed that disk's setpoints as applied, while it was still catching up. Its devices
were right, so no record showed it; an audit of real nodes did. Hiding them until the bus had caught up was not enough, as
the model check showed: a wiped life may have released the devices before a backup was restored. A restarted bus now orders
its committed setpoints again, and shows only what it has ordered itself.

### What is still assumed

A session's age lives in memory only, since a monotonic clock means nothing after a reboot. A restarted bus takes it from
its neighbours. If one bus had the forecast long before *all* others and crashed before telling any, the tree counts from the
second forecast. Forecasts that carry their time of issue close this gap too.

### A survivor that joins later

In seed 3082644 an old bundle cut one bus off just after its vote. The others committed, and then all lost their disks. When that bus came back, it told the session's age, so the
centre no longer took the whole tree to have restarted. It had recalled no commit, and closed the session as failed. But the survivor had been too far away to hear of one. A change of the
tree already made the votes of that session unknown to a bus that had met no survivor. It now makes the commit unknown too, so the session is closed as forgotten (`far-survivor`).

## Rejoining the iteration

**Problem.** A restarted controller must never put stale or reset values into a newer session. But an old disk looks
exactly like a current one, and all the buses of one machine can lose their disks together. A blank bus that spoke at
once would tell its parent that nothing lies behind it, and the whole path to the source would re-solve for that.

**Options.** These were weighed by argument; only the last was built.
- *Count restarts on the disk.* A rolled-back disk repeats a count, and old datagrams become valid again.
- *Wait to hear every neighbour's iterate.* Two adjacent blank buses wait for each other for ever, and so does a
  network at its first boot.
- *Wait for a while, then speak.* Any timeout is a guess about the links, and a wrong guess breaks the promise.
- *Speak on a port once all the other ports have answered.* In a tree this cannot deadlock, and it needs no timer.

**Choice.** Lives are named by random numbers and accepted by challenge (`crates/core/link/src/handshake.rs`). After that a
bus says *unknown* on each port until all its other neighbours have given a real answer, so a blank stretch fills in
from its live edges. At the first boot the answer is *cold*, which spreads from the leaves while the centre is being
found, and so costs the first session nothing. A bus with a checkpoint of this session or the last does not wait for
neighbours that are restarting too: it still has their values.

Iterates carry their session. A bus ignores older ones, and does not speak to a neighbour in a newer one. Either rule
alone passes the test with an old disk, and removing both fails it. Both stay, since only the first stops a value
that was already in flight, and only the second keeps a stale value off the link.

**Cost.** With 1% of the reference case's controllers killed in the first 20 s and back 2 s later, 12 of 12 warm
sessions on `field` applied in time. The means were 31.6 s at noon and 30.9 s in the evening, against 30.8 s and
29.6 s without the faults.

## An outcome for every forecast

An outside audit ran 400 buses with random faults (seed 31362), and found no row at all for session 6. The whole tree had been
down when that forecast was issued. The buses came back 47 s later and were given it. None could know whether a former
incarnation had voted, so none said anything. `verify` called that a broken promise. The sweep, which runs many simulations with random faults, had an exemption for it: any
session without rows passed if every bus had been down or had missed its forecast.

Saying more is not trivial, because every report must be true. A bus without a vote has two things that it could say:

- `failed` is true only if no former incarnation voted. A disk cannot show that, since it may be old.
- `in_doubt` is always true, but the record allows it without a vote only if *every* bus has restarted since the forecast was
  issued. Otherwise somebody knows the outcome, and the bus should find it out.

A bus that has put a forecast on record must say one of them within 60 s. So the question is when a bus may do that.

### What was built

A bus puts a forecast on record as soon as it is sure of a true answer. The table is in `agreement/src/open_sessions/mod.rs`.
The new part is knowing that the whole tree has restarted, and it took three tries. Each was judged by the sweep, with that
exemption removed.

| how a bus knows that every bus has restarted since the forecast | what the sweep found |
| --- | --- |
| recovery replies carry the longest uptime on their side (`48489f6`) | About one seed in 10,000 had no rows. The tree had booted some tens of milliseconds after the issue, and the first estimate of a link's delay is worse than that |
| the same, with 2 s of margin towards "restarted" (`c37b385`) | 95 of 40,000 seeds failed, nearly all for doubt without a vote. A bus had booted just *before* the issue |
| each bus compares the forecast's age with its own boot, which is exact, and the least such session flows through the tree. Uptimes, with 2 s of margin *both* ways, speak only for buses that lack the forecast | 6 of 60,000 seeds, of which five had a boot within 2 s of the issue and one was doubt without a vote |

Uptimes also answer the opposite question. If some bus has been up since before the forecast and never got it, then it never
voted, and the session is `failed` and not in doubt.

### What is left

Uptimes have since given way to [stamps of the boots](clocks.md#boots-by-the-trees-time), which leave no close calls. A bus that goes down again before it has caught up
still stays silent. The simulator works that case out from the faults, and calls such a session `withheld`, as it does one whose forecast reached no bus. That is narrower than the
old exemption, which would have passed seed 31362 however the controllers behaved.

Putting every forecast on record the moment it arrives would close that gap, but it would open a worse one. A bus that comes
back alone, with its neighbours down for more than a minute, would owe an answer and have no true one.

### Four more sessions without rows

Sweeps of 200,000 seeds at `9145f7b` and just before it still lost four sessions from the record.
- A part of a tree, with a clock that was ahead, took a prompt forecast for overdue and left it to the rest (4034014). A bus now does that only if its own clock agrees (`part-with-wrong-clock`).
- Before a tree's first commit, a survivor named its tree by the newest bundles, so its answer was taken for that of a stranger (3067164). It now names the tree of its last vote (`no-commit-yet`).
- The whole tree restarted, caught up, and lost every disk before the boots' stamps had crossed it (4091405, 3189380). **Those sessions are still missing,** within the exception that the guarantees state, and the sweep now excuses them only because no bus has shown itself caught up. A bus
  which has found no survivor stays `joining` until it can answer for the forecasts that it holds. So whoever waits for it before replacing a disk loses nothing (`wiped-while-surveying`).

Two ways to record such a session sooner lost by argument. Doing so without the stamps leaves no true answer if the link to an older bus is cut just then. Sending each boot by its own clock with the
recovery replies has the same flaw when that clock is ahead, and gains nothing when it is behind.

**The sweep misdated faults that wait for an event.** It took them to begin with their session, whether they began up to 60 s later or never. In seed 6000495 an old bundle therefore seemed gone 16 s before a forecast
that it was in force for, and the doubt of the part that it had cut off went unexcused. The excuses now go by the true times (`late-old-bundle`).

### Wrong guesses

- *A forecast that was issued after the boot proves that no former incarnation voted.* The first version relied on that, so
  that even a bus which had heard from nobody could answer. It is false while a second copy of the node is running, so the next
  version let a neighbour that had seen a vote for itself outweigh the forecast (`58d59dc`). Then one seed in 30,000 reported a
  committed session as failed. The bus's wall clock was behind and its monotonic clock had jumped, so an old forecast looked
  new, and the neighbour had restarted too. A vote is now ruled out only by the recovery replies, and never by a clock.
  The price is that a bus which has heard from nobody puts nothing on record until it has.
- *What a bus has once proved, it can prove again.* The model check refuted that in 14 steps. A neighbour that restarts relays a
  vote from further out, which raises the watermark although this bus never voted. The bus had already put the forecast on
  record, and now had no answer. A proof is therefore kept once it has been made.

### The second check

Two runs of 200 seeds each drew networks of 2 to 30 buses, eight sessions, a period, a link profile and random faults. Each
record went through `verify` and through an independent checker of the same rules, at `9d1de77`. Neither found anything in
any of the 400. They held 89 sessions with doubt but no vote, and 52 withheld sessions. At that commit 50,000 seeds of the sweep
found nothing, nor did 5,000 with standbys. At `b2421c5`, seed 31362 had 400 `forecast` and 400 `in_doubt` rows for session 6.

### The rule that is model checked is now the rule that ships

The model check let the agreement decide which forecast a bus solves, while the shipped controller threw that answer away and
decided for itself. The two happened to agree. The controller now acts on the agreement's answer, and its own rule is gone.

### A test that passed by luck

These changes made messages two bytes longer, and `short_crashes_cost_only_time` failed. It demanded that a session be applied
everywhere after buses crash with a torn disk. A torn disk can lose the very vote that gets committed, which the guarantees
allow. The build from before these changes was late in 14 of 25 seeds too, and seed 1 was simply one of the others. The test
now runs three seeds, allows that one outcome only where a vote can be lost, and adds crashes that come before any vote.

## The reference case under faults

These are 12,000 buses at noon on `field`, in the simulator.

| | applied everywhere in 60 s | `in_doubt` | late applies | longest changeover |
| --- | --- | --- | --- | --- |
| 1% of controllers lose power in the first 20 s of each warm session, and are back 2 s later | 11 of 11 | 0 | 0 | 1.3 s |
| 1% are killed in the first 20 s of each of 24 sessions, and are back 2 s later ([the script](../examples/faults/one-percent-killed.toml)) | 24 of 24; warm median 31.6 s, worst 37.0 s | 0 | 0 | 2.5 s |
| one bus is down from the start of a session | none; every other bus names it | 1 | 0 | none |
| the centre is down from 5 s into a session until after the deadline | none; every other bus names it | 11,999 | 0 | none |

Without faults, a changeover on `field` takes about 0.2 s.
