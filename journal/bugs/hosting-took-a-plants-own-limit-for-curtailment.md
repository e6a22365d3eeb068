# `hosting` took a plant's own limit for curtailment

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** A plant that may export 700 of 900 kW hosted less with control than without.

**Cause.** One branch counted the limit as curtailment, and the other did not.

**Fix.** Both count from the least of the sun, `p_max_kw` and the rating. It costs nothing.

**Test.** `a_plant_s_own_limit_is_no_curtailment_and_bounds_its_cap`.
