# The studies let the sun overload a sound phase

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** A load took phase 1 to 131%, and `hosting` let a plant take phase 2 as far. `fallbacks` left that line out altogether.

**Cause.** Both compared only the worst phase of a bus, and only the worst flow of a tree.

**Fix.** Both go through one list of every limit of every phase. One that is broken in the dark may not get worse, which lowers the caps of such trees.

**Test.** `an_overloaded_phase_does_not_let_the_sun_overload_another`.
