# Two hosts can believe in one lease

K27 and K29. Both are open. The model check shows them in `a_home_whose_clock_stands_still` and `refilling_the_seat_of_a_host_that_is_on`, which fail once they are mended.

**A clock that stands still (K27): no fix is possible.** Stop the holder with its clocks, just after a renewal. To the others that is a death, so a standby must take the lease. Then wake the holder.
Its memory and clocks are just as they would be without the pause, so until a message comes it does as a true holder would. A clock that is fast by many small jumps is the same, seen from a grantor.
Only the harm can be bounded: the lease is never confirmed again, which the same search proves, and [what matters waits for a confirmation](../../docs/operate/guarantees.md#paused-machines).

**A retired host that is left on (K29): none is possible while a disk can be old.** Take a group of A, B and R, in which N gets the seat of R. Before the change, A and R must be able to gain the lease without B.
After it, B and N must be able to without A, or the refill would be useless. Now cut the two pairs apart, and start A from a disk that has its old bundle. A and R have just the state that they had before the change,
and B and N see only that A is down. So both pairs gain it. Two fleets of which one was provisioned anew are the same, with no member in common.

A narrower rule would cover a member that has *never* had the new bundle: count N only once every other member has been heard with it. That needs the bundle to name the newcomers, and the hosts
to remember what they have heard. It is not built. Without `--refill-groups` the seat stays vacant, which is safe whatever R does.
