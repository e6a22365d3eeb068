# A handback turned a failure into doubt

Found by the sweep.

Sweep seed 83026088, with `--failover`.

**How it showed.** Five minutes after the last fault, every bus of a tree reported a session as `in_doubt`, and none as `failed`.

**Cause.** The centre had given the session up after 50 s, so the standbys took it to be over and handed all shards back. But a failure is reported only at the deadline, and by then every controller had restarted.

**Fix.** A bus is not between sessions until the deadline of one that has failed.

**Cost.** A handback waits for that deadline too.

**Test.** `restarts::a_bus_is_not_settled_until_it_has_reported_a_failure` in the controller.
