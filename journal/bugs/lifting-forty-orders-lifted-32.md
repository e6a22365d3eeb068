# Lifting forty orders lifted 32

Found by following the manual on real processes.

**How it showed.** `order lift --all` exited with 0, and eight inverters stayed off.

**Cause.** The courier sent the last 32 liftings, and a device that obeyed a lifted order counted as a success.

**Fix.** A host is sent the lifting of each order that it or the broker has. The command fails while any is in force.

**Cost.** A second round beyond 32 liftings.

**Test.** `a_small_host_reads_many_orders_and_all_of_them_are_lifted`, and `a_host_gets_the_lifting_of_any_order_that_it_shows_however_old`.
