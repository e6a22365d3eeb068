# A restore forgot a host

Found by trying the operator's commands on real processes.

**How it showed.** After a restore from before a host was added, `change` gave its bus to another. The forgotten host went on renewing an old session beside the new one.

**Cause.** A bus that the roster lacks was taken to be new.

**Fix.** `change` refuses if any host is in a group with one that the roster lacks. The way on is a later backup, or provisioning anew. It can only tell if it is allowed to ask the hosts, as the procedure says.

**Test.** `a_backup_from_before_a_host_has_joined_is_not_changed`.
