# A neutral's rating was dropped

Found by a tester of the clients and connectors.

**How it showed.** With `ratings=True`, a commit put 172 A into the neutral of a cable of 100 A. One phase exported while the others imported. The import had raised nothing.

**Cause.** A case limits the current of each phase, and not their sum.

**Fix.** A rated line with a neutral and several phases raises `ImportMismatch`, which `neutrals` accepts. So does a neutral that is a line of its own, which the tester of the fix found. That tester also overloaded the neutral of a geometry with `reduce=yes`; OpenDSS has no current or limit for that one, so none is lost. Keeping the limit through the phases' own would have left each a third of its rating.

**Cost.** Such a circuit no longer imports with `ratings=True` alone. The default, which rates only transformers, is as it was.

**Test.** `test_the_rating_of_a_neutral_is_not_given_up_unasked`.

**A reactor that grounds a neutral** lost its `normamps` in the same way, as a tester of the clients suspected. It now needs `neutrals` too. The test is `test_nor_is_that_of_a_reactor_that_grounds_a_neutral`.
