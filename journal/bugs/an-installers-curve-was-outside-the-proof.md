# An installer's curve was outside the proof

Found by reading the manual against the promises.

**How it showed.** The manual said so, and no mark did.

**Cause.** The driver reported such a curve only as text.

**Fix.** The device's record keeps it, and its range then holds all the reactive power that it has published. An IEEE 2030.5 client does not show its curves.

**Cost.** Room for more than most curves ask. Their points are not read.

**Tests.** `an_installer_s_curve_may_ask_all_the_reactive_power_that_the_inverter_has` and `curves_and_local_control_are_left_on_and_reported`.
