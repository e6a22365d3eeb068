# The source's loadshape was ignored

Found by the review of 0.2.0's importers and inputs.

I5. An OpenDSS source that rose to 1.03 pu at noon stayed at 1.00 in the case, and the commit gave 1.0735 pu.

**Cause.** Only the customers were read at each hour.

**Fix.** The source is read at each hour too. If it differs from the snapshot by more than 0.01%, the import is refused.

**Cost.** Such a circuit must be imported with a steady source.

**Test.** `test_a_source_that_follows_a_loadshape_is_refused_unless_that_is_flat`.
