# One stall made a gateway's devices too slow

Brought by the fix for [D12](healthy-devices-were-left-out-for-want-of-connections.md), and found by the audit (`gale`, seeds 436710 and 436711).

**How it showed.** After a gateway had stalled for a few seconds, healthy devices were left out of every session for minutes: "it answers too slowly: a reading takes 142.7 s".

**Cause.** A gateway that is slow to get round to some connections looks like one that ignores them. One such event limited it for ten minutes, perhaps to one connection.
A reading's time is multiplied by the number of units that share a connection.

**Fix.** The two cannot be told apart at the time, so a new limit is believed for only 5 s. If it shows again as soon as it is exceeded, it is believed for a minute, and then for ten.
A stall that lowers a known limit begins at 5 s again.

That brought a bug. When the 5 s ended in the middle of a round, all the waiting units were let in and turned away again, and some ran out of attempts. With one connection, 30 ms a request and two dead units,
two or three of the 16 healthy ones went unread in four rounds of four, and none with the former ten minutes. A unit that is let in like that now gets its attempts back (`no_unit_runs_out_of_attempts...` in `gateway.rs`, which counts them).

**Cost.** A real limit is found three times before it holds for ten minutes. At a gateway that ignores connections, each time takes two timeouts of 2 s:
the first two rounds of 18 units took 10.5 s, and later ones 4.8 s.
A gateway that is still stalling when it is tried again is limited for the longer times.

**Tests.** `a_gateway_that_stalled_once_is_soon_trusted_again` in `crates/daemon/node/src/devices/sunspec/tests.rs`, and those in `gateway.rs` beside it.
