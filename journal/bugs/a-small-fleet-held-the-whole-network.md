# A host of a small fleet held the whole network

Shown by the outside audit. Who first found it, before 0.2.0, was not recorded.

P11, which is K52.

**Seen.** With standbys and three or four hosts, a host had every bus and key. `provision` only warned.

**Cause.** Each shard had two standbys, however few hosts there were.

**Fix.** A host that would stand by for all the others is only a witness in one group. `change` does the same when a fleet shrinks. A majority of three or four outlives only one failure, so one standby is enough.
A fleet of one host is refused without `--whole-network`, unless it is on loopback, where the case is anyway.

**Tests.** `with_standbys_no_host_holds_the_whole_network_and_every_shard_outlives_its_home` and `provision_says_what_the_worst_host_sees_and_warns_if_that_is_everything`.

**Cost.** Such a shard has nobody to run it if its home fails while its one standby has a failing disk.
