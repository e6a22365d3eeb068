//! The cap and the curve that a device keeps without a setpoint.

use crate::*;

#[test]
fn a_cap_and_a_curve_that_the_case_no_longer_has_are_switched_off() {
    let former = Device { fallback_mw: Some(0.002), ..CURVED };
    for (cap_mw, change) in [(None, hold()), (None, Change::Fallback), (Some(0.01), hold())] {
        let rig = Rig::new();
        for change in [Change::Fallback, hold(), Change::Release] {
            rig.unit(former).visit(change);
        }
        let left = |rig: &Rig| {
            let curves = rig.served().words[at(VOLT_VAR, Model705::ENA)];
            [rig.word(Model704::W_MAX_LIM_PCT_ENA), curves, rig.word(Model704::W_RMP)]
        };
        assert_eq!(left(&rig), [1, 1, 1]);
        let mut unit = rig.unit(Device { fallback_mw: cap_mw, ..DEVICE });
        assert!(unit.read().unwrap().lacks_fallback);
        assert!(!unit.visit(change).lacks_fallback);
        assert_eq!(left(&rig), [0, 0, 100]);
    }
}

#[test]
fn an_earlier_fallback_curve_is_reported_for_as_long_as_the_device_may_follow_it() {
    let keeps_it = |reading: Reading| reading.resolution.keeps_other_curve;
    for (before, device, change) in [
        (Change::Fallback, CURVED, Change::Fallback),
        (Change::Fallback, CURVED, hold()),
        (hold(), CURVED, Change::Release),
        (Change::Fallback, DEVICE, Change::Fallback),
    ] {
        let rig = Rig::new();
        assert!(!keeps_it(rig.unit(device).read().unwrap()));
        let target = Target { device: CURVED, fallback_curve: Curve::flat(0.001) };
        let mut earlier = rig.unit_for(target);
        earlier.visit(Change::Claim(Claim(30)));
        assert!(!keeps_it(earlier.visit(before)));
        let mut unit = rig.unit(device);
        assert!(keeps_it(unit.read().unwrap()));
        if before == Change::Fallback && device == CURVED {
            rig.served().rule = Box::new(|span| span.start != at(VOLT_VAR, Model705::ADPT_CRV_REQ));
            unit.write(change).unwrap_err();
            assert!(keeps_it(unit.read().unwrap()), "the new one is stored, but not adopted");
            rig.served().rule = Box::new(|_| true);
        }
        assert!(!keeps_it(unit.visit(change)));
    }
}

#[test]
fn an_installer_s_limit_is_left_alone() {
    let rig = Rig::new();
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)] = 1;
    rig.unit(DEVICE).visit(hold());
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA), 1);
}

#[test]
fn a_derating_is_not_read_as_a_battery_s_cap() {
    for setting in [at(RATINGS, Model702::W_MAX), at(RATINGS, Model702::W_DIS_CHA_RTE_MAX)] {
        let rig = Rig::new();
        rig.served().words[at(RATINGS, Model702::W_DIS_CHA_RTE_MAX_RTG)] = 8000;
        rig.served().words[setting] = 4000;
        let reading = rig.unit(BATTERY).read().unwrap();
        assert_eq!((reading.resolution.capability.p_max, reading.cap_mw), (0.004, Some(0.008)));
    }
}

#[test]
fn a_derating_is_not_read_as_an_inverter_s_cap() {
    let rig = Rig::new();
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 4000;
    for (fallback_mw, cap_mw) in [(None, 0.01), (Some(0.006), 0.01), (Some(0.004), 0.01), (Some(0.002), 0.01)]
    {
        let reading = rig.unit(Device { fallback_mw, ..DEVICE }).read().unwrap();
        assert_eq!((reading.resolution.capability.p_max, reading.cap_mw), (0.004, Some(cap_mw)));
    }
}

/// One that refuses writes would be waited for without end.
#[test]
fn a_resting_cap_is_not_taken_for_a_setpoint_when_w_max_changes() {
    let rig = Rig::new();
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE });
    assert!(unit.visit(hold()).contents.is_in_force);
    unit.visit(Change::Release);
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 8000;
    let reading = unit.read().unwrap();
    assert_eq!((reading.contents.is_in_force, reading.lacks_fallback), (false, true));
    unit.visit(Change::Fallback);
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT), 25);
}

