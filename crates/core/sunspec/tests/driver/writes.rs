//! Which registers are written, in which order, and when none may be.

use crate::*;

#[test]
fn a_mark_that_was_cut_short_is_told_from_half_a_setpoint() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(Change::Claim(Claim(30)));
    assert_eq!(unit.visit(hold()).partial_claim, None);
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET_RVRT_TMS)));
    unit.write(Change::Claim(Claim(29))).unwrap_err();
    let reading = unit.read().unwrap();
    assert_eq!((reading.contents.is_whole, reading.partial_claim), (false, Some(Claim(29))));
    rig.served().words[at(CONTROLS, Model704::VAR_SET_ENA)] = 0;
    assert_eq!(unit.read().unwrap().partial_claim, None);
}

/// Orders a setpoint. Once the device has taken `writes_before` writes, successors with the same mark change the register
/// `overwritten`. Returns the outcome, and the number of writes after that. The monotonic clock seems to stand still for a
/// `pause` after the reading.
fn hold_overtaken(
    device: Device,
    overwritten: usize,
    writes_before: usize,
    pause: Duration,
) -> (Answer, usize) {
    let rig = Rig::new();
    rig.served().overwrite = Some((writes_before, overwritten));
    let mut unit = rig.unit(device);
    unit.read().unwrap();
    rig.served().now.wall = UnixTime::from_micros(pause.as_micros() as i64);
    (unit.write(hold()), rig.served().history.len() - writes_before)
}

#[test]
fn a_change_that_was_paused_halfway_stops_although_the_mark_has_come_round() {
    let (real_power, last_corner) = (at(CONTROLS, Model704::W_SET), ACTIVE_CURVE + CURVE_WORDS - 1);
    for (device, overwritten) in [(DEVICE, real_power), (CURVED, last_corner)] {
        let (undisturbed, all_writes) = hold_overtaken(device, overwritten, 0, Duration::ZERO);
        let reading = undisturbed.unwrap();
        assert!(reading.contents.is_whole && reading.resolution.lacks_curves == (device == DEVICE));
        for writes_before in 1..all_writes {
            let (outcome, writes_after) = hold_overtaken(device, overwritten, writes_before, Duration::ZERO);
            assert_eq!((outcome.is_ok(), writes_after), (false, 0), "paused after {writes_before} writes");
        }
    }
}

#[test]
fn nothing_is_written_after_a_pause_that_the_wall_clock_shows() {
    let (outcome, writes) = hold_overtaken(DEVICE, 0, 0, Duration::from_secs(1));
    assert_eq!((outcome.unwrap_err().cause, writes), (Cause::Outdated, 0));
}

#[test]
fn a_reading_asks_for_each_model_once_and_a_write_for_those_with_controls() {
    let rig = Rig::new();
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..CURVED });
    unit.read().unwrap();
    // The marker, three headers, the end, and three models.
    assert_eq!(std::mem::take(&mut rig.served().requests), 8);
    assert!(unit.write(hold()).unwrap().contents.is_whole);
    let served = rig.served();
    assert!(served.requests <= 4 + 3 * served.history.len(), "{}", served.requests);
}

#[test]
fn a_device_with_an_impossible_scale_or_a_missing_point_is_not_driven() {
    let scale = at(CONTROLS, Model704::VAR_SET_SF);
    let [mode, value] = [at(CONTROLS, Model704::VAR_SET_MOD), at(CONTROLS, Model704::VAR_SET) - 1];
    for (address, word) in [(scale, 400), (scale, -400), (mode, -1), (value, i16::MIN)] {
        let rig = Rig::new();
        rig.served().words[address] = word.cast_unsigned();
        rig.put(CONTROLS, Model704::VAR_SET_PCT, i16::MIN.into());
        let cause = rig.unit(DEVICE).read().unwrap_err().cause;
        assert!(matches!(&cause, Cause::Faulty(problem) if problem.contains("lacks VarSet")), "{cause:?}");
    }
}

#[test]
fn reactive_power_is_released_although_the_case_now_fixes_the_power_factor() {
    let rig = Rig::new();
    rig.unit(DEVICE).visit(hold());
    rig.unit(Device { q_per_p: Some(0.0), ..DEVICE }).visit(Change::Release);
    assert_eq!(rig.word(Model704::VAR_SET_ENA), 0);
}

