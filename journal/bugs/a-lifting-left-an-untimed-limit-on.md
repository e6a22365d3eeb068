# A lifting left an untimed inverter's limit on

Found by `sweep --orders --untimed --device-request-ms 20`.

**Seen.** It stayed at 100%, and passed for a setpoint in 5 of 60 seeds.

**Cause.** The order became a fallback cap, and without a timer nothing shows such a limit to be the node's.

**Fix.** A device without a timer keeps its setpoint anyway, so an order is not made its fallback.

**Cost.** None.

**Test.** `a_lifting_leaves_no_limit_on_in_an_untimed_inverter`.
