# A broker's restart can cost a large fleet a session

Found by the measurement of publishing to 12,000 hosts.

K51. Still open. The session fails safely.

**Seen.** 12,000 hosts took 73 s to connect again, and a `publish` in that time ended with 3 ([the measurements](../publishing.md)).

**Cause.** Mosquitto has one thread, and the TLS handshakes fill it.

**What failed.** The list of 12,000 users' rights was suspected, and replaced by three patterns. With 1,000 clients of such a list, a connection took 2.85 ms of the broker's time before, 3.08 ms after, and 0.2 ms without TLS.
So nothing that `provision` writes can cure it, short of giving up TLS. Publishing over HTTP needs no broker.

**Test.** `known_issue_a_broker_that_is_away_for_the_whole_wait_costs_the_session`.
