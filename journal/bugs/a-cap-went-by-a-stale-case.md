# A cap went by a stale case

Found by following the manual on real processes.

**How it showed.** `--below` with a case from before a switching capped the wrong inverters, and exited with 0.

**Cause.** Nothing compared the case with the fleet.

**Fix.** Each host answers with a digest of its buses' parents and devices. If the case gives another, the command says so and exits with 1. The order still goes out.

**Set aside.** Comparing with the roster's fingerprints, which also cover the register and so do not follow from a case.

**Cost.** None.

**Test.** `a_subtree_grows_over_any_number_of_hosts_and_a_stale_case_or_roster_is_named`.
