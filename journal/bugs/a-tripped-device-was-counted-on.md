# A tripped device was counted on

Found by a tester of the devices and clients. The rules for waking that are told below have since given way to [measurements](../measured-delivery.md).

**How it showed.** A battery with a fault still answered, and read back its setpoints. It showed `following` with no `proof_void`, while the feeder stood at 1.080 pu with a limit of 1.05.

**Cause.** No state of model 701, or of 101 to 103, was read.

**Fix.** The driver reads the state with the measurements, and narrows the device's published limits to 0 while it has a fault or is disconnected (`sunspec/service.rs`). Leaving it out would have proved it at its fallback, which it does not give either.
Told 0, it also keeps to the proof when it comes back. An inverter that is asleep loses only its reactive power, and a battery on standby nothing, since either might never wake under a setpoint of 0.

**Cost.** A device that comes back gives nothing until the next commit. A session that needs it now fails.

**What cannot be mended.** A device that is off and disconnected gives zeros, and so does a make that fills the points that it lacks with zeros. Both measure no power once they are told 0.
Trusting the zeros would keep the second at 0 for good, so they count only once the device has shown another state.

**What that had left.** An inverter whose forecast's range does not reach down to 0 is left out once it has tripped, and so was proved only at its sun. So was one that tripped and was then lost.
Either may come back at any time, so the limits are now [proved for both](a-passing-derating-was-taken-for-a-cap.md).

**Tests.** `a_device_that_has_tripped_or_is_disconnected_is_counted_on_for_nothing`, `known_issue_a_device_that_has_never_been_seen_to_run...` and `a_tripped_inverter_that_may_not...`.

## Found by the tester of that fix

**A healthy device was held at 0 for good,** which the fix had caused. It showed `InvSt` RUNNING, and 0 for a `ConnSt` that it lacks, and either point vouched for a zero in the other. Now each vouches only for itself
(`one_point_of_state_does_not_vouch_for_a_zero_in_the_other`). The cost is that a solar inverter that has shown only ever RUNNING and DISCONNECTED is counted on, as in the known issue. A battery or load like that is treated as on standby.

**A trip after the commit showed nothing,** with the feeder at 0.899 pu, since only the next problem read the narrowed limits. [Holding each setpoint against them](the-proof-ignored-the-limits-that-a-device-publishes.md) had mended that
meanwhile. The problem now says that the device may be out of service (`a_trip_under_a_setpoint_is_a_problem_to_the_supervisor`).

**A battery that went from RUNNING to OFF, and has no `ConnSt`, was counted on,** at 1.080 pu. Only a disconnection was looked for. Now OFF is out of service, also in models 101 to 103. A solar inverter may show it at night, so that one is taken to be asleep
(`a_battery_that_is_switched_off_is_counted_on_for_nothing`).

**A battery on standby that did not wake stayed `following`.** Its limits were then made 0 once it has rested for 5 s under a setpoint of over 4% of its rating, which voids the proof
(`a_battery_that_does_not_wake_is_not_counted_on_for_what_it_is_told`). Told 0, it looks like a healthy one at rest, and keeping it out would keep that one out for good. So every other session may count on it again, and be void
(`known_issue_a_battery_that_is_stuck_on_standby...`). It takes two visits to tell: on real daemons the proof was not yet void 7 s after the commit, and was after 25 s. One that is slow to wake voids the proof until it has.

**`St` of models 101 to 103 was not read beside a model 701** that does not implement `InvSt`. Now it is, at the cost of one more request in each visit to a device that has both (`the_older_state_counts_if_model_701_lacks_its_own`).

## Found by the tester of those fixes

**A full battery on standby stopped its tree,** at 0.899 pu, which the fix for one that does not wake had caused. Still told to charge, it had limits of 0 both ways. Only a commit could end that, and the commit needed it to discharge.
Now real power the other way stays open (`a_battery_that_rests_because_it_is_full_or_empty_is_counted_on_for_the_other_way`). That still voids the proof. The cost is that a tree which needs its reactive power too still fails its sessions. So does one that needs a battery which was told only reactive power, and wakes only for real power, as the last audit found (`known_issue_a_battery_that_wakes_only_for_real_power_is_not_asked_to`).
Closing only the direction that it was told failed: the next tester found that a stuck battery was then counted on in every session, for real and reactive power in turn.

