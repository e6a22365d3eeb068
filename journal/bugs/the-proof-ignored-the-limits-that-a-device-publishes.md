# The proof ignored the limits that a device publishes

Found by the review of 0.2.0's device driver.

D3.

**How it showed.** An inverter that can absorb 17.6 kvar was told 29.9, and a battery that an installer had limited to 10 kW was told 37.7. Both stored the value and showed `following`, with the voltage 0.013 and 0.061 pu beyond its limit.

**Cause.** The driver took the width of a register for the range of the device, and a device had no range of reactive power but its circle.

**Fix.** The driver reads the limits in model 702 or 121, and any `WMaxLimPct` that is not its own. The controller confines the device and its range to them before it solves and proves.
A device now has a range of reactive power, in the solver, both certificates, the central solver and the case format.

**Cost.** One more request in each reading of a device that did not need model 702.

**Tests.** `obedience::a_session_is_solved_and_proved_within_the_limits_that_its_devices_publish` in the simulator, and `a_reading_has_the_limits_of_model_702_and_an_installer_s_limit` and `a_reading_has_the_limits_of_model_121` for the driver.

## What that fix had left

A tester of the clients and devices found three more on real daemons. Each showed `applied`, and no `proof_void`.

**A flexible load** that published 10 kW was proved at 23 kW, and the feeder was 0.033 pu over its limit. Only a battery's consumption had been bounded. Now a load's is too
(`a_load_takes_no_more_than_its_size_or_its_rate_of_charge`).

**A limit that fell after the commit,** as when a battery derates, left the feeder 0.061 pu beyond its limit. Only the registers were compared with the setpoint. Now each visit also holds it against the limits just read,
and reports a problem, which voids the proof. The setpoint is still renewed (`a_limit_that_falls_below_the_setpoint_is_a_problem...`).

**A battery that was left out** was proved at the 25 kW of charging that it preferred, although it had published 5 kW: 0.044 pu over. Only the upper limit went into a fallback. Now the controller keeps the limits that it last heard of
(`a_battery_that_is_left_out_takes_no_more_than_it_has_published`). At first a restart forgot them. Now they are saved beside the cap, at 40 bytes for each device, and carried over a reload with it
(`the_limits_that_a_device_has_published_outlast_a_restart`). **Left open:** only its own bus hears a device, so an empty disk loses them (`known_issue_an_empty_disk_forgets_how_little_a_lost_battery_can_take`).
Nothing can know of a limit that changes while a device is silent.

A review of those fixes found that they had caused two more, each 0.083 pu under the limit with no `proof_void`.

