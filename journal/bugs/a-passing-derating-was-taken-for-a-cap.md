# A passing derating was taken for a cap

**How it showed.** An inverter showed a lowered `WMax`, stopped answering, and recovered. Every later session left the feeder 0.010 to 0.020 pu over its limit, with no `proof_void`.

**Who found it.** A tester of the clients and connectors, on real daemons.

**Cause.** The driver gave the least of the ratings and their settings as the cap that the device keeps, and the bus saved that.

**Fix.** An inverter's cap now comes from its nameplate, unless its case caps it as low as its settings do. The limits are also proved for the limit that a left-out device last published, as they are for the caps that it may have.
Making the cap unknown would not have done: an installer's limit in `WMax` does last, and would then have been left out of the proof.

**Cost.** A lost inverter with a lasting limit in `WMax`, or one that had tripped, is now solved for more than it gives. That can fail sessions, as an unknown cap can. A `fallback_kw` at or below `WMax` avoids the first, and a forecast of no sun the second.

**Still open.** A `fallback_kw` is a share of `WMax`, so one that was set during a derating rises afterwards. Nothing tells that from an installer's limit, which the manual says to keep in `WMax`.
Distrusting the cap of each such inverter would fail the very sessions that the cap is there to save.

**Tests.** `a_derating_is_not_read_as_an_inverter_s_cap`, `a_lost_inverter_is_proved_with_and_without_its_derating` and `known_issue_a_cap_that_was_set_during_a_derating_is_taken_to_last`.

## Found by the tester of that fix

**A battery's derating was still a sure cap.** One that preferred to discharge showed 5 of its 40 kW, was lost, and recovered: 0.047 pu over, with no `proof_void`. The fix had taken the nameplate only for solar inverters.
Now a battery's cap comes from its nameplate too, with its rated discharge (`a_derating_is_not_read_as_a_battery_s_cap`). The cost is the same: a lost battery with a lasting limit in its settings is proved both with and without it.

## Found by a tester of the devices

**An inverter that could not keep its `fallback_kw` still had its derating taken for a cap:** 1.087 pu, with no `proof_void`. Any `fallback_kw` below `WMax` made that count, whether or not the cap was in the device.
Now only an equal one does, since a lower one is read back anyway (a further case of `a_derating_is_not_read_as_an_inverter_s_cap`). Such an inverter is now proved with and without its `WMax`, like one that has no cap.

**A resting cap was taken for a setpoint once `WMax` changed,** since its share was counted anew. An inverter that refused writes then never lapsed, and its neighbours stayed under local control.
Now a limit that stands at the value to which it reverts is not in force (`a_resting_cap_is_not_taken_for_a_setpoint_when_w_max_changes`). It is still counted and written anew. No cost is known.

**Still open: a derating below the `fallback_kw` switches the cap off** (`known_issue_a_derating_below_the_cap_switches_that_off`), so an inverter whose node is down as that passes gives all its sun. The proof counts on its nameplate meanwhile.
No share is right for both kinds of `WMax`. One that keeps 20 of 40 kW afterwards allows 5 kW under a `WMax` of 10, and so halves an inverter whose installer has set that for good. Keeping whatever share the device has would do that too, to each that was capped before its installer came. So nothing was built.

## Found by the tester of those fixes, and in mending that

**Under such a derating the driver had no cap to know a resting limit by.** So an inverter without `WSet` that refused writes was waited for without end, and its neighbours stayed under local control.
Now a limit that is to keep no cap is not in force either if it stands at the value to which it reverts. It is switched off like any former cap (`a_resting_cap_is_not_taken_for_a_setpoint_under_a_deeper_derating`). That costs up to four requests in a reading of a limit that the driver has not set up.

**Still open: a cap that a derating has lowered is taken to last.** A developer read that an inverter which refuses its new share, or is lost before it gets that, is proved at its old share of the lowered `WMax`: 0.2 kW for a cap of 2.
Proving such a share both of `WMax` and of the nameplate was built, and undone. Its lower end was one of the device's published limits, which hold under a setpoint too. So its tester saw a healthy inverter committed at about 12 of 40 kW
in 23 of 28 sessions, with no fault, whenever `WMax` had moved just before (`a_step_of_w_max_does_not_confine...`). The upper end alone would count on power that is not there. A reading would need limits that hold only for a device that is left out.
The test is `known_issue_a_cap_that_a_derating_has_lowered_is_taken_to_last`.
