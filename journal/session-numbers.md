# Session numbers that jump

**Problem.** A bus follows the highest session number that it hears of, and never goes back. One post of session 4294967295
to one node therefore spread through the tree and shut out every later forecast. The only cure was to wipe every store at once.

A limit on jumps must not stop three things that look like one: a tree that was off for a month (8,640 sessions), a new
fleet that starts at a large number, and a wiped node that knows no number at all.

**Options for the limit,** weighed by argument.
- *A fixed largest jump.* To allow for years of downtime it must be about a million, which lets most typing mistakes through.
- *Believe a number only when the bus's own client has posted it too.* A bus must hear of sessions whose forecast it
  lacks, to name itself as the cause and to use a provisional forecast.
- *A limit that grows with time,* by one session a second since the last forecast was issued, plus 100. Chosen. After
  five minutes it allows 400, and after a month 2.6 million.

A wiped bus learns the last time of issue from its neighbours. Our first draft counted from when a bus *heard* of its newest
session. A bus that was wiped while the tree was off would then have refused the first forecast after a month.

Any limit can leave a bus behind, for instance one with an old disk after a deliberate jump. It would refuse its neighbours and
its client for ever. So a number that the client and a neighbour both give, within 100, is believed.

A refused message is kept and looked at again, because a neighbour sends its state only when that changes.

**Options for the way back.**
- *Carry on above the wrong number.* It needs nothing, and the runbook tries it first. A client may not be able to.
- *An offset between the client's numbers and the tree's.* Every status, log and record would have two numberings.
- *An era in front of each number.* Clean, but it changes every message and saved record, for a rare mistake.
- *A command that edits the store.* All nodes would have to be stopped together, or a neighbour would bring the number back.
- *A fixed limit in `node.toml`.* Chosen. A node that starts with it drops the records above it, and refuses neighbours
  above it. To the protocol that is a restart with an older disk and some links cut, which the model check already
  covers. So the nodes can be done one at a time, and the same setting allows a deliberate jump.

The dropped records are overwritten on the disk. Votes stay in their slots until a later session has as many, so they would
otherwise come back when the setting is removed. The price is the iterate of a bus that had taken the wrong forecast.
