# A replayed datagram was forwarded again

Found by the review of 0.2.0's security.

**How it showed.** 5,000 copies of one request to forward had a standby send 20,000 datagrams. A stranger could replay a recorded one.

**Cause.** Unlike a message, that request had nothing to show that it was fresh.

**Fix.** It echoes the receiver's stamp, and counts for 6 s. The receiver remembers its tag for that long, up to 65,536 for each sender.

**Cost.** Up to 18 bytes more in each such request, in wire version 5.

**Test.** `a_request_to_forward_is_carried_out_once_and_never_late`.
