# A full disk was called bad input

Found by a tester of the operator's tools.

**How it showed.** On a full disk, `change`, `rotate-keys` and `access-list` exited with 2, and not 3. Nothing was damaged.

**Cause.** The last two read and wrote in one function, whose errors were all blamed on the input. `change` checks a copy of the case in the temporary folder, and called a failure to write that an error of the case.

**Fix.** `Rotation` and `AccessList` are read first and written afterwards, and `DraftError` tells the copy from the case. It costs nothing.

**Test.** `a_full_disk_is_no_bad_input`.
