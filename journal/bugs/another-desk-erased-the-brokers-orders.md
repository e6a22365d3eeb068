# Another desk erased the broker's orders

Found by fault tests on real processes.

**How it showed.** `order status` without the log replaced the cap that waited for an absent host by an empty list.

**Cause.** The courier never read what the broker retained.

**Fix.** It reads that first, and merges as a host does.

**Cost.** A courier also receives what it sends.

**Test.** `neither_another_desk_nor_a_crash_erases_the_order_that_waits_at_the_broker`.
