# One wrong wall clock

**Problem.** A forecast says when it was issued. A bus subtracts that from its wall clock to get the forecast's age, which it
needs twice. The age starts the 60 s deadline. And only a forecast that was issued after the bus's boot may start a session,
which stops a tree that has lost every disk from committing an old session again. An outside audit found two holes. The time of issue
was optional, so the second protection was too. And the tree's deadline is the earliest of all buses', so one host whose
clock was 55 s ahead failed every session. A clock that was *behind* was worse, and nobody had noticed: it makes an old
forecast look new.

**Options.** Only the last was built; the others fell to the counterexamples given.
- *Ignore wall clocks, and count from the first arrival.* A forecast that is repeated to a wiped tree then starts anew.
- *Have the client send an age instead of a time.* A post can wait for a minute in the socket of a frozen node.
- *Learn the client's clock from earlier posts.* A wiped node has no earlier posts, and that is the case that matters.
- *Take the latest of the buses' opinions of the start.* That forgives a clock that is ahead, and believes one that is behind.
- *Count votes for "too old" on the way to the centre.* It comes too late: each bus also reports `failed` by its own
  opinion. And a host with most of the buses would have most of the votes.
- *Correct the clock first, and leave the protocol as it is.* Each bus uses the median of five hosts' clocks.

**Choice.** A median cannot be computed along a tree in bounded space, but the five least hashes of host names can, and
duplicates do no harm. So a host counts once, whether it runs one bus or ten thousand. Differences of less than 3 s count
as none. Otherwise the error of each link's delay estimate would add up over 300 hops, and would hurt trees whose clocks
are all right. The readings travel on a third lane of the link, once a minute, and add nothing to a vote.

A bus that has just booted does not know the tree's time yet. It accepts and saves forecasts, and tells the agreement their
ages later. It does not finish catching up before that. The model check has two scenarios with the ages given at the last moment.

**What the sweep found.** We added a wrong clock, by 5 s to 28 h either way, to half of the random fault scripts. The
first 3,000 seeds broke a promise in three ways.
- We had let a bus that hears no neighbour go by its own clock, only for reporting `failed` at the deadline. With a clock
  that was behind and a lost disk, it reported a committed session as failed (4 seeds). Now an unchecked clock decides nothing.
- A monotonic clock jumped forward while a forecast waited for the tree's time, which moved the forecast to after the boot
  (1 seed). Now the forecast must also have looked new on arrival.
- In trees of two buses, a clock that was ahead made both report `in_doubt` without a vote (18 seeds). This one cannot be
  mended. "My clock is an hour ahead and the forecast is prompt" and "the other clock is an hour behind and the forecast is
  an hour old" look exactly the same to both hosts. We believe the later clock, because that can never commit twice. The
  guarantees say so, and the sweep now sets a clock ahead only in trees of three or more.

**On real processes.** Eight nodes ran 120 buses on `field`, and one node's wall clock was shifted by a preloaded library.

| that clock | before (`e2e055f`) | now |
| --- | --- | --- |
| 55 s ahead: a session, once the nodes have been up for a minute | not applied | applied in 2.1 s |
| 55 s behind: every disk is wiped, and the last session is posted again with other rows | committed a second time, at all 120 buses | not committed |
| either: a forecast reaches every node 55 s late | not committed | not committed |

**The client's clock** is the remaining single point. One that is ahead makes forecasts look new for that long, so a
forecast from more than 10 s in the future is refused. One that is behind shortens the sessions, which is safe.
