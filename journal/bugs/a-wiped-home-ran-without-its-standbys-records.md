# A wiped home ran without its standby's records

Found by testing on real processes.

**How it showed.** A home lost its disk and restarted at once. In about one try of ten it gained its lease before its standby had taken over, and always if that was paused for 2 s. It then knew nothing of its devices: a client's confirmed ratings were lost, although the standby had them.

**Cause.** Records come back only as a holder's copies. That counted on a takeover, which a quick restart can forestall.

**Fix.** A candidate that has records of a shard's devices says so to any other that has just started. One that hears this, and has none, makes no claim in its first 11.5 s. So the standby takes over, and hands the shard back with its records.

**Not built.** Returning the records as a deposit, before any grant. That would also cover the case below, but a large shard's records do not fit into one, and every restart would wait for them.

**Cost.** If the standby dies just then, the lease comes 5.75 s later.

**Left.** A standby that is silent throughout that time is not waited for, and its records are then replaced.

**Test.** `lost_inverters::a_home_with_an_empty_disk_does_not_run_without_its_standby_s_records`.
