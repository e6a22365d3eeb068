# Carrying on when devices are out of reach

A device that did not answer used to stay in the problem. Its bus showed `applied`, while the device went to uncapped local control
and the proof went on assuming that it followed. Now the controller leaves it out: the session is solved and proved with the device
fixed at its fallback. Which devices a vote leaves out is part of that vote, so a restart or a standby applies the same plan.

All figures are from `sim` with `field` links and one seed, and [the second check](README.md) found nothing broken. The first session
is not counted. The fault scripts are `examples/faults/devices-*.toml`, and solar devices are capped at 1.5 kW.

## When may a bus vote without a device?

A device that has just been lost still holds its old setpoint, until its revert timer runs out. It must have fallen back before its
bus or a neighbour applies. There are two places to wait for that.

- **Before the vote.** This was the plan: leave a device out once it has surely fallen back. It is commit `7784036`.
- **Before the apply.** The bus votes as soon as a visit has failed. Its release already waits for the timer, and neighbours already wait for
  the release, so this needs nothing new. The timer runs while the votes and the commit cross the tree.

In the hardest case for both, another tenth of the devices is lost just as each forecast arrives:

| waiting | 12,000 buses: applied in 60 s | 1,000 buses: applied, and median time | there, seconds out of tolerance in an hour, and the worst voltage |
| --- | --- | --- | --- |
| before the vote | 2 of 5, after 55 s | 11 of 11, 39.9 s | 284 s, 0.004 pu |
| before the apply | 5 of 5, after 34 to 36 s | 11 of 11, 34.1 s | 361 s, 0.010 pu |

We chose the second, since the first loses the deadline on a deep tree. It has a price that we had not foreseen. On a
shallow tree the commit comes early, and the buses around each lost device then spend up to 29 s under local control and not on their old
setpoints. That is the larger excursion in the last column.

With a tenth of the devices out of reach for good, the 12,000 buses applied 5 of 5 sessions in 29.7 s (median), and in 35.1 s on `bursty` links.

## How soon is a loss noticed?

Renewals come every 7.5 s, and a small tree commits sooner than that. So a forecast makes the driver visit every device, and the bus does not
vote until those that were in reach have answered or timed out. The same visit reads the register steps afresh. A device that comes back during a
session stays out until the next, so that a flapping connection cannot keep moving the problem.

## The revert timer

The documents used to suggest 120 s. The same 1,000 buses:

| `revert_s` | a tenth lost at each forecast: applied in 60 s, and when | 0.2% lost in each period, at random moments |
| --- | --- | --- |
| 15 | 11 of 11, 18.1 s | |
| 30 | 11 of 11, 34.1 s | 45 of 47 |
| 45 | 11 of 11, 50.1 s | |
| 60 | 0 of 11, 66.1 s | |
| 120 | 0 of 11, 130.1 s | 29 of 47 |

The default is now 30 s. With 45 s, a write that went unanswered adds its 10 s and reaches the deadline. With 15 s, a takeover by a standby
would leave little or no time to renew. The price is that a node which is down for more than 22 s can lose its setpoints, and the simulator now models that too.

A new incarnation must assume that its predecessor has just written to every device, and so waited 41.5 s for each one out of reach. A
machine that died 20 s into a session then made it late, even for a device that had been gone all along. But a device that session `n` left out
can hold nothing older than `n + 1`, however old the disk is that says so. The release for `n + 1` now skips it.

## What cannot be mended: a loss after the vote

A device that is lost between its bus's vote and its setpoint never gets that setpoint. The session is committed and every bus applies
it, but it does not count as applied everywhere, and the bus reports that the proof is void. On a deep tree the
votes and the commit need over 20 s to cross, whatever the driver does.

With 18 of 9,000 devices lost at random moments of each period, 2 of 5 sessions on the 12,000 buses counted. With 2 of 750 on the 1,000 buses it was 45 of 47. So
the share of sessions depends on how *often* devices are lost, and hardly on how many are out at a time. A device that is lost later in the period also leaves the proof void
until the next session: in those four hours the 1,000 buses spent 476 s out of tolerance under applied setpoints, by at most 0.002 pu.

## Caps

Leaving a device out is no cure without a cap. In the audit's case of a dead inverter at the end of a weak line, the uncapped inverter alone puts the
voltage over its limit, and every later session fails. Those sessions used to commit, with a proof that was false. Our own first test on real
processes made the same mistake.

A released device has no timer running, so revert values alone do not keep a cap. The driver leaves `WMaxLimPct` enabled at the cap, and lifts it,
under the same timer, only while a setpoint is in force. Because that switch is always on, a new value takes effect at once. So the timer is
started *before* the value is written, or a crash between the two could leave the cap lifted for ever.

## A void proof is reported by the bus that knows

We did not spread it through the tree. That would need another message on every link, and the operator's alert sums over all nodes anyway.
A bus reports it when one of its devices may not be following, and when it has been kept under local control for more than 10 s.

## Not known

No physical device has been driven. That `WMaxLimPct` takes the value of `WMaxLimPctRvrt` when the timer runs out is our reading of model 704, in the driver
and in the tests' devices alike. The simulator's driver makes no late writes.
