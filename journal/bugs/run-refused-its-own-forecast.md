# `run` refused its own forecast

Found by trying to break the refusal of lost loads on real processes.

**How it showed.** In an unbalanced case, a bus had a load in one session and no row in the next. `run` ended with an error.

**Cause.** Nodes had begun to refuse a forecast that has lost a load, and only balanced buses always got a row.

**Fix.** A case's own forecasts give such a bus a row with 0. It costs one pass over the case's loads.

**Test.** `a_load_that_a_case_leaves_out_later_gets_a_row_with_zero`.
