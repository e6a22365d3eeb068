# The audit misjudged long bodies, lost leases and rests

Found by an auditor, with `audit/run --seed 472600`, as were [three other stale checks](three-checks-of-the-audit-failed-correct-runs.md). The nodes had done what the manual says.

**A body that was not too long.** The audit left out the 8 KiB for each bus with phases, so its body was rightly taken, under a far higher session number. That spoilt all six `unbalanced` trials and the three of `Taps`.
It is now one byte over [the limit](../../docs/operate/publishing.md) for these too.

**A crash that lost the report.** `make_absurd` chose a node that had no load, and the crash cancelled the trials that were waiting. It now chooses among those with a load. A trial or check that crashes is reported as broken, beside the others.

**A host without its lease.** With three of five hosts dead, one showed `in_doubt` 57 s into a session. It ran no controller, so its logbook had no report, and `holders_report` read only that.
If the lease has ended, the status now counts too, by the same deadline.

**A device that rested.** A session left out a device that had been back in reach for 5.7 s. The outage was not the cause. Half a minute earlier the audit had held up two writes of one setpoint, for 5 and 7 s.
Two failed tries count as a refusal. The device already had the values, so its rehearsal passed, and it began [a rest of 30 minutes](../../docs/operate/devices.md#devices-out-of-reach), which a takeover ended.
That is read from the device's writes and the supervisor's code, since the node's log had stopped naming devices. The check excused late writes for 19 s, which happened to cover the first two of the three sessions.
An excuse for that rest was added, and removed again, since its second reader found it looser than the check had been. So the check still names such a device, and this is an open bug.

The node cannot tell such a device from one that hangs whenever it is switched on, which would void every proof that counted on it. So two late writes can cost a healthy device half an hour at its fallback (`known_issue_a_healthy_device_is_rested_after_two_late_writes`).

**A meter that nobody believed.** No record of `Shedding` had a write that sheds, which showed when its forgery passed the check. The audit's meter called itself model 201, of one phase, and gave the power of three.
Since dcca070f a node calls that `absurd`. It is now model 203, and the three trials had 3,170 such writes.

**Tests.** The record of the lost lease passes when checked again. One of the `NEAR_MISSES` shows its doubt after 63 s, and still fails. Shown after 60 s, it passes. [The results](../audit.md) have the rerun.
