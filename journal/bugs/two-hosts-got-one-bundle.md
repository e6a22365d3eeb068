# Two hosts got one bundle

Found by trying the operator's commands on real processes.

**How it showed.** `depot:7401` and `depot-7401` were given one folder, and `provision` sometimes exited with 0.

**Cause.** Only addresses were compared, and not the names that follow from them.

**Fix.** A repeated name is refused, also when a host is added. It costs nothing.

**Test.** `two_hosts_do_not_get_one_bundle`.
