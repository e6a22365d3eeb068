# A standby kept ten times its room for unknown buses

Found by tests with one faulty host. 80 records of 1 MB for buses that do not exist took 163 MB, where the threat model allows 16.

**Cause.** The host kept to that. But the log and the image before it had 64 MB each, whatever the shard's size.

**Fix.** Both get room for the shard's own buses, and the 16 MB. A frame that is refused is not logged. A short record counts as 128 bytes, since empty ones took no room at all.

**Test.** `hostile::a_small_shard_gets_little_room`.