**A solar inverter that showed `InvSt` SLEEPING was counted on for reactive power,** at 0.884 pu with no `proof_void`, unless its `ConnSt` showed DISCONNECTED. So was one on standby. Now each is asleep whatever `ConnSt` shows
(`an_inverter_that_waits_for_the_sun_gives_no_vars_whatever_its_connection_shows`). Some makes do give reactive power at night. Counting on one that had been measured to was undone:
the next tester found that one reading at dawn was enough, and left a feeder with curves at 0.911 pu all night, with no `proof_void` (`an_inverter_is_not_counted_on_in_its_sleep_although_it_has_once_given_vars_in_it`). **Still open:** such a make is told 0 kvar whenever it sleeps, which the fix has caused (`known_issue_a_sleeping_inverter_that_would_give_vars...`). Trying each one out would break limits with every make that does not.

## Found by a later tester of the devices

**An inverter that waited to reconnect was counted on for its sun,** at 0.848 pu with no `proof_void`. It showed DISCONNECTED with STANDBY or STARTING, which was taken for sleep.
It is now treated as a battery on standby is: 5 s under a setpoint void the proof, and the next session tells it 0 (`an_inverter_that_waits_to_reconnect_is_not_counted_on_for_its_sun`).
Holding it at 0 for longer might keep it from ever waking, so every other session counts on it again, and is void, as in the known issue. The cost is one session's sun for an inverter that wakes late. One with a curve that spends its nights like that is capped at 0 in every other session, and so can lose the first at dawn.

**A battery with a curve never counted as told to wake for reactive power,** at 0.933 pu. The least that the curve asks for at any voltage was taken, which is 0. Now its proved point counts (`a_battery_that_does_not_wake_for_the_vars_of_its_curve_is_not_counted_on_for_them`).

**A battery that shows only `St` of model 701 was counted on after it went from ON to OFF,** at 1.080 pu. Where a device has no other state, that OFF now counts as standby (`a_battery_that_shows_only_that_it_is_on_or_off...`).
Taking it for out of service failed: the tester of that fix found that a battery which shows OFF while it idles was then held at 0 for good. The next found that standby hid a disconnection, which now counts first, and the one after that a `ConnSt` which has only ever been 0 must not (`a_connection_that_has_only_ever_been_zero...`).

## A pause made a node forget that a battery was off

A tester of the devices paused a host with standbys for 20 s. It had seen a battery run and then be switched off, and had told it 0. Afterwards every session counted on it: 1.080 pu, with no `proof_void`.
Only the driver's task knew which points had shown a state, and each start of a shard makes that anew. Now the host saves this beside the serial numbers, and copies it to its standbys, so it outlasts reloads, restarts and takeovers too
(`a_device_that_is_switched_off_is_still_known_to_be_after_a_restart_and_a_takeover`). It holds only for the same serial (`what_a_device_has_shown_before_vouches_for_its_zeros...`).
The cost is for a device without a serial that is replaced by another without one, which fills these points with zeros. That is taken to be off until it gets a new number in the case.

The tester of that fix found that switching the bus out and in again still forgot it, at 1.080 pu. The host carried only the serials over such a reload. Now it carries both (`a_device_that_is_off_is_still_known_to_be_after_its_bus_is_switched_out_and_in`).

## Inverters of the older models

A tester of the clients found two more on real daemons, each with no `proof_void`.

**One that showed a fault in model 113 was counted on,** at 0.857 pu. Models 111 to 113 are 101 to 103 with floats, and were not read, so it had no measurements either.
They now count where the others are missing (`the_state_and_the_power_of_the_models_with_floats_count_too`). That costs such a device one more request in each visit.

**So was one that had been disconnected by `Conn` of model 123,** at 0.884 pu. Only model 701 was asked for that. Without it `Conn` now counts, once it has been seen to be set (`an_inverter_that_has_been_disconnected_by_model_123...`).
It is an order, so an inverter that stands by under it is not expected to wake. One that shows sleep or is starting keeps its sun as before, in case its make clears `Conn` by itself at night.

That tester then showed one that slept under it, at 0.884 pu with no `proof_void`. It is now treated like one that is starting: if it has not woken 5 s after it was told to give power, its bus is void, and its sun is not counted on while it is told so (`an_inverter_that_sleeps_while_model_123...`). The tester's case then kept its limits.
The cost is such a void at dawn for a make that clears `Conn` at night and wakes later than its forecast. A session can still count on it first (`known_issue_an_inverter_that_sleeps_while_model_123...`), since a limit of 0 all night might keep such a make from ever waking.
The tester of that fix found a further cost. With `control = curve` its lifted cap counts as being told to give power, so it is capped at 0 in every other session of the night, and can wake to that until the next commit. The registers do not show which was meant.
