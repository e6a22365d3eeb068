# `drain` let a host stop that a majority needed

Found by trying the operator's commands on real processes.

**How it showed.** With a vacant seat, `drain` said that a host might be stopped. Once it was, no shard had a holder.

**Cause.** It counted hosts that were down or drained, and no seats.

**Fix.** Each of the host's groups must have a member to spare, by the word of every other host that can run its shard. `failures_tolerated` was tried first, and is too strict: it also counts spare standbys, of which a fleet of three may have none. The status has `spare_members` for this.

**Test.** `a_host_is_needed_while_a_group_bears_no_failure`.
