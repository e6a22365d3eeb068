# Many orders cut a small host off

Found by following the manual on real processes.

**How it showed.** After 160 orders for another host, a small one lost the broker at each connection, and got no forecast and no cap.

**Cause.** Every host was sent every order, and read no more than its largest forecast.

**Fix.** A host is sent only its own orders, and reads 4 MiB of them.

**Cost.** None.

**Test.** `a_small_host_reads_many_orders_and_all_of_them_are_lifted`, and `a_host_is_not_sent_the_orders_of_others`.
