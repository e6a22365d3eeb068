# One host

All that a machine decides, down to each write to a device, is in pure code that both the daemon and the simulator run. Before that, the promises were broken in just the code that no simulation ran.
The change made the simulator dearer, and its sweeps at once found more.

## The problem, and how we knew

Random faults on real daemons broke nothing in 1,294 sessions, but faults that were aimed broke promises 1 to 4 at `d06a5ea`. They
lay in code that no simulation ran. The daemon's event loop decided when a shard starts, which forecast it is given and who may write
to a device, and the simulator had its own code for the same. There were also two fences: probes of the neighbours without standbys,
and the group's lease with them.

Now `crates/core/host` makes those decisions, as a pure state machine. The daemon and the simulator carry out its outputs.

## One step at a time

A controller's `poll` does all that is due. A host's `step` polls one controller or supervisor, and the caller carries out its outputs
before the next. So the daemon reads the clock before each, as a lease needs, and the simulator can kill a machine between any two
outputs. The simulator's checks look into controllers through `Tap`, which for the daemon does nothing.

The host keeps its disk's records in memory too. The daemon used to read the store back before each takeover, through the thread that
writes, so a standby with a full disk held the lease and never started anything.

## One supervisor

| what the pure code asks for | verdict |
| --- | --- |
| single registers | the daemon would be thinnest, but every visit in the simulator would be about twenty round trips |
| **a reading, or one change with its reading back** | chosen. The SunSpec models stay in the daemon, and a simulated device is 80 lines |

The daemon, the simulator and `feederwide run` now share it. Without their tests, those parts went from 2,421 lines to 2,121. On its first sweep the real
code showed a fault that the model had hidden by using true time: a clock that jumped 5.7 s forward confirmed a release while the device still held its setpoint (seed 2376).
A supervisor that is late for its own timer no longer counts that time, and counts the revert timer from the first visit that failed.

That mend took every request of more than 2 s for a stall. The simulated driver never needs more, but real discovery waited 2 s at each of three base addresses, so in
the audit a silent device held up its neighbours for 62 to 70 s instead of 34. Discovery now gives up at the first timeout, and a supervisor keeps a timer of 2 s
running while it waits for an answer. The price is that a device must refuse a base address that it does not have, and not ignore it.

## Disks

A disk *works* while no write has waited 3 s. A host says so in every heartbeat, candidates whose disks work claim first, and a holder
whose disk does not gives up its lease once another has all its copies. Full, hung and slow disks are one case.

- A disk that filled between sessions was found only by the next one, which then paid for the handover. An idle disk is now tried every 10 s.
- A slow disk looks well as soon as it is idle. So it counts as working again only after a later write has been in time.
- We first had every controller wait for its bus's pending writes before it starts. Without standbys, a reload beside a full disk then left
  the bus with no controller at all. Now it starts from the durable records.

## Reloads and old bundles

A reload used to restart the whole engine, with its leases. Now it replaces only the controllers whose sites differ. They get the shard's epoch
plus one, since a neighbour would otherwise break the tie by their random names.

`change` counts the revisions of each shard. At first they only kept a standby from handing back to a home with a lower one, because an operator
reloads one host after another, and each standby that came first would take the lease from a healthy home. But a *running* home with an old bundle then
kept its shard, which cost 7 of 48 sessions at `c2d7355`. Now each candidate tells the others its revision, and one order, first by a working disk and then by
revision, decides both who claims first and who is handed the shard. A holder gives way to a newer bundle only after 10 s. A slower rollout
costs a takeover and a handback, which keep the setpoints. A longer wait would instead lose every session that begins during it.

