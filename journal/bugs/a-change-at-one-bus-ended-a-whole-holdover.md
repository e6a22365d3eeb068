# A change at one bus ended a whole holdover

Found by checking records of real processes against the promises.

**How it showed.** One bus of a dark site was changed. When the site was heard again, and its standby still missed the devices, a battery two buses away fell back with no session.

**Cause.** A successor could only tell a former holder that all its setpoints were of no more use.

**Fix.** It names the devices that it has to release, and the former holder leaves just those. They stay among the unclaimed ones, so a drain still waits for them. With over four, the whole holdover ends as before.

**Cost.** A former holder says only of a whole shard that it has left the devices. So while it keeps others up, the changed bus shows `released` only after the holdover, as it would if the site had stayed dark. There is one new remark on the wire, which 0.3.0 passes over.

**Why a commit still ends a holdover.** Release 0.3.0 said that it lasted until a successor reached the devices, but ended it as soon as one was heard. Promise 3 keeps setpoints only while no session commits.
To renew them after a commit would leave the adjacent buses without theirs for eight minutes more, and keep no promise.

**Test.** `holdover::a_change_at_one_bus_ends_no_holdover_at_another`.
