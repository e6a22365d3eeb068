# Open faults that two runs show to have no fix

Each row has two runs in which the buses that must act see the same, and must act differently. So a change can only move the fault from one run to the other. The last column says why it stays where it is.
These are arguments, and nothing in them was built. [One such argument was wrong](bugs/a-successor-left-no-trace-of-its-commit.md), because an earlier step could make the runs differ, so most rows say which earlier step was considered.

| fault | the run that has it | the other run | why it stays |
| --- | --- | --- | --- |
| A switch that closes by itself joins two sessions | A recloser joins two trees. | It stays open. | No controller reads a switch. One that did would learn of it only after the buses were adjacent. |
| A late write puts a device back | A write is held in a gateway, or its machine is paused just before sending, for longer than any wait. | It was lost. | Modbus has no conditional write, and a pause can follow any check. Waiting for ever would let one lost write stop a tree. |
| A tree whose clocks all stand still commits late | Every machine is paused just before the decision is taken. | None is. | A device's timer would show a long pause, but the pause can follow that reading too. |
| A wiped tree commits a session again, or calls it failed | Every disk is lost, most clocks go back to before the issue, and the forecast is repeated. | A new fleet gets its first forecast. | Setpoints in the devices would tell, but only for `revert_s`. To refuse on that evidence would also cost a wiped tree with right clocks its next session. A client that marked its repeats would tell too, but a datagram or a broker can repeat one unmarked. |
| A former copy calls a commit failed | It is cut off from its neighbours and its devices, and has been replaced. | It has not been replaced. | Promise 3 asks `failed` of the second, which is within the fault model. |
| A woken machine writes or renews an old setpoint | It was paused with its clocks, and its successor cannot reach the device. | It was not paused, and its neighbours have died. | A mark that never comes round would not help, since the successor makes none. |
| Old bundles with old disks join two sessions | A switch is undone so on every host. | It was never made. | No host has anything of the change. The publisher has, but the ends of the line meet before any forecast. To release all that is found after each restart of a whole tree would mend it, and break promise 3 for one power cut. |
| A late forecast is refused, and no bus logs it (seeds 57005222 and 473001161) | Two clocks are left, and one is behind. | One is ahead, and the forecast is from the future. | To take the second would shut out all sessions until its time. The client is told of the refusal. |
| Buses release for a switch that is over (seed 57002641) | Their host wakes, and reads that its section has no supply. That has been undone since. | It has not been, and the link is cut. | The section was without supply in both, and the buses would have released had they been awake. |
| Devices stay released after a commit | The host's only neighbour dies between the release and the new setpoint. | The host has been replaced, and the tree has moved on. | Writing would break promise 2 in the second. |
| A former copy is believed (seed 671034535) | A successor has run and is silent now, the neighbour has forgotten it, and neither a device nor a host has shown it to the former. | The neighbour was only down, and has lost its disk. | A survivor that restarted whenever its only witness did would make one fault of that kind count as two. [Each earlier sign is used now.](bugs/a-wiped-bus-took-a-former-copys-word-for-a-failure.md) |
| A new fleet waits too briefly for a former one's setpoint | The old bundles are lost, and the silent device has a timer of an hour. | It has one of 30 s. | Only the device knows. To wait for the longest that a bundle allows would leave its neighbours without setpoints for an hour, in each fleet that is made without old bundles, and again after each lost disk. Timers in other devices say nothing of another host's. |
| A silent device has its whole rating as its range (seed 3600000029) | The whole tree has restarted with sound disks. | All its disks are old, and a later commit has given the device any setpoint. | A narrower range would break promise 1 in the second. The bus could withhold its vote until the timer has run out, but that takes up to 50 of the session's 60 s. |
| A session is missing from a log | Only joining buses had the forecast, and their disks are lost before they can say what became of it. | It was never sent. | To log it on receipt would leave a forecast on record with no outcome, since no host has anything of it afterwards. |
| A bus releases with no new commit | It has lost its vote in a changeover that it had finished, and the neighbour that awaits its release has forgotten that too. | It had not released, and its devices have the session before. | A device does not show its session. Not to release would break promise 2 in the second, or hold the neighbour up for good. |
| A holdover ends with a restart | Its host restarts in a split, and finds its own mark. | A successor has come and gone in a long outage, and the marks have come round, or the disk is old. | The end of a holdover is counted in renewals, which an old disk would count again. A successor could then wait for no bounded time. |
| A bus that has not voted is in doubt | Its monotonic clock stands still before the tree's first session, while it hears no other host. | Its wall clock was behind at the boot and is put right, and the forecast is one that the tree has committed and forgotten. | `failed` would be untrue of the second. |

The same holds for [a restart in a split, and a split of over six minutes](bugs/a-split-network-dropped-every-setpoint.md), and for [a split just after a takeover](bugs/a-moment-of-contact-ended-a-holdover.md#what-is-left).

## What the last row leaves open
Once the bus hears a neighbour that has run on, the runs differ: that one's stamp of its boot needs no moving. The bus moves it all the same, since it cannot tell which of the neighbour's stamps were told after the clocks were compared again.
The stamps and the clocks travel in different lanes, so a new report of the clocks can arrive ahead of a moved stamp. Trusting the stamp in that gap could commit a session twice, to spare one report of doubt.
A sound fix must put the round of the comparison into the stamp's message, which changes the wire. It was not built.
