# Anybody who reached the API could read the whole network

Found by the review of 0.2.0's security.

H9.

**Seen.** Without a credential, six nodes gave away 199 of 199 lines and the powers of all 150 devices. The publisher, which must reach every node, thus saw what the threat model said it did not.

**Cause.** Only writes needed the token.

**Fix.** Without a token a node tells how it is, and no more: `http/access.rs` names the fields that stay, so a new one is withheld. Two tokens follow from the bundle's. The publisher's can post and read the history,
and the reader's can read everything and post nothing. Each is for one host, since a token for the whole fleet would let any host read all the others.
Refusing all reading was rejected, because probes, the alerts and `status` need no secret to tell that a node is unwell.
The first fix left the `residual` open, which after a forecast is the share by which a bus's load has changed: for a customer who went from 1 to 2 to 4 to 1 kW, a stranger read 0.5, 0.5 and 3. It needs the token too.

**Test.** `lines_and_powers_are_shown_only_to_a_reader_and_a_reader_cannot_post`.

**Cost.** Other clients need a token for links, setpoints, reasons and the history. Prometheus needs a job for each host to get the powers. The numbers and states of buses and devices are still open.
