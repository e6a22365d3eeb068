# A removed device kept its setpoint beside newer ones

X13.

**How it showed.** A device was taken out of the case while it held a setpoint. The next session was applied around it before its timer had run out.

**Cause.** The bus's new supervisor knew only of the devices that were left.

**Fix.** The forecasts that a host keeps for a bus name its devices. If one is gone, the supervisor confirms no release until that device's timer has surely run out. This works after a reload, a restart or a takeover.

A silent former holder could go on renewing it, which first failed the next session after a takeover. So a reload passes on that the device had been marked.

**Cost.** With the default timers, the bus and its neighbours apply nothing new for 43.5 s after the change.

**Left over.** A host that starts within those seconds with an empty disk, or with a newer forecast on it, does not know of the device.

**Test.** `a_removed_device_is_waited_out_after_a_reload_or_a_restart`, in `crates/testbench/sim/tests/sim/hosts`.
