# `status` was silent on a broken order

Found by a disobedient inverter beside real processes.

**How it showed.** It exited with 0 while an inverter gave 8 kW under a cap of 0.

**Cause.** Only `watch` looked at compliance.

**Fix.** Both use one wording, and `status` names it among the dangers that no other problem hides.

**Cost.** None.

**Test.** `status_names_a_device_that_has_not_taken_an_order`.
