# A removed device kept its setpoint beside newer ones

Who found it was not recorded: the documents of 0.2.0 already had it.

X13.

**How it showed.** A device was taken out of the case while it held a setpoint. The next session was applied around it before its timer had run out.

**Cause.** The bus's new supervisor knew only of the devices that were left.

**Fix.** The forecasts that a host keeps for a bus name its devices. If one is gone, the supervisor confirms no release until that device's timer has surely run out. This works after a reload, a restart or a takeover.

A silent former holder could go on renewing it, which first failed the next session after a takeover. So a reload passes on that the device had been marked.

The first fix forgot the device with the next forecast, so a restart or a takeover just then broke the promise again, and so did a forecast that came at once after the reload.
The saved forecasts now also say in which session they lost a device, and each new supervisor waits until the bus has applied that session or a later one.

An empty disk has no forecasts, so it forgot the device too. `change` now notes in `sites.json` when each bus last lost one, and a supervisor waits unless its bus has applied a session that was issued since.
If the clock of whoever ran `change` was a day ahead, every takeover in that day then failed sessions. A time that lies ahead now counts only for an empty disk (`a_removal_that_was_dated_by_a_wrong_clock...`).

**Cost.** With the default timers, the bus and its neighbours apply nothing new for 43.5 s after the change, and after every later start of that bus with an empty disk. A takeover from a silent host before the next commit fails sessions for as long as a holdover.

**Tests.** Those named `a_removed_device_...` in `crates/testbench/sim/tests/sim/hosts`, and `bundles_remember_which_buses_have_lost_a_device`.

## Removed with its bus, or with its driver

A tester of the operator's tools found two more ways. If the bus was removed too, the next one applied a new session while the device held the old one for 19 s.
And if the device was its host's last, and the host went back to `advisory` with the same reload, its neighbour did so for 28 s.

**Cause.** Only the device's own bus waited, and only on a host with a driver.

**Fix.** `change` passes a removed bus's `shrunk_at` on to the buses next to it, also if the device went in an earlier change. A bus without devices waits with the timings that its host had before the reload.

**Cost.** The wait of about 45 s, at the former parent and the buses next to it.

**Tests.** `the_bus_next_to_removed_ones_waits_for_their_devices` in `provision`, and `hosts::a_host_that_loses_its_last_device_waits_for_it_...` in the simulator.

## The removed bus's host came late

The tester of that fix dealt with the removed bus's host 50 s after its parent's. The parent then applied a new session while the device held the old one for 21 s.
Nor did anybody wait if the host that was to do so had no driver, because it had restarted without one, or had never had devices.

**Cause.** The parent waited from its own reload. The other host renewed the setpoint until it reloaded or was switched off, and never released it. And a host without a driver had no timings to wait with.

**Fix.** Buses that are removed with devices count as unsupplied in the bundles. So their host releases the devices as it reloads, and the parent says farewell, also to a retired host. They get no former sites: a release at every later start could hit a device that is in other hands by then.
A bus without devices waits with the default timings if its host knows no others.

**Cost.** The farewell goes on until the next rotation of keys, and a retired host's address stays in that bundle. In a fleet that only advises, a bus that has lost its last device now waits its 45 s too.

**Tests.** `buses_that_are_removed_with_a_device_are_released_...` in `provision`, and `hosts::a_host_that_restarts_without_its_driver_waits_...` in the simulator.

A host that restarted as `advisory` could not tell that its timer had been longer than the default, and a removed bus's neighbour went by its own. `change` now [notes the timers](a-moved-device-kept-its-former-setpoint.md#the-former-hosts-timer-was-longer) with the removal
(`hosts::a_host_that_restarts_without_its_driver_waits_for_a_long_timer_too`). So the wait after a later loss of the disk goes by those, also if they have been shortened since.

**Left.** A removed bus's host that hears no farewell, and is switched off or restarted, leaves the devices to their timers. The procedure waits for those.

The tester of the farewell to removed buses found two more ways in which it is not heard: the host between is switched off first, or the keys are rotated before the bundles are installed. The far host then renews until it is dealt with, and no controller can know when that is.
So the procedure now always waits twice `revert_s` after the last host, if a bus with devices was removed. That has no test.

## Removed from a section without supply

A tester of the operator's tools removed a device as its bus was switched in again, on a host with an empty disk. The section had never heard that it was switched out, so the device held session 1 beside session 3 for 6 s.

**Cause.** `change` compared only buses that had supply both before and after, so it noted no `shrunk_at`.

**Fix.** It compares the buses without supply too.

**Cost.** The wait of about 45 s when such a bus is switched in again.

**Test.** `a_bus_that_is_switched_out_remembers_that_it_has_lost_a_device` in `provision`.
