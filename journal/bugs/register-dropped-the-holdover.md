# `register` dropped the holdover

Found by trying the operator's commands on real processes.

**How it showed.** A register that was made from the bundles lacked `holdover_s`, and the next `change` took it from every host.

**Cause.** Only the other two timers were copied, and guarded against the loss of their row.

**Fix.** All three are treated alike. It costs nothing.

**Test.** `a_holdover_is_neither_left_out_of_a_draft_nor_lost_with_its_row`.
