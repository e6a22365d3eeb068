# Lifting all missed a late host

Found by fault tests on real processes.

**How it showed.** `order lift --all` exited with 0, and a host that had been 5 s late kept its cap.

**Cause.** The hosts were surveyed for 3 s, and silence counted as no orders.

**Fix.** Each host's first answer adds its orders to those being lifted, and every host must answer.

**Cost.** It exits with 1 while any host is silent.

**Test.** `all_orders_are_lifted_at_a_host_that_answers_late`.
