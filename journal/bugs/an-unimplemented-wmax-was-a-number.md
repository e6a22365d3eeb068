# An unimplemented `WMax` was a number

Found by tests of the drivers on real processes.

**Seen.** An inverter was told 10.8 kW and gave 0.49.

**Cause.** The library gives a mandatory point as it stands, so 0xFFFF became 655 kW.

**Fix.** The device is left out, and its problem names `WMax`. Using `WRtg` would be a guess.

**Cost.** None.

**Test.** `no_share_is_counted_of_a_w_max_that_is_not_implemented`.
