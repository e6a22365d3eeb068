# Healthy devices were left out for want of connections

Found by the reviews of 0.2.0's device driver and storage.

D12 and S1.

**How it showed.** Behind a gateway that takes four connections, four of eight inverters were left out of every session. So were 487 of a node's 1,496 devices, under a limit of 1,024 open files.

**Cause.** A forecast has all devices visited at once, each over its own connection, and one refusal lasted the session.

**Fix.** A gateway that refuses or closes a connection while it serves others is limited to those for [up to ten minutes](one-stall-made-a-gateways-devices-too-slow.md), and its units take turns, meters and steppers too. Units that have failed
share one place, so that they cannot starve the rest. The node raises its limit of open files, and uses at most half of it for devices.

One connection for each address would be simpler, but each dead unit would then hold up all the others for 2 s.

A gateway that accepts a surplus connection and ignores it at first looked like a dead unit. So a unit whose connection brings nothing tries again, and first repeats there a read that another unit has just answered.
If that gets no answer either, while the gateway serves others, it is limited to the connections that were open before.
If a dead unit had the only connection, none has answered, so retries are spread at random until a live one is first.

**Cost.** Beside live units, a dead one is first found after two timeouts of 2 s, and not one. A gateway that ignores connections costs as much once in ten minutes.

**Tests.** `units_take_turns_at_a_gateway...`, `they_do_so_too_if_it_accepts_surplus...`, those named `a_dead_unit_...` and `they_also_take_turns_at_the_open_files...`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.
