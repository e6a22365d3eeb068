# The proof counted on a cap that was never written

Found by the review of 0.2.0's device driver.

D2.

**How it showed.** An inverter with a `fallback_kw` of 10 and 30 kW of sun refused all writes, had never answered, or had no registers for a cap. Sessions left it out, counted on 10 kW and gave the room to a battery: 0.031 pu over the limit.

**Cause.** The fallback always had the case's cap, though only the node can put that into the device.

**Fix.** Each reading says what the registers would cap the device at without a setpoint, `WMax` included. The controller saves that with its iterate, and poses a device that it leaves out with that cap, or with none
if it knows of none. The vote and `assumed.csv` say which was used, so `verify` judges the same problem. The saved records changed.

A change of the bus discards that iterate, so a reload hands the caps to the new controller. They are not taken from the old iterate after a restart, since a device may have been given another cap in between.
Nor is one handed on if the device's kind or rating has changed. At first it was, so an inverter that had never answered was proved at the cap of the one that it replaced, with no `proof_void` (`an_inverter_of_another_rating...`).

A write that gets no answer makes the cap unknown, if it may have been setting that. At first this held for every write to an inverter with a session's curve, so one lost answer had it proved at all its sun,
0.015 pu beyond a lower limit. A reading now tells the cap from the curve (`an_unanswered_write_puts_the_cap_in_doubt...` and `a_session_s_curve_does_not_put...`).

The simulated devices of `feederwide run` showed no cap at first, so a lost one was proved at all its sun and sessions failed (`run::devices_out_of_reach_fall_back...`). They now show the case's.

**An unknown cap.** If nothing is known, the device may have all its sun or keep its cap. At first only the former was proved, so lower limits and ratings could break. Failing every such session would let one inverter that has
never answered stop its tree. So the certificate now [proves the limits for both](../../docs/develop/certificate-limits.md), and the session fails only if it cannot. Votes without such a device behind them are unchanged.
`verify` had excused these sessions on the votes' word, and now also checks the limits under the caps that the plant has.

One interval for all such devices would have been simpler, but its errors spoil an upper limit that binds. So a single device has an exact half of its own. Keeping the interval's error out of the reactive power took the row with four from 1 to 4.

**Cost.** Second sessions applied, on eight feeders of 100 buses whose lost inverters' buses had lost their disks. All eight used to be, and with four lost, one of each eight broke a limit.

| lost inverters | balanced | with curves | unbalanced |
| --- | --- | --- | --- |
| 1 | 8 | 5 | 7 |
| 2 | 8 | 3 | 4 |
| 4 | 4 | 0 | 0 |

With curves, the difference must also leave every inverter in its dead band, so safe sessions failed. Once a session is late, the bus now switches its feeder's curves off until the cap is known or makes no difference
(`an_unknown_cap_beside_a_curve...`). On eight other feeders with curves, 8, 6 and 5 second sessions are then applied, the same as without curves. The cost is that those inverters do not answer clouds meanwhile.
An unbalanced summary has no room for an exact half, so safe sessions can still fail there (`known_issue_an_unknown_cap_on_an_unbalanced...`).
It was tried to give the one half more room, by wider regions of voltage. On eight other unbalanced feeders, with caps of 30%, these sessions were applied:

| lost inverters | as it is | 1.5 times as wide | 2.2 times | 4 times | without the caps in the proof | of those, safe under every mixture |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 | 5 | 4 | 0 | 8 | 7 |
| 2 | 2 | 2 | 1 | 0 | 8 | 7 |
| 4 | 1 | 1 | 1 | 0 | 5 | 3 |

The tangents' errors grow with the square of the width, and beyond 1.5 times the residual would no longer be proved either. The fix stays, since the old bug was worse: 4 of those 21 commits could break a limit, unseen.

A restart with an intact disk or a takeover keeps the cap, and at night it makes no difference. With four lost, all 24 sessions were applied after such restarts, and at night.
`every_mixture_of_shortfalls...`, run on 100,000 trees with up to five such devices, checked 475,487 outcomes against the exact power flow and found none wrong.

**A cap from an earlier case** was still not covered, if the bus had forgotten it before the device got the new one. `change` now notes each in `sites.json`, and the limits are proved for those too
(`a_lost_inverter_may_keep_a_lower_cap_that_only...` and `bundles_remember_each_cap...`). The status keeps its `proof_void`, since someone else may have set a cap.
Provisioning anew started without those notes. `provision` now takes them, and the old caps, from the bundles that it replaces, of any version (`a_new_fleet_knows_the_caps...`). It looks in `bundles` unless `--replaces` names a folder.
At first it said nothing of that, and skipped a bundle whose folder it was not allowed to enter. It now tells when it takes a cap, and refuses a bundle that it cannot read (`caps_are_neither_taken...`).
Another network's cap only adds a case to the proof, so it can fail a session with a lost inverter, but cannot make a proof wrong.

Without the old bundles that stays open (`known_issue_a_new_fleet_does_not_know_the_cap...`). Such a fleet looks just like a first one, so the only cure is to prove every unknown inverter down to 0.
That was tried on eight balanced feeders without any caps. With 1, 2 and 4 lost, it applied 8, 4 and 3 sessions in place of 8, 7 and 5, so it would cost every fleet sessions for caps that it never had.

**Tests.** `obedience::a_lost_inverter_is_proved_at_its_cap_only_while_its_bus_remembers_having_read_that` and `hosts::a_lost_inverter_is_still_proved_at_its_cap_after_a_reload...` in the simulator, as are `a_lost_inverter_whose_cap_is_unknown...` and `verify_does_not_take_the_votes_word_for_a_cap`. `a_limit_that_any_shortfall_breaks_is_refused` and `whatever_is_certified_keeps_the_limits_if_devices_fall_short` for the certificate, and `a_reading_has_the_case_s_cap_only_once_that_is_in_the_device` for the driver.

## A section that was switched out lost its earlier caps

A tester of the operator's tools raised a lost inverter's `fallback_kw`, and switched its section out and in. The next session was applied 0.10 pu under a limit, without `proof_void`.

**Cause.** The notes went only with the buses that had supply, and each change reads them from the bundles before it.

**Fix.** The bundle of a bus's host keeps all its devices' caps while it is switched out, and its `shrunk_at`. In a new fleet, where such a bus may have no host yet, the first bundle does.

**Cost.** Those few numbers in `sites.json`.

**Test.** `a_section_that_is_switched_out_keeps_the_earlier_caps_of_its_devices` in `provision`.

## Removed and added again

The tester of the fix for switched-out sections read that a lost inverter's caps were also forgotten if one change removed it and another added it again. No bundle had a place for them meanwhile.
Now one keeps them. In return, another device that is given its number is proved with them too while its own cap is unknown. The test is `a_device_that_is_removed_and_added_again_keeps_its_earlier_caps` in `provision`.
