# A backup gave a shard two holders

Found by trying the operator's commands on real processes.

**How it showed.** Bundles from before a regroup were restored, changed and delivered. The nodes refused the reload, but the files stayed, and after four restarts three shards had two holders.

**Cause.** Only a reload compared the groups' numbers. `change`, `install` and a start did not.

**Fix.** All four compare a group's `Seating`. The operator's way on is to copy the hosts' bundles back. It costs nothing.

**Test.** `former_groups_do_not_return` and `bundles_from_before_a_change_of_the_groups_are_not_changed`.
