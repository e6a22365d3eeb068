# Shedding switched a capped setpoint off

Found by `sweep --orders --meters --curves --device-request-ms 20`.

**Seen.** An inverter's cap lapsed with no fault, as in seeds 18 and 2100002020.

**Cause.** A `WSet` that seems to latch is switched off and on for each step. Under an order that was allowed beside a separate limit, as if that stood at the cap. Beside a setpoint it stands at 100%.

**Fix.** Nothing that keeps an order is switched off.

**Set aside.** Lowering the limit first would not hold a device that latches its limit too.

**Cost.** A device that latches does not shed below its cap.

**Test.** `shedding_never_switches_off_a_setpoint_that_keeps_an_order`.
