# `drain` missed a host that had just stopped

Found by trying the operator's commands on real processes.

**How it showed.** A second after one drained host was stopped, `drain` let another stop, and no shard had a holder.

**Cause.** Hosts that did not answer were dropped from the count, and a group misses a member only after 3 s.

**Fix.** The status names the members of a host's groups, and each must answer. So `drain` now needs access to all of them. The first fix did not ask hosts whose buses are all switched out, and so took them to be down.

**Test.** `a_member_that_does_not_answer_counts_as_down` and `a_running_host_whose_buses_are_all_switched_out_does_not_hold_up_a_drain`.
