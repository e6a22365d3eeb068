# Commits were proved for a tap that had moved

Found by the review of 0.2.0's device driver.

D7.

**How it showed.** A regulator in automatic mode lost its link, and moved three taps. Sessions went on committing for the old tap: 0.0188 pu over the limit, with no warning.

**Cause.** A failed reading counted as the last good one, for ever.

**Fix.** A stepper that does not answer has no known position, whatever mode it was last seen in, since a hand can move it too. The proof in force is shown as void.

**Cost.** Its tree commits nothing until it answers.

**Test.** `nobody_knows_where_a_stepper_stands_that_has_stopped_answering`, in `crates/core/supervisor/tests/steps.rs`.
