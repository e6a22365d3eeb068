# `install` called a full disk a refusal

Found by trying the operator's commands on real processes.

**How it showed.** A disk was full for 8 s, and `deliver` never tried that host again.

**Cause.** Every error in writing the parcel was blamed on the input. `validate` and `deliver` did the same.

**Fix.** Only an error in a bundle's file is bad input. It costs nothing.

**Test.** `a_full_disk_is_no_refusal`.
