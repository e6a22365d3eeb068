# A load beside a capacitor was not shared

Found by tests of the service on real processes.

**Seen.** A transformer's row with a `capacitor_kvar` of 0 stayed at the transformer. A line carried 107% of its rating under a commit without marks.

**Cause.** `--shares` passed over any row with a capacitor or a tap.

**Fix.** Such a row is split. The capacitor and the tap stay in a row without load.

**Cost.** None.

**Test.** `a_load_beside_a_capacitor_or_a_tap_is_divided_and_those_stay`.
