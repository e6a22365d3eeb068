# A diverged iterate blamed a limit

K12.

**How it showed.** With `sweep --strained` seed 20206759, sessions failed because a voltage "stays 0.950 pu below its limit". The true voltages were too high.

**Cause.** The relaxation is inexact there, and the iterate was left with no voltage at all. With best effort, any iterate below 0.5 pu was taken for a limit that cannot be kept.

**Fix.** Such an iterate blames nothing, so the reason is that the iteration has not converged. Those sessions still fail, or commit only by luck at their last call.

**Test.** `blame::an_iterate_that_has_diverged_blames_no_limit`.