#[test]
fn reactive_power_stays_while_real_power_cannot_be_released() {
    let [real, reactive] = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::VAR_SET_ENA)];
    for device in [DEVICE, CURVED] {
        let rig = Rig::new();
        let mut unit = rig.unit(device);
        unit.visit(hold());
        rig.served().rule = Box::new(move |span| !span.contains(&real));
        unit.read().unwrap();
        assert!(unit.write(Change::Release).is_err());
        rig.served().rule = Box::new(|_| true);
        assert!(!unit.visit(Change::Release).contents.is_in_force);
        for words in rig.served().history.iter().filter(|words| words[real] == 1) {
            assert!(words[reactive] == 1 || words[ACTIVE_CURVE + 13] != 0, "real power is left alone");
        }
    }
}

#[test]
fn no_write_leaves_real_power_without_its_reactive_power() {
    let [real, reactive] = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::VAR_SET_ENA)];
    let read_only = at(CONTROLS, Model704::W_SET_RVRT_REM);
    for (device, takes_spans) in [(DEVICE, true), (DEVICE, false), (CURVED, true)] {
        let rig = Rig::new();
        rig.served().rule = Box::new(move |span| takes_spans || !span.contains(&read_only));
        let mut unit = rig.unit(device);
        for change in [hold(), Change::Release, hold(), Change::Release] {
            assert_eq!(unit.visit(change).contents.is_in_force, change == hold());
        }
        for words in &rig.served().history {
            let has_reactive = words[reactive] == 1 || words[ACTIVE_CURVE + 13] != 0;
            let is_at_once = takes_spans && device == DEVICE;
            assert!(if words[real] == 1 { has_reactive } else { !(has_reactive && is_at_once) });
        }
    }
}

#[test]
fn reactive_power_is_renewed_first() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(hold());
    let (sender, written) = std::sync::mpsc::channel();
    rig.served().rule = Box::new(move |span| sender.send(span.start).is_ok());
    unit.visit(Change::Renew);
    let switches = [at(CONTROLS, Model704::VAR_SET_ENA), at(CONTROLS, Model704::W_SET_ENA)];
    assert_eq!(Vec::from_iter(written.try_iter()), switches);
}

/// Any renewal can be the write that a gateway or a paused machine holds back.
#[test]
fn a_renewal_that_lands_late_brings_no_old_value_back() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(hold());
    let (sender, written) = std::sync::mpsc::channel();
    rig.served().rule = Box::new(move |span| sender.send(span).is_ok());
    unit.visit(Change::Renew);
    let (renewal, old) = (Vec::from_iter(written.try_iter()), rig.served().words.clone());
    unit.visit(Change::Release);
    let newer = unit.visit(Change::Hold(Session(2), Power { p: 0.003, q: 0.001 }.into(), None));
    renewal.into_iter().flatten().for_each(|address| rig.served().words[address] = old[address]);
    assert_eq!(unit.read().unwrap().contents, newer.contents);
}

#[test]
fn a_rehearsal_shows_a_refusal_and_puts_nothing_in_force() {
    for device in [DEVICE, Device { fallback_mw: Some(0.002), ..CURVED }] {
        let rig = Rig::new();
        let mut unit = rig.unit(device);
        unit.visit(Change::Fallback);
        rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET)));
        assert!(unit.write(Change::Rehearse(setpoint())).is_err());
        rig.served().rule = Box::new(|_| true);
        assert!(!unit.visit(Change::Rehearse(setpoint())).contents.is_in_force);
    }
}

#[test]
#[should_panic(expected = "half a setpoint")]
fn known_issue_a_device_that_takes_one_switch_at_a_time_can_be_left_with_reactive_power_alone() {
    let rig = Rig::new();
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET_RVRT_REM)));
    rig.unit(DEVICE).visit(hold());
    let [real, reactive] = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::VAR_SET_ENA)];
    let is_whole = rig.served().history.iter().all(|words| words[real] == words[reactive]);
    assert!(is_whole, "a kill could leave half a setpoint");
}

