# The service, and the history

`feederwide serve` issues one session in each period from a ledger that its copies share. The history is on by default, at one sample in 100 s.

## The problem

Users had to write their own loop. `publish` told only of the delivery, nothing read a battery's charge, and a customer's loss had to be pieced together from each host's raw samples, if anybody had switched those on.

## Two copies

| option | why it lost or won |
| --- | --- |
| No shared state: the period gives the number and the time | Two copies read different charges, so their editions differ and the session fails. |
| A file lock for the active copy | A copy that hangs keeps it. |
| Both always deliver the first one's forecast | It doubles each host's data. |
| **One row for each period, and a claim that is renewed every second** | The row prevents doubling. The claim only saves data, so a woken copy is harmless. |

Only the last was built. In its test the active copy is frozen just after an issue, and the other took over 4 s later with the same session.

The claim later came to depend on [the loop's progress](bugs/a-hung-service-kept-its-claim.md), and on [no wall clock](bugs/a-spare-service-with-a-fast-clock-spoilt-every-session.md). A locked ledger is [left behind](bugs/a-frozen-service-locked-the-other-out.md).

## Data

A region of 120,000 buses on 1,000 hosts with standbys, with one process standing in for all of them on loopback:

| a host's forecast | mean | largest | a month of 8,640 |
| --- | --- | --- | --- |
| JSON | 37.9 kB | 73.6 kB | 0.33 GB |
| as gzip | 9.0 kB | 17.0 kB | 0.078 GB |

A provisional forecast doubles both. Headers and TLS are not counted. That met the budget of 0.3 GB, so no binary format was built. Bodies of up to 12 KiB stay plain, so that small fleets' own subscribers can still read them.
`publish` took 2.2 s in all, and 2.9 s with 50 hosts dark, whose standbys answered for them. The service issues 5 s later while any host is dark, since it waits that long for charges.

A node holds its answer about a session's outcome until there is one, since polling would cost a TLS handshake each time.

## The history

The released `/v1/history.csv` keeps exactly its columns. The new ones show in `/v1/account.csv`, which the node sums by quarter of an hour, so a ninth of the rows cross the link.
100 s is the longest round interval that leaves no gap of two minutes for the planning of high sun. For 420 devices, as 1,000 buses have, it writes 164 MB a day by the kernel's count. 300 samples took 32 syncs, which is about 90 a day. A `[history]` table keeps its 10 s.

Samples were first timed from the node's start or reload, so each of those dropped up to 100 s from the account. In a trial with two restarts and a reload, a device that an order had held at 0 for 160 s had no row for that.
They now go by the time of day, so every host samples at the same moments, whenever it started. Those lie 10 s before the round times, since a sample on them would meet a changeover every third time. So the service's changeovers are never sampled.

Nothing measures the sun above a cap. So curtailment is the forecast less the cap, and counts only while the inverter is measured at that cap. A bus does not know which limit bound, so `why` stops at `setpoint`.

## A wrong guess

A session was first begun in any period with a fifth left. With the tutorial's 5 s, the next one then cut it short, and it was reported as unknown. It now needs 75 s, or half the period.