#[test]
fn a_derating_below_the_cap_leaves_that_on_as_a_share_of_the_nameplate() {
    let rig = Rig::new();
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE });
    unit.visit(hold());
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 1000;
    unit.visit(Change::Fallback);
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA), 1, "its cap is switched off");
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT), 20);
}

/// One that refuses writes would be waited for without end.
#[test]
fn a_resting_cap_is_not_taken_for_a_setpoint_under_a_deeper_derating() {
    let rig = Rig::new();
    rig.served().words[at(CONTROLS, Model704::W_SET_ENA)] = ABSENT;
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE });
    unit.visit(hold());
    assert!(!unit.visit(Change::Release).contents.is_in_force);
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 1000;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE });
    assert!(!unit.read().unwrap().contents.is_in_force, "it rests at its cap");
    assert!(!unit.read().unwrap().lacks_fallback);
    assert!(!unit.visit(Change::Fallback).lacks_fallback);
    assert_eq!([rig.word(Model704::W_MAX_LIM_PCT_ENA), rig.word(Model704::W_MAX_LIM_PCT)], [1, 20]);
}

/// The inverter refuses the new share, or is lost before it gets that.
#[test]
fn a_cap_that_a_derating_has_lowered_is_not_taken_to_last() {
    for (w_max, has_w_set) in [(8000, true), (1000, true), (8000, false), (1000, false)] {
        let (rig, device) = (Rig::new(), Device { fallback_mw: Some(0.002), ..DEVICE });
        rig.served().words[at(RATINGS, Model702::W_MAX_RTG)] = 10_000;
        rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
        if !has_w_set {
            rig.served().words[at(CONTROLS, Model704::W_SET_ENA)] = ABSENT;
        }
        rig.unit(device).visit(Change::Fallback);
        rig.served().words[at(RATINGS, Model702::W_MAX)] = w_max;
        let reading = rig.unit(device).read().unwrap();
        assert_eq!((reading.cap_mw.unwrap() * 1e6).round(), 2000.0, "its cap will rise again");
    }
}

#[test]
fn a_step_of_w_max_does_not_confine_an_inverter_to_its_resting_cap() {
    let (rig, device) = (Rig::new(), Device { fallback_mw: Some(0.002), ..DEVICE });
    rig.served().words[at(RATINGS, Model702::W_MAX_RTG)] = 10_000;
    rig.unit(device).visit(Change::Fallback);
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 8000;
    let able = rig.unit(device).read().unwrap().resolution.capability;
    assert_eq!((able.p_max * 1e6).round(), 8000.0);
}

/// `WMaxLimPct` is a share of `WMax`, so the cap rises with that.
#[test]
fn a_cap_that_was_set_during_a_derating_is_read_as_a_share_of_the_nameplate() {
    let (rig, device) = (Rig::new(), Device { fallback_mw: Some(0.002), ..DEVICE });
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 4000;
    assert!(!rig.unit(device).visit(Change::Fallback).lacks_cap);
    let derated = rig.unit(device).read().unwrap().cap_mw;
    rig.served().words[at(RATINGS, Model702::W_MAX)] = 10_000;
    assert_eq!(rig.unit(device).read().unwrap().cap_mw, derated, "its cap has risen");
}

#[test]
fn a_session_s_curve_does_not_put_the_cap_in_question() {
    let rig = Rig::new();
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..CURVED });
    assert!(unit.read().unwrap().lacks_cap);
    let reading = unit.visit(hold());
    assert_eq!((reading.lacks_fallback, reading.lacks_cap), (true, false));
}

#[test]
fn a_reading_has_the_case_s_cap_only_once_that_is_in_the_device() {
    let rig = Rig::new();
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] = 30;
    let mut unit = rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE });
    assert_eq!(unit.read().unwrap().cap_mw, Some(0.01));
    for change in [Change::Fallback, hold(), Change::Release] {
        assert_eq!(unit.visit(change).cap_mw, Some(0.002));
    }
}
