# The probe charged a barred battery

Found by tests of the drivers on real processes.

**Seen.** `probe --test` charged at 6 kW with `InWRte` on at 0%.

**Cause.** Only `OutWRte` was looked at.

**Fix.** Both are.

**Cost.** None.

**Test.** `a_test_lifts_no_limit_on_charging`.
