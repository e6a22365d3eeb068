# A spare three-winding transformer crashed the import

Found by tests of the importers on hand-made networks.

**How it showed.** A `trafo3w` that was out of service, with an open switch, gave a `KeyError`.

**Cause.** The import emptied that table, and kept the switches that named its rows.

**Fix.** Those are dropped too.

**Cost.** None.

**Test.** `test_a_three_winding_transformer_that_is_switched_out_is_left_out`.
