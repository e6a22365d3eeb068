# Two hosts can believe in one lease

Who found it was not recorded: the documents of 0.2.0 already had it.

K27 and K29. Both are open, and the second has been narrowed. The model check shows them in `known_issue_a_home_whose_clock_stands_still` and `known_issue_a_retired_host_is_left_on_and_a_bundle_goes_back`, which fail once they are mended.

**A clock that stands still (K27): no fix is possible.** Stop the holder with its clocks, just after a renewal. To the others that is a death, so a standby must take the lease. Then wake the holder.
Its memory and clocks are just as they would be without the pause, so until a message comes it does as a true holder would. A clock that is fast by many small jumps is the same, seen from a grantor.
Only the harm can be bounded: the lease is never confirmed again, which the same search proves, and [what matters waits for a confirmation](../../docs/operate/guarantees.md#paused-machines).

**A retired host that is left on (K29): none is possible while a disk can be old.** Take a group of A, B and R, in which N gets the seat of R. Before the change, A and R must be able to gain the lease without B.
After it, B and N must be able to without A, or the refill would be useless. Now cut the two pairs apart, and start A from a disk that has its old bundle. A and R have just the state that they had before the change,
and B and N see only that A is down. So both pairs gain it. Two fleets of which one was provisioned anew are the same, with no member in common.

**What is mended of K29** is the likelier case, in which A has just never had the new bundle. The bundle now names the newcomers, and the hosts count their seats as vacant until so many former members have been heard with it
that the rest are no majority (`lease/seating.rs`). Members pass that news on, in a new kind of datagram, once any lease from the retired host is over: the search found two holders when they told it at once. The search `a_retired_host_is_left_on` finds two holders without that rule, and none with it.

**A bug of that fix.** If more members retired after a refill, too few former ones could be left to be heard. Once the group had restarted, its shard then never had a holder again, with every host up.
Now all that are left are enough (`a_group_restarts_although_most_of_those_have_retired...`).

**And another.** The news was not saved, so a group that restarted together bore fewer failures than it had a minute before. It stays true, so each member now saves it (`host/src/refills.rs`), and one sound disk
is enough (`a_refilled_group_that_restarts_bears_as_many_failures_as_before`).

**Cost.** A record on the disk. Until half of the former seats have once been heard, the seat is as vacant as it was before the refill: those that are missing could be the A of the run above. Only the last refill is named, so a member must not miss two.
Without `--refill-groups` the seat stays vacant, which is safe whatever R does.
