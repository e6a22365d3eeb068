# A successor left no trace of its commit

Found by the sweep, in seed 571008397.

**How it showed.** Without standbys, a host was replaced while it ran. Its successor took the centre's decision, and died within 0.6 s. The centre lost its disk, and met the former copy, which vouched that no decision had been taken. The session was committed again, with other setpoints.

**Cause.** A former copy learns of a forgotten successor from the marks in its devices. That left two gaps.

1. A successor could take a decision before it had its lease, and vote before it had marked a device.
2. The former copy answered a restarted neighbour while it was still reading its devices for that mark.

An earlier entry called this case [unmendable](a-restarted-neighbour-believed-a-former-copy.md). That was a wrong guess: it took for granted that the successor had left no mark, and the successor can see to that.

**Fix.** After a start, the buses that share a lease neither vote nor take a decision until one of their devices is marked, or all have failed. And a host that meets a restarted neighbour after a gap in its lease sends it nothing until its devices have been read.

| not built | why |
| --- | --- |
| A host never vouches after a gap in its lease | Any host with one neighbour has such a gap whenever that restarts. One restart would then leave a changeover unfinished |
| Only if the neighbour's disk is empty | The same for one lost disk, and an old disk would still deceive |
| A successor is silent on its links until it has marked | It gains no lease while any adjacent host is down, so it could name no cause of a failure |

**Cost.** A host that restarts in a session votes one mark later, and takes a decision about 6 s later. It could not have released before that anyway. A restarted neighbour waits for one reading, or one timeout.
In 2,500 seeds from 3100001000, 7,232 sessions were applied in time, against 7,236. Seed 3100002476 now fails its last session, as the former build does if its faults last 1.6 s longer.

**Left, and why no design can mend it.** The copies may share no device that both reach. Take a run in which the former copy was only cut off, and one in which a successor ran meanwhile and is silent now. Its neighbour has lost its disk in both, and all that is alive sees the same.
To refuse that copy in the first run would let one lost disk stop a tree, until an operator vouched for the host.
Seed 671034535 is of that kind: its successor is paused before it has a lease. It has neither voted nor taken a decision, so the neighbour only takes an iterate of the former copy.
The same two runs, seen from a former copy that hears nobody, are why that reports `failed`: promise 3 asks that of a host which is only cut off.

**Tests.** In `second_copies`: `a_successor_takes_no_decision_before_a_device_shows_it` and `a_former_copy_reads_its_devices_before_it_answers_a_wiped_neighbour`. `a_device_that_waits_to_be_marked_holds_up_no_other_tree` guards the wait. The seed is `kept::two_copies::a_former_copy_lets_no_wiped_centre_commit_a_session_again`.
