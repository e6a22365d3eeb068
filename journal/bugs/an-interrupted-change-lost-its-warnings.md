# An interrupted change lost its warnings

Found by a tester of the operator's tools.

**How it showed.** The run that finished an interrupted `change` printed its report, but not the warning that other hosts would lose the majority of their groups. `provision` lost its warning too.

**Cause.** Warnings were printed after the commit, and were no part of the report that is saved with it.

**Fix.** They are lines of the report, and still go to standard error. It costs nothing.

**Test.** `the_run_that_finishes_another_gives_its_warnings`.
