# An unimplemented `WMax` was a number

Found by tests of the drivers on real processes.

**Seen.** An inverter was told 10.8 kW and gave 0.49.

**Cause.** The library gives a mandatory point as it stands, so 0xFFFF became 655 kW.

**Fix.** Shares count of `WRtg`, which model 121 gives as the default of `WMax`. A device with neither is left out, and its problem names `WMax`.

**Failed attempt.** Leaving every such device out also kept an operator's cap from it.

**Cost.** None.

**Test.** `no_share_is_counted_of_a_w_max_that_is_not_implemented` and `an_inverter_without_w_max_is_capped_by_its_nameplate`.
