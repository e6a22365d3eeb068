# One set of rules admits forecasts

A forecast's time and order are judged in `controller/src/admission.rs`, from a `Standpoint`. A controller and a standby differ only in what they put into that. The rule for a number that comes again is `SessionId::is_number_held`.

## The problem

A bus without a controller had its own copy of the rules, in `Bus::check` and `Forecasts::check`, with the clocks passed as loose arguments. The rule for a number that had skipped one was written three times. The copies had drifted before: [standbys once refused what the tree then committed](bugs/a-retry-after-a-later-session-was-committed-again.md).

## The options

| option | |
| --- | --- |
| Judge every forecast by the held records and the host's clock alone | Not built. The tree's time and the agreement's sessions each answer a counterexample, and a standby has neither. |
| Move the inbox into the controller's crate, and have it call the controller | Not built. The controller's tests and the fuzzers would have had to change with the code that they check. |
| One set of rules over what the bus knows | Chosen. The host's inbox keeps and answers, and takes the standpoint from the controller if one runs. |

## What changed

The simulator's digests of 300 seeds were the same before and after. A standby differs in one case that they do not reach: of two clocks, the earlier no longer makes it put off a forecast that is no newer than the one it holds. A controller never did.

**What failed.** The first version counted a controller's newest session among those that hold a number, as a standby does. But a controller's saved list lacks the session before that one, so a skipped number looked held. The digests did not show this, and `a_number_that_was_one_too_high_does_not_cost_the_next_session` did.
They were not taken again after that was put right.

**Left.** Whether a running bus has a forecast already, and whether its number was committed, is still the agreement's to say. The model checker explores that code, and only it knows the commits. It shares the rule for numbers.
