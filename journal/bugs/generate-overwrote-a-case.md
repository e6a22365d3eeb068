# `generate` and `Case.write` destroyed an existing case

Found by the reviews of 0.2.0's inputs and storage.

I7 and S5.

**Seen.** `feederwide generate case`, as the manual shows it, replaced the user's own network, deleted its optional tables and exited with 0. Python's `Case.write` on a disk that filled left half a case.

**Cause.** Both deleted the optional tables and wrote the others in place, without looking at what was there.

**Fix.** Both go through [the transaction](an-interrupted-change-was-lost.md). `generate` and `demo` refuse a folder in which any table would change or go; the demo marks its own case, and may replace that.
`Case.write` still replaces a case, since reading, editing and writing back is its purpose, but wholly or not at all.

**Tests.** `generate_and_the_demo_leave_another_case_alone`, `generate_and_access_list_survive_every_fault` and `test_a_case_that_cannot_be_written_leaves_the_old_one_whole`.

**Cost.** To generate a different case in the same place, delete the folder first.
