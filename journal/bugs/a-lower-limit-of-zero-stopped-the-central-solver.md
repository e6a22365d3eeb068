# A lower limit of 0 stopped the central solver

Found by trying cases with extreme values.

**How it showed.** With a margin or best effort, `solve` ended with a numerical error.

**Cause.** The limit's tolerance was measured below 0, came to 0, and was divided by.

**Fix.** It is measured at 0.5 pu or more.

**Tests.** `a_lower_limit_of_zero_may_have_a_margin_or_a_price`.
