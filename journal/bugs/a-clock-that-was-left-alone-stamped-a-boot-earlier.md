# A clock that was left alone stamped a boot earlier

Found by the sweep, in seed 6600001928 with `--caps`.

**How it showed.** Both hosts of a tree lost their disks just after a commit, and one's clock was 21 s behind. They rightly reported doubt. The other host's buses were then switched out and in, and the first reported the commit as `failed`.

**Cause.** An earlier stamp of a boot replaces a later one if the host's own clock agrees with the tree's time. A clock that is alone always does. So the boot moved to before the issue, and the bus took itself for one that had never voted.

**Fix.** That agreement counts only among as many clocks as made the stamp, or among three.

**Cost.** A stamp that was too late stays so in a tree that has shrunk to one or two hosts, which can only leave doubt about sessions from around the boot.

**Test.** `kept::changes::a_clock_that_a_switch_leaves_alone_does_not_stamp_a_boot_earlier`.
