# A restored snapshot, a one-way delay and a lying controller

Who found it was not recorded: the documents of 0.2.0 already had it.

K53. The threat model admits these, and none can be mended.

**A restored snapshot repeats its counters.** No nonce is reused, since AES-SIV takes none: a repeated counter shows only whether two datagrams are identical. Take one run in which a machine is paused and a datagram is
held back, and another in which the machine takes that datagram, and is then restored from a snapshot made at the pause. Its memory, disk and clocks are the same in both. It must take the datagram in the first, so it takes the replay in the second.

**A one-way delay.** A link with 2 s one way and none back looks, from either end, like one with 1 s each way and a clock that is 1 s off. So an age can be wrong by half the delay.

**A compromised controller** may lie about its own loads and meters, which nobody else sees. Its neighbours get the same messages as from an honest one with those loads.
