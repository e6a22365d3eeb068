# A transferred branch escaped a cap

Found by following the manual on real processes.

**How it showed.** A tie came to feed two more hosts from below a capped bus. The second one's inverter ran on, and `order status` exited with 0.

**Cause.** The log had the buses of the order's day, and a subtree grew only within one host.

**Fix.** Hosts report how far it has grown, and the courier passes that on.

**Set aside.** A file of the lines beside the roster, which a publisher could lack.

**Cost.** A second for each border.

**Test.** `a_subtree_grows_over_any_number_of_hosts_and_a_stale_case_or_roster_is_named`.
