# Imports dropped the limits of generators

Found by a tester of the importers.

A pandapower `gen` with `max_vm_pu` of 1.03 got a commit at 1.066 pu. A MATPOWER generator got -1.00 Mvar where its capability curve allows 0.10. Nothing warned of either.

**Cause.** The band was read from the buses alone. pandapower's converter ignores MATPOWER's capability curves, its angle limits and the power factor of a dispatchable load, and an import is compared only with what that has made.

**Fix.** A bus's band is the narrowest of its own and those of its generators. `read_matpower` refuses the other three, and says what to change.

**Cost.** A MATPOWER case with angle limits is refused even if they could never bind.

**Tests.** `test_a_generators_own_voltage_band_is_kept`, `test_what_pandapower_would_misread_in_a_matpower_case_is_refused` and `test_matpower_limits_that_limit_nothing_are_not_refused`.

**What failed.** The first fix took any angle limit of 0 for none. A tester of the fixes to `publish` and the importers found that MATPOWER 8 does so only if both are 0, so `[0, 360]` and `[-360, 0]` are now refused too.
