# A drained host left its shard on a full disk

Found by fault tests on real processes. The only standby of a drained host got a full disk. It kept the shard, and every session failed.

**Cause.** A host told of its drain as of a failed disk, and a shard went only to a working one.

**Fix.** Hosts rank three conditions: well, drained and unable to save. A shard goes only to a strictly better one, so two drained hosts do not pass it to and fro.

**Cost.** A remark of six bytes in a drained host's messages. To 0.3.0 that host still looks like one with a failed disk.

**Test.** `slow_paths::handovers::a_drained_host_runs_a_shard_only_if_no_other_can_save_and_two_do_not_pass_it_to_and_fro`.
