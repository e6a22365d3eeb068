# An epoch that was chosen twice kept a standby from granting

Found by the sweep, in seed 57105480 with `--failover`.

**How it showed.** All hosts were up, and two calm sessions failed since "a host that has fallen silent may still be renewing" a removed device. Unseen, the shard's lease also had no spare member.

**Cause.** Two of three hosts had lost their disks, and the home's clock was behind. It chose the very epoch that its former process had had. The third host grants no epoch to two claims, and said so. But the holder gave its lease up only for a *higher* epoch.
The test's name blamed the move of a device, which was a wrong guess: that only made the missing grant matter.

**Fix.** The holder also claims anew if a standby names its own epoch as the obstacle.

**Cost.** A standby that has just woken can name that epoch against an earlier claim. The holder then claims once more, and holds over meanwhile.

**Test.** `kept::changes::an_epoch_that_is_chosen_twice_keeps_no_standby_from_granting`.
