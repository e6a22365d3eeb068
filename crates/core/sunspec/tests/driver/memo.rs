//! What a driver's successor must know, and the settings of others that it displaces.

use crate::orders::{bound_w, export_cap, make};
use crate::supervised::Bench;
use crate::*;
use feederwide_supervisor::Restraint;

fn restarted(unit: &mut Visits) -> Visits {
    let mut next = unit.line.unit(DEVICE);
    next.unit.recall(&unit.read().unwrap().memo.unwrap());
    next
}

#[test]
fn a_list_of_models_that_ends_early_is_a_fault_until_that_has_lasted() {
    let (rig, ..) = Rig::of_model_123();
    let newer = rig.add(704, 65);
    let mut unit = restarted(&mut rig.unit(DEVICE));
    rig.served().words.truncate(newer - 2);
    assert!(unit.read().is_err());
    rig.wait(Duration::from_secs(900));
    assert!(unit.read().is_ok());
}

#[test]
fn a_mirror_of_the_driver_s_limit_is_known_after_a_restart() {
    let rig = make(false);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 30);
    let (older, mut unit) = (rig.add(123, 24), rig.unit(DEVICE));
    unit.visit(hold());
    rig.put(older, Model123::W_MAX_LIM_PCT, 10);
    rig.put(older, Model123::W_MAX_LIM_ENA, 1);
    assert_eq!(restarted(&mut unit).capability().p_max, 0.01);
}

#[test]
fn a_foreign_limit_is_counted_on_and_outlasts_a_looser_cap() {
    for timer_s in [0, 30, 600] {
        let rig = make(true);
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, 20);
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT, 20);
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA, 1);
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA_RVRT, timer_s.min(1));
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, timer_s);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.apply(setpoint());
        assert!((bench.unit.capability().p_max - 0.002).abs() < 1e-9);
        bench.restrain(export_cap(0.006));
        bench.unit = restarted(&mut bench.unit);
        bench.restrain(Some(Restraint::HandBack));
        assert!(rig.served().history.iter().all(|words| words[at(CONTROLS, Model704::W_MAX_LIM_PCT)] == 20));
        assert!(rig.served().history.iter().all(|words| bound_w(words).is_some_and(|watts| watts <= 2000)));
        assert_eq!(bound_w(&rig.served().words), Some(2000));
        assert_eq!(i32::from(rig.word(Model704::W_MAX_LIM_PCT_RVRT_TMS)), timer_s);
    }
}

#[test]
fn a_hand_back_gives_the_owner_s_power_factor_back() {
    let rig = make(true);
    rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
    let mut bench = Bench::starting_at(&rig, DEVICE);
    bench.apply(setpoint());
    assert_eq!(rig.word(Model704::PFW_INJ_ENA), 0);
    bench.unit = restarted(&mut bench.unit);
    bench.restrain(Some(Restraint::HandBack));
    assert_eq!(rig.word(Model704::PFW_INJ_ENA), 1);
}

#[test]
#[should_panic(expected = "its curve is lost")]
fn known_issue_a_bridge_overwrites_an_installer_s_curve_that_is_switched_off() {
    let rig = Rig::new();
    let (mut unit, curve) = (rig.unit(DEVICE), || rig.served().words[ACTIVE_CURVE..][..CURVE_WORDS].to_vec());
    let found = curve();
    for change in [hold(), Change::Bridge(feederwide_model::Bridge { cap_mw: None, q: 0.002 }), hold()] {
        unit.visit(change);
    }
    assert_eq!(curve(), found, "its curve is lost");
}

#[test]
#[should_panic(expected = "its cap ends with its timer")]
fn known_issue_a_device_without_revert_values_keeps_no_cap_by_itself() {
    let mut bench = Bench::starting_at(&Rig::of_model_123().0, DEVICE);
    bench.restrain(export_cap(0.0));
    assert!(bench.status().order.unwrap().is_lasting, "its cap ends with its timer");
}
