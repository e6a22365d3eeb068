# A removed device kept its setpoint beside newer ones

X13.

**How it showed.** A device was taken out of the case while it held a setpoint. The next session was applied around it before its timer had run out.

**Cause.** The bus's new supervisor knew only of the devices that were left.

**Fix.** The forecasts that a host keeps for a bus name its devices. If one is gone, the supervisor confirms no release until that device's timer has surely run out. This works after a reload, a restart or a takeover.

A silent former holder could go on renewing it, which first failed the next session after a takeover. So a reload passes on that the device had been marked.

The first fix forgot the device with the next forecast, so a restart or a takeover just then broke the promise again, and so did a forecast that came at once after the reload.
The saved forecasts now also say in which session they lost a device, and each new supervisor waits until the bus has applied that session or a later one.

**Cost.** With the default timers, the bus and its neighbours apply nothing new for 43.5 s after the change. A takeover from a silent host before the next commit fails sessions for six minutes.

**Left over.** A host that loses its disk within those seconds does not know of the device. Only its bundle could tell it, which would then make every later start wait too.

**Tests.** Those named `a_removed_device_...`, and `known_issue_a_host_that_loses_its_disk_does_not_wait_out_a_removed_device`, in `crates/testbench/sim/tests/sim/hosts`.
