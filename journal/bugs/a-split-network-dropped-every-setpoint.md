# A split network dropped every setpoint

Shown by the outside audit of 0.2.0's promises. Who first found it, before 0.2.0, was not recorded.

P5, X19 and K41.

**How it showed.** With standbys, no host heard any other for one session. All 24 devices fell back, 0.0108 pu over the limit, and no host showed any bus.

**Cause.** A host did nothing at all for a shard once its lease had ended.

**Fix.** Until it hears of a successor, it shows each session as `in_doubt` at its deadline, and so does the shard's home. It also *holds over* (`host/src/holdover.rs`):
for six minutes it renews each device that has had its own mark without a break. That covers the deadline of the next session, whenever the split begins.

The trap is a site whose router fails. Its host reaches the devices and nothing else, just as in a split, and its standby reaches neither. The standby cannot tell that from a site
that has lost power. We tried four designs on five hosts, with the middle site lost 60 s before a forecast:

| design | the site is cut off | the site is dead |
| --- | --- | --- |
| no holdover, as before | both sessions are applied, without its devices | the same |
| a holdover, and the standby counts on the timers | **adjacent buses hold different sessions** | as before |
| the standby waits it out, but votes | the commit is **applied in part for 357 s** | the same |
| it waits, and does not vote meanwhile (chosen) | the first session fails and all keep their setpoints. The second is applied after 57 s | the same |

The standby does not wait if it has marked the device [over a setpoint](a-restarted-device-got-the-former-holders-mark.md), if that was left out already, or if every other candidate has granted its lease and [left the devices](a-moment-of-contact-ended-a-holdover.md).

**Cost.** A site that is lost together with its devices now fails its tree's sessions for 500 s, which [allows for pauses](pauses-lengthened-a-holdover.md); the table is from when it was 368 s. So does one device that is out of reach at a takeover, unless the last commit had left it out. After a takeover from a silent host, a release is confirmed up to 2 s later.
In 400 seeds with standbys, curves and meters, 1,549 sessions were applied, against 1,557 a few commits before.

Marking the shard's other devices cannot end that wait. The former holder may reach just the device that the standby does not. It then sees what it would in a split in which the others have died, where it must go on renewing,
and the standby sees what it would if that host and device were dead.

**What cannot be mended.** After six minutes the devices fall back. A standby cannot tell a dead site from one that is cut off, and must commit at some time, or one lost site would stop its tree for good.
A holder cannot tell being cut off alone from a split in which nobody has a majority, since one that heard every candidate would have a majority itself. So it must stop before that time in both. Without standbys there is no such limit.

They also fall back if the host restarts in a split. Take a restart 20 s into it, and one just before the standby's wait ends, from a disk and with a clock that are as they were at 20 s. The device holds the same mark,
and no other host is heard. Renewing is right in the first, and breaks promise 2 in the second. So a count on the disk does not help.

The report is in the status and the metrics, but is no event in the log, since the bus has no controller.

**Tests.** `in_a_split_network_every_bus_keeps_its_setpoints_and_reports_the_session`, `a_site_that_is_lost_with_its_devices_fails_sessions_until_those_have_surely_fallen_back`,
`known_issue_a_split_of_over_six_minutes_drops_the_setpoints` and `known_issue_a_host_that_restarts_in_a_split_drops_the_setpoints`.
