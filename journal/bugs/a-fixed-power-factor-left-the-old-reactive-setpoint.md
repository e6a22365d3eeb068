# A fixed power factor left the old reactive setpoint

Found by a tester of the devices and clients.

**How it showed.** `change` gave an inverter of model 123 a fixed power factor. It showed `released`, and then `following` in session 2, while it held session 1's 12.8 kvar until its timer ran out. The feeder was 0.009 pu over its limit.

**Cause.** The driver no longer looked at the reactive control. For model 704 it did.

**Fix.** It reads and releases `VArPct` too, if that has a revert timer, as it does `VarSet`.

**Cost.** Another's `VArPct` with a timer is switched off.

**Test.** `an_inverter_of_model_123_that_is_given_a_fixed_power_factor_drops_its_reactive_setpoint`.
