# A late renewal switched on no power

Found by the audit.

**Seen.** A renewal that landed just after the timer had run out put the revert value in force, often 0 W.

**Cause.** A device that reverts copies `WSetRvrt` into `WSet` as it switches off. A renewal writes only the switch, and Modbus has no conditional write.

**Fix.** Once a setpoint is in force, the driver writes its real power as the value to revert to. The timer still switches it off. Reactive power gets none: it is renewed first, so a late write there would stand alone.

**Failed.** Writing that value with the first renewal saved writes during shedding. But a renewal must carry no value, which could land after an order's, and four tests showed that.

**Not chosen.** Reading the value back in the same request, since a late write has timed out by then. Renewing only while `write_delay_s` is left, since a holdover would then run out of renewals early.

**Still open.** Under a cap the register holds the cap, so a late renewal switches that on. A setpoint that comes back stands for one more timer, which every successor already waits out.

**Cost.** One more write for each setpoint, and for each step of shedding. A make that stays on although it is told to revert to off would now keep its setpoint and not 0 W. The probe's `timer` line shows such a make.

**Test.** `a_renewal_that_lands_as_the_timer_runs_out_switches_the_same_setpoint_on`. It replaces a test that was expected to fail, whose device reverted to a number that was in none of its registers.
