# `verify` missed the broken promises that the simulator saw

Found by the review of 0.2.0's importers and inputs.

I9.

**How it showed.** `sim` printed 15 lines of `BROKEN` and ended with 0. `verify` and the report then said "0 broken".

**Cause.** What the simulator sees on disks, links and devices went only into `summary.json`, which neither read. Three callers
each added it themselves. A commit after the true deadline was noticed only by `sweep`.

**Fix.** Both read that file, and refuse one that is malformed. A new record deletes an old one. `sim` exits with 1, `report`
prints the breaches, and the overdue commit is among them.

**Test.** `a_breach_that_only_the_simulator_saw_fails_verify_and_heads_the_report`, in `crates/cli/tests/processes/cases.rs`.
It copies a breach into a record, since the shipped controller makes none on demand. `a_breach_ends_the_simulator_with_1` has `sim`'s exit code.
