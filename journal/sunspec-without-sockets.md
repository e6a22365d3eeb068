# SunSpec without sockets

The SunSpec driver is a crate of the core. It waits only for a `Line`, which gives it Modbus calls and the time. The daemon gives it a socket, and the simulator a map of registers, so sweeps with `--device-request-ms` run the code that ships.

## The problem

The driver's 2,794 lines were tied to tokio, and no sweep ran them. The simulator had an imitation, in which a setpoint was two writes and a reading always took 11 requests. The order of the real writes is part of promise 2, and only scripted tests saw it.
The driver's tests of states slept for 5 s of real time each.

## Options

| option | verdict |
| --- | --- |
| a state machine written by hand, as elsewhere in the core | not built. A changeover is about 70 requests, with branches between them. Each `await` would become a state, and the order of writes would have to be found right again |
| the daemon's code on a simulated tokio | not built. It would cover the gateways too, but brings a second scheduler into a simulator that has its own, and leaves the driver outside the core |
| `async` functions over a trait, polled without a runtime | chosen. The compiler makes the state machine, and the code that orders the writes moved almost unchanged |

The library's client needs a connection that can be cloned and shared, and its discovery was the cause of [two faults](what-a-device-is-found-with.md). So only its definitions of the models are still used.
Sockets, the turns at a gateway and the fuse stay in the daemon. The simulator does not run those.

## The same writes

Every write request of the driver's 78 tests was logged before and after the move. 43 tests write, 1,053 requests in all. After the move, 41 logs were the same byte for byte.
One had the same requests in another order, since it drives four devices at once. One had a request more: function 6 is now tried after function 16 is refused.

The tests of registers then moved to virtual time. The 81 that the new crate had at that point took 0.6 s.

## Simulated registers

Devices differ by their numbers: `WSet` or a limit in model 704, model 123, curves in model 705, and a write over two switches that is taken or refused.
A device holds a session for as long as any one of its functions is in force, which is the strict reading of promise 2. What it gives comes from its registers, so a wrong value is a wrong setpoint.

With no time for a request, devices still take a whole order at once, which large cases need. The same 200 seeds at 200 ms took 27 s of processor time with the imitation, and 42 s with the driver, once each on a busy machine.

## Can a sweep fail?

Each bug was planted in the driver, and 30 seeds were run with `--device-request-ms 200`.

| bug | failing seeds | first finding |
| --- | --- | --- |
| none | 0 | |
| `VarSet` is counted in the wrong scale | 12 | promise 1: the plant is beyond its limits |
| a renewal writes nothing | 29 | promise 3: a device fell back although nothing had failed |
| a release leaves reactive power on, and does not notice | 27 | promise 2 |
| no check before a write | 0 | |

The last needs a pause in the middle of a changeover, and a successor meanwhile. The driver's own tests place one after every write.

## What the first sweeps found

**A renewal can switch a revert value on.** If the timer runs out between the check and the write of the switch, the device has already taken its revert value, often 0 W, and the write puts that in force.
The next reading shows it, and the setpoint is written again. Modbus has no conditional write, and the device had fallen back anyway, so this stays, with a test that is expected to fail. The simulated device does not count that value as a session's.

Two findings were mistakes of the simulated device. A meter that gave no number was shown as 0 W, so healthy devices were judged to deliver nothing, in 18 of 30 seeds with meters. I first blamed the real driver's slower visits.
And a cap that was left from shedding was shown as another setpoint.

**A lease can end between two writes.** On fleets with witnesses, a witness that dies or pauses during a slow device's changeover stops the driver halfway. What is left is not renewed, so the device falls back by its timer, although its own host is up.
That is half a setpoint, as after a kill, and is [now released](bugs/a-kill-left-half-a-setpoint.md#halves-that-a-live-host-left-alone). The imitation could not show it, since it made a release in one write.

At 200 ms a request, 1 of 300 plain seeds failed, and 5 of 160 with `--curves --caps --meters`. None of 60 with steppers did, nor of 40 with `--failover`.
Four of the six (128 in both, 140 and 153) are that fault. In 104, a switched-out inverter with a curve took longer to read and release than the 10 s that the check allows. In 137 a load that answers again stays left out, which is not traced.