#[test]
fn an_inverter_of_model_123_that_is_given_a_fixed_power_factor_drops_its_reactive_setpoint() {
    for change in [Change::Release, hold()] {
        let (rig, _, controls) = Rig::of_model_123();
        rig.unit(DEVICE).visit(Change::Claim(Claim(30)));
        rig.unit(DEVICE).visit(hold());
        assert_eq!(rig.served().words[at(controls, Model123::V_AR_PCT_ENA)], 1);
        rig.unit(Device { q_per_p: Some(0.0), ..DEVICE }).visit(change);
        assert_eq!(rig.served().words[at(controls, Model123::V_AR_PCT_ENA)], 0, "{change:?}");
    }
}

/// The real power that is in force once a renewal has landed just after its timer has run out.
fn after_a_late_renewal(rig: &Rig, mut unit: Visits, [switch, value, reverted]: [usize; 3]) -> f64 {
    rig.served().objection = Box::new(move |call| {
        matches!(call, Call::WriteMany { address, .. } if usize::from(*address) == switch)
            .then_some(CallError::Timeout)
    });
    unit.read().unwrap();
    assert_eq!(unit.write(Change::Renew).unwrap_err().writes, Writes::InDoubt);
    rig.served().words.copy_within(reverted..=reverted, value);
    unit.read().unwrap().contents.values.p
}

/// Modbus has no conditional write, so only the value that it reverts to can help.
#[test]
fn a_renewal_that_lands_as_the_timer_runs_out_switches_the_same_setpoint_on() {
    let set = [
        at(CONTROLS, Model704::W_SET_ENA),
        at(CONTROLS, Model704::W_SET),
        at(CONTROLS, Model704::W_SET_RVRT),
    ];
    let limit = [
        at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA),
        at(CONTROLS, Model704::W_MAX_LIM_PCT),
        at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT),
    ];
    for (device, points) in [(DEVICE, set), (BATTERY, set), (DEVICE, limit)] {
        for shed_mw in [None, Some(0.0005)] {
            let rig = crate::orders::make(points == set);
            rig.put(CONTROLS, Model704::W_SET_RVRT_TMS, 30);
            rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 30);
            let mut unit = rig.unit(device);
            let changes = [hold()]
                .into_iter()
                .chain(shed_mw.into_iter().flat_map(|mw| [Change::Renew, Change::Adjust(mw)]));
            let held = changes.map(|change| unit.visit(change)).last().unwrap().contents;
            assert_eq!(
                after_a_late_renewal(&rig, unit, points),
                held.values.p,
                "its revert value is in force"
            );
        }
    }
}

#[test]
#[should_panic(expected = "its revert value is in force")]
fn known_issue_a_late_renewal_switches_on_a_revert_value_that_cannot_be_written() {
    let rig = crate::orders::make(true);
    let points = [
        at(CONTROLS, Model704::W_SET_ENA),
        at(CONTROLS, Model704::W_SET),
        at(CONTROLS, Model704::W_SET_RVRT),
    ];
    rig.put(CONTROLS, Model704::W_SET_RVRT_TMS, 30);
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET_RVRT)));
    let mut unit = rig.unit(DEVICE);
    let held = unit.visit(hold()).contents;
    assert_eq!(after_a_late_renewal(&rig, unit, points), held.values.p, "its revert value is in force");
}

#[test]
fn a_device_that_refuses_its_setpoint_as_a_revert_value_is_renewed_all_the_same() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(hold());
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_SET_RVRT)));
    assert!(unit.visit(Change::Renew).contents.is_whole);
}

#[test]
fn a_rehearsal_fails_while_writes_are_late_although_its_values_have_landed() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(Change::Rehearse(setpoint()));
    rig.served().objection =
        Box::new(|call| (!matches!(call, Call::Read { .. })).then_some(CallError::Timeout));
    assert!(matches!(unit.write(Change::Rehearse(setpoint())).unwrap_err().cause, Cause::Unanswered(_)));
}

#[test]
fn both_powers_still_go_on_at_once_after_such_a_write_has_been_lost() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(hold());
    rig.served().objection =
        Box::new(|call| (!matches!(call, Call::Read { .. })).then_some(CallError::Timeout));
    unit.write(Change::Release).unwrap_err();
    rig.served().objection = Box::new(|_| None);
    unit.visit(Change::Release);
    unit.visit(hold());
    let [real, reactive] = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::VAR_SET_ENA)];
    assert!(rig.served().history.iter().all(|words| words[real] == words[reactive]));
}