That still lost the session in which a running home *reloaded* an older bundle, 6 of 24 times in [the day with every fault](failover.md#every-fault-in-turn): the changed bus
had restarted long before the handover. Handing over first would need a host to keep two bundles. But the host can tell from the revisions, so it now refuses.
Random faults still force such reloads, since a bundle can be newer than a host's own and yet behind its standbys'.

The audit found a hole in this, with `audit/run aimed`. A home that came back with an old bundle acknowledged the copies of buses that it lacked, and dropped them. After its reload it was handed
those buses without their records, so they released their devices. A holder now sends every record again when another candidate's revision changes.
A review found three orders of events that still leave a host without some records, as an old disk would: the holder dies just as the home reloads; a stale host reloads while it holds the shard; or, after `--refill-groups`, a new standby reloads before the holder. All three [are mended](bugs/a-takeover-lacked-records-that-live-hosts-had.md).
We have not reproduced or mended them.

## A shard that waits for its disk

With standbys a controller starts only from durable records, so on a full disk a shard can hold its lease for long with no controller. In the audit one
did so from 2.8 s before a forecast until 18 s after it. Every *controller* of the tree had then started after the issue, so five buses rightly reported
`in_doubt` without a vote. The guess that uptimes had been misjudged was wrong. But the host knew more than its controllers: under its lease nobody else could have voted for those
buses. So a controller is now booted as of the moment at which it was due, and the wait is to it a pause, which it has to bear anyway.

## What the simulator found once it ran this code

Seeds are those of `feederwide sweep`, at the commit named. [Stamps of the boots](clocks.md#boots-by-the-trees-time) later took up the kinds that were left failing here.

| seed | what happened | what was done |
| --- | --- | --- |
| `--failover` 2, `c2eab92` | a host that woke after its lease had ended gave its queued datagrams to the old controllers | mended |
| 242, `fa01988` | a host whose wall clock was 16 s behind took the newest forecast to be from the future, and held the one before it | both are held, and the controller judges them |
| `--failover` 2404, `3676e56` | takeovers left a whole tree on one host, whose wall clock was behind, and it committed a session twice. Each simulated *bus* used to have a wall clock, which hid this | a host corrects its clock by those of its groups |
| `--failover` 23, `ff6e39d` | of three hosts one was down and one had a clock that was ahead, so every bus was in doubt without having voted | two clocks cannot tell which is wrong. The check allows it for just those sessions (`undatable`) |
| `--failover`, 129 of 100,000 at `404356e` | every bus was in doubt without having voted, because hosts believed one other clock that was ahead, or had been until a moment ago | a host believes a single other clock only while it stands in, and `undatable` lasts 10 s past the fault |
| 49207 and others, `404356e` | a bus whose clock had stood still took a forecast for older than its boot, and could not tell a restarted bus that it had not voted | left failing: promise 3 says `failed`. The check no longer excuses the stopped bus itself for forecasts issued after the stop |
| 27156, 29433, 47458, 66086, `404356e` | buses whose old bundle cut their tree smaller were in doubt without a vote, about an earlier session or one that the whole tree then committed | left failing |
| 22715, 28567, `--failover` 167119, `404356e` | a session is missing from the record, after faults of clocks or bundles at every bus that it reached | left failing |
| 204342, before `63ef472` | the centre's clock stood still for 59 s. Until a link has learnt of that, it takes the centre's datagrams to be 59 s old, so one neighbour took the tree's time to be that far ahead, and dated the next forecast by it | left failing. Clocks are compared again every minute and with each forecast, so with two more sessions added to the case, both are applied. A link that finds a jump should have its clocks told again |
| 27370 and others, `404356e` | the only buses that a forecast reached refused it, because their clocks were behind | the client was told. The session is `withheld`, if a fault of that very bus explains each refusal |
| the kept case `clock-jump` | it had passed by luck, and failed on 1 of 30 other seeds at `d06a5ea`. The one datagram that told a link of a jump of its clock could be lost | the report is repeated |

## What it costs

Processor time for two sessions on 6,000 buses (`feederwide generate CASE --buses 6000 --sessions 2`, then `feederwide sim CASE --threads 4`),
once each on a machine that was oversubscribed about twice. The later commit also runs the real supervisor of devices, which reads before it writes.

| | `d06a5ea` | `7142a7a` | events, in millions |
| --- | --- | --- | --- |
| a host for each bus | 53 s | 63 s | 9.6 and 9.7 |
| `--machines 50 --failover` | 81 s | 109 s | 13.1 and 9.6 |
| `--machines 500 --failover` | 106 s | 151 s | 23.1 and 20.1 |

We had hoped for no loss. A profile showed allocation first, and then searches among the buses' large structures, which small tables now replace.
