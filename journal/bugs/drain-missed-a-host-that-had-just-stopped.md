# `drain` missed a host that had just stopped

Found by trying the operator's commands on real processes.

**How it showed.** A second after one drained host was stopped, `drain` let another stop, and no shard had a holder.

**Cause.** Hosts that did not answer were dropped from the count, and a group misses a member only after 3 s.

**Fix.** The status names the members of a host's groups, and each must answer. So `drain` now needs access to all of them.

**Test.** `a_silent_host_counts_only_if_it_is_of_the_same_groups`.