**A left-out load was proved at a limit that no longer held,** once it came back from a trip, its limit rose, or it was replaced. It has no setpoint to hold it there. At first its bus only showed `proof_void` whenever such a limit
had cut its consumption. [See below](#a-limit-that-passes).

**A load that gives 0 for `WChaRteMaxRtg`** was held to take nothing. Now a nameplate of 0 means that it has no rate of charge (`a_load_whose_nameplate_has_no_rate_of_charge_still_takes_power`).

The tester of the saved limits found that a restart with a changed bus dropped them too, together with the iterate that holds them: 0.021 pu over. Now each is saved with its device's number, kind and rating,
and taken from the old iterate by those (`published_limits_outlast_a_restart_with_a_change_of_the_bus...`). That changed the saved record.

## A device that answers but is left out

A tester of the devices found that one which refuses writes, or is too slow, was still counted on at its fallback after a trip or a derating: 0.04 to 0.10 pu beyond the limit in every session, with no `proof_void`.
The limits reached the controller only inside the news that a device was ready. Now the supervisor also tells them at the end of each visit that has read a device and leaves it out
(`the_limits_of_a_device_that_answers_but_is_left_out_are_still_told`, `the_limits_of_a_device_that_cannot_be_driven_are_taken_and_saved`).
It is then proved both with and without them, as a lost one is. At first every session then failed in which an inverter's trip made a lower voltage limit bind, since the solver saw only its sun.
So a late session on a balanced feeder turns to the trip, [as it does for a load](#a-limit-that-passes) (`an_inverter_that_is_left_out_under_a_derating_fails_no_session...`). The cost is that delay, and that such sessions still fail on an unbalanced feeder, as they do for a lost inverter.

## A limit that passes

**Fix.** On a balanced feeder the limits are now proved for both ends of such a load, as for an inverter's caps. The solver makes room for only one end, so by itself that would fail every session in which a lower voltage limit binds.
It therefore begins at the published limit. After 15 s it turns to the preferred consumption, unless the load's prices call for less injection, and after 35 s it does so in any case if the tree is not deep (`iteration/two_ends.rs`).

**Tests.** `a_load_that_is_left_out_may_take_all_that_it_prefers_once_its_limit_rises`, `...although_its_line_exports_while_it_is_limited` and `a_load_that_is_left_out_may_also_keep_to_its_limit`.

**Cost.** Ten generated feeders of 60 buses ran three sessions from noon and three from 19:00. One or three loads preferred 80% of their ratings, and published at most 30%.

| loads | committed before | of those, beyond a limit once the loads rose | committed now | of those, beyond a limit |
| --- | --- | --- | --- | --- |
| one | 58 of 60 | 2 | 58 | 0 |
| three | 58 of 60 | 16 | 44 | 0 |

With three, 8 of the sessions that now fail had broken a limit, and 6 had not. The proof for several devices at once is loose (`known_issue_several_loads_that_are_left_out...`). Best effort fails there too.
The tester of the fix found that a single load fails safe sessions too if it is large for its feeder: on 7 of 20 random chains (`known_issue_one_large_load...`). The cause was not traced. The fix stays, since the same case broke its limit before.
The evening's sessions took 2.8 s on average with one load, and 8.5 s with three, against 1.8 s. Curves may be switched off meanwhile, as for an unknown cap.

**Still open: unbalanced feeders.** The same fix was tried there, and undone. At noon one such load failed 10 of 30 sessions, and three failed all 30, although every one of the former commits had kept its limits at both ends.
Their proof covers a disc around both ends, for which the solver leaves no room. One tripped load would have stopped its tree, so they still prove only the published limit, and show `proof_void` (`known_issue_on_an_unbalanced_feeder_a_load_that_is_left_out...`).
Telling such a load the little that it can take was not done either: that is outside its forecast's range, and one that shows OFF while it is idle would never run again.

## Rates in VA

A tester of the clients gave a battery of 40 kVA a `VADisChaRteMax` of 10 kVA. It was told far more, and the feeder stood at 0.878 pu with no `proof_void`. Only the rates in W were read.

Those in VA now count too (`a_battery_and_a_load_keep_to_their_rates_in_va`). If they differ, the battery has two half circles, which is not convex. The proof gets the larger circle, and limits on real and reactive power whose corners lie on the smaller.
The smaller circle alone would keep a battery that is nearly full from discharging. The cost is that real power the slower way, and reactive power either way, can each be limited to 71% of the lower rate. A rate of 0 is ignored, since some makes give that for a point that they lack.

The tester of that fix found that a nearly full battery, whose rate of charge had fallen to 2 of 40 kVA, lost its reactive power while it discharged. Its bus showed `proof_void`, and sessions failed.
Under half of the larger circle, charging is now given up instead, so such a battery stops short of full, and one that always has so low a rate is never charged.
The next tester found that this also kept a battery from charging whose case lets it give no reactive power. It is now done only if the box would cost some that the case allows (`a_battery_gives_up_no_charging...`).
A low rate of discharge keeps the box, since reactive power alone may count against it. Only the controller could choose by the forecast, and that was not built.

A setpoint in force is checked against the same narrower limits, which is a further cost. That tester saw a false `proof_void` for a battery that charged at 17.3 kVA as its rate of charge went from 21 to 19 kVA, and for one that charged as its rate of discharge fell to 2 kVA.
The next session applied, within limits. To mend it, a reading would have to carry two sets of limits (`known_issue_a_charging_battery_is_taken_not_to_follow...`).

## Older models beside model 704

**Open.** A tester of the clients gave a device with model 704 a `WMax` of 10 kW in model 121 and no model 702, and another an enabled `WMaxLimPct` of 25% in model 123. Each left the feeder at 0.895 pu with no `proof_void`, since those limits are read only without model 704.

No fix was tried, since none is plainly safe without real devices. One with both maps usually mirrors them, so model 123 may show the node's own limit, which would then hold every later session down.
And a model 121 that is only there for old clients may hold zeros, which would take all power from a device that works now. The tests are `known_issue_a_device_with_model_704_is_not_kept_to...`.
