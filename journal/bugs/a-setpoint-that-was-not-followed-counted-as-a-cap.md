# A setpoint that was not followed counted as a cap

Found by tests of the history on real processes.

**Seen.** An inverter that had lapsed, or was handed back, gave all its sun. The history and the metric called it curtailed. A loss to a fallback cap was charged to an order that did not bind.

**Cause.** The bus's setpoint counted in any state, and any order came first among the causes.

**Fix.** A setpoint counts only while the device follows it. Out of reach, the energy is empty. An order is the cause unless the fallback cap is lower.

**Cost.** None.

**Test.** `a_setpoint_counts_only_while_it_is_followed`, `a_loss_is_charged_to_the_least_cap`.
