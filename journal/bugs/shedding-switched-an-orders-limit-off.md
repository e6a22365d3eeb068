# Shedding switched an order's limit off

Found by `sweep --orders --meters --curves --device-request-ms 20`.

**Seen.** Caps lapsed briefly in 5 of 60 seeds.

**Cause.** A limit that latches is switched off and on for each step.

**Fix.** That is not done while it is all that keeps an order.

**Cost.** Such a device does not shed below its cap.

**Test.** `shedding_never_switches_off_the_only_limit_that_keeps_an_order`.
