# A restore moved a bus, and took shards back

Found by tests of the operator's tools on real processes.

**How it showed.** A bus had been added since the backup, on another host than its parent's. After the restore, `change` gave it to the parent's host without a word.
If its real host missed the question, both drove it, and adjacent inverters held different sessions for good. And with standbys, a `change` that could not ask the hosts wrote bundles that they refused, which no later `change` mended.

**Cause.** The hosts were asked for one number, their newest revision. It tells neither which buses they run, nor that one shard is ahead within a bundle that is otherwise newer.

**Fix.** The status has `own_buses` and `shard_revisions`, and `backup.rs` brings both into the roster before a change is planned. A `sites.json` that was copied back counts too.
If the bundles are behind and lack a bus, `change` refuses until every host has answered.

**Dropped.** A first version took every silent host to be ahead. That would release its devices needlessly, and left the second case. Its standbys know its shard's revision anyway.

A second test on real processes then showed that a bus which is switched out at the restore still moved. `own_buses` has those too, if they have devices.

**Cost.** The status grows by a number for each bus of the host.

**Tests.** `a_bus_that_is_newer_than_a_backup_stays_on_its_host`, `a_host_that_is_silent_after_a_restore_loses_no_bus` and `a_change_that_asks_the_hosts_mends_one_of_a_backup_that_could_not`.
