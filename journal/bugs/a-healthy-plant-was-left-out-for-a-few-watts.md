# A healthy plant was left out for a few watts

Found by judging commits on real processes by a separate power flow.

**How it showed.** A plant's range was 123.456 to 123.456 kW, and its steps were 10 W. It was left out with its reactive power, and the commit was 27% too dear, unmarked.

**Cause.** A range without a register step counted as no range at all, for the lower bound too.

**Fix.** A plant whose range ends at its sun is told the next step above. Any other range is widened to the next step towards 0, for the setpoint and the lower bound alike. That side keeps a limit on export and a battery's charge.

**Cost.** Such a setpoint misses its range by less than a step. Left out, the device heeded none of it.

**Tests.** `physics::a_device_whose_range_lies_between_two_steps_is_served`.
