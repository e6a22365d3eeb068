# A stranger's handshakes took the controllers' time

Found by a reading of the threat model.

**Seen.** The threat model admitted that a flood on the port for IEEE 2030.5 could fail sessions.

**Cause.** Handshakes run on the node's one thread, and nothing bounded their rate.

**Fix.** They take turns, 50 a second, except for four after each that has shown a client at that address. A stranger behind the same load balancer gains only those.

**Rejected.** Another thread does nothing for a host with one core.

**Cost.** After a start, the last of 128 clients waits 2.6 s.

**Test.** `a_flood_of_handshakes_is_rationed_and_holds_no_client_up`.
