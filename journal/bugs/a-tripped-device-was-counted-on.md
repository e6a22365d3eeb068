# A tripped device was counted on

Found by a tester of the devices and clients.

**How it showed.** A battery with a fault still answered, and read back its setpoints. It showed `following` with no `proof_void`, while the feeder stood at 1.080 pu with a limit of 1.05.

**Cause.** No state of model 701, or of 101 to 103, was read.

**Fix.** The driver reads the state with the measurements, and narrows the device's published limits to 0 while it has a fault or is disconnected (`sunspec/service.rs`). Leaving it out would have proved it at its fallback, which it does not give either.
Told 0, it also keeps to the proof when it comes back. An inverter that is asleep loses only its reactive power, and a battery on standby nothing, since either might never wake under a setpoint of 0.

**Cost.** A device that comes back gives nothing until the next commit. A session that needs it now fails.

**What cannot be mended.** A device that is off and disconnected gives zeros, and so does a make that fills the points that it lacks with zeros. Both measure no power once they are told 0.
Trusting the zeros would keep the second at 0 for good, so they count only once the device has shown another state since its controller started.

**Still open.** An inverter whose forecast's range does not reach down to 0 is left out once it has tripped, and so is proved at its sun. A cap of 0 would mend that, but the bus saves caps.
Any inverter that tripped and came back out of reach would then be proved at nothing for good, so that was not tried.

**Tests.** `a_device_that_has_tripped_or_is_disconnected_is_counted_on_for_nothing`, `known_issue_a_device_that_has_been_off_since_its_node_started_is_counted_on` and `known_issue_a_tripped_inverter_that_may_not...`.
