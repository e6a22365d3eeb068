# Rejoining the iteration after a restart

**Problem.** A restarted controller must never put stale or reset values into a newer session. But an old disk looks
exactly like a current one, and all the buses of one machine can lose their disks together. A blank bus that spoke at
once would tell its parent that nothing lies behind it, and the whole path to the source would re-solve for that.

**Options.** These were weighed by argument; only the last was built.
- *Count restarts on the disk.* A rolled-back disk repeats a count, and old datagrams become valid again.
- *Wait to hear every neighbour's iterate.* Two adjacent blank buses wait for each other for ever, and so does a
  network at its first boot.
- *Wait for a while, then speak.* Any timeout is a guess about the links, and a wrong guess breaks the promise.
- *Speak on a port once all the other ports have answered.* In a tree this cannot deadlock, and it needs no timer.

**Choice.** Lives are named by random numbers and accepted by challenge (`crates/core/link/src/handshake.rs`). After that a
bus says *unknown* on each port until all its other neighbours have given a real answer, so a blank stretch fills in
from its live edges. At the first boot the answer is *cold*, which spreads from the leaves while the centre is being
found, and so costs the first session nothing. A bus with a checkpoint of this session or the last does not wait for
neighbours that are restarting too: it still has their values.

Iterates carry their session. A bus ignores older ones, and does not speak to a neighbour in a newer one. Either rule
alone passes the test with an old disk, and removing both fails it. Both stay, since only the first stops a value
that was already in flight, and only the second keeps a stale value off the link.

**Cost.** With 1% of the reference case's controllers killed in the first 20 s and back 2 s later, 12 of 12 warm
sessions on `field` applied in time. The means were 31.6 s at noon and 30.9 s in the evening, against 30.8 s and
29.6 s without the faults.

**The bound on staleness** is on acknowledgements, and not on silence: a bus stops stepping once a neighbour has
acknowledged none of its iterates for 10 s. A quiet neighbour's last value is not stale, since it would have sent any
news. What must not happen is that a bus runs on while its neighbour works from a value long left behind.
