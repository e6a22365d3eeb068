# A cut showed a running shard as stopped

Found by fault tests on real processes. A standby that was cut from a home fired `ShardStopped` and was not `ready`, while every bus applied every session.

**Cause.** The status took a holder that it did not hear for none.

**Fix.** Members that hear the holder name it to a candidate that keeps claiming. Only the status and a home's report of `in_doubt` go by that word. Claims and caps do not.

**Cost.** A remark of twelve bytes while the cut lasts.

**Test.** `slow_paths::cuts::the_standby_shows_the_shard_as_stopped_only_once_it_is`.
