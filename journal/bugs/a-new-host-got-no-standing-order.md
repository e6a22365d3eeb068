# A new host got no standing order

Found by following the manual on real processes.

**How it showed.** `order status` said that 2 of 2 devices had complied, while a new host's inverter gave 8 kW.

**Cause.** The procedure ran it before the publisher had the new roster, and nothing noticed.

**Fix.** The steps are swapped. Hosts name their trees, and the command fails if the roster has others.

**Cost.** An order without named devices exits with 1 while bundles are being installed.

**Test.** `a_subtree_grows_over_any_number_of_hosts_and_a_stale_case_or_roster_is_named`.
