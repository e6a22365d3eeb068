# An exposed limit passed what its mark showed

Found by random sessions on real processes.

**How it showed.** A commit showed an excess of 0.003 pu, and the voltage passed its limit by 0.00314.

**Cause.** The proof may use 0.95 of a tolerance beyond what is declared, and the mark left that out. `verify` allowed it too.

**Fix.** The mark includes that tolerance, and `verify` allows nothing beyond a mark.

**Cost.** Each mark is one tolerance greater. `verify` finds such an excess in an older record too.

**Test.** `an_exposed_limit_shows_all_the_excess_that_its_proof_allows`.
