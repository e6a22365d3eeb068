# A restore forgot a raised timer

Found by trying the operator's commands on real processes.

**How it showed.** A backup took `revert_s` from 120 back to 30. After a restart, the neighbours of a silent inverter waited only for the short timer, and held another session than it for 51 s.

**Cause.** `change` took the past from the restored bundles, although it knew that the hosts were ahead of them.

**Fix.** Each status shows the host's longest timers. The buses of a host that is ahead wait for those, and count as having lost a device. The first commit after a restore is therefore applied one timer later.

**Test.** `a_change_of_a_backup_allows_for_the_timers_and_devices_that_a_host_has_had_since`.
