# MATPOWER's own constraints were dropped

Found by tests of the importers on hand-made networks.

**How it showed.** `A`, `l` and `u` held a generator to 200 kW, and the optimum gave it 500.

**Cause.** Only `dcline` was looked for among the further fields.

**Fix.** The fields that add constraints or elements are refused. A note names every other that is not read.

**Other ways.** Refusing every unknown field would refuse files with a user's own, which MATPOWER ignores too.

**Cost.** Such a file must be edited first.

**Test.** `test_matpowers_further_constraints_are_refused` and `test_matpowers_other_fields_are_named_in_a_note`.
