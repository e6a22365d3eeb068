//! Functions that a device is found with.

use crate::*;

#[test]
fn a_constant_power_factor_is_switched_off_before_a_reactive_setpoint_begins() {
    for nth in 0..4 {
        let rig = Rig::new();
        let older = rig.add(123, 24);
        let switch = [
            at(CONTROLS, Model704::PFW_INJ_ENA),
            at(CONTROLS, Model704::PFW_ABS_ENA),
            at(older, Model123::OUT_PF_SET_ENA),
            at(older, Model123::V_AR_PCT_ENA),
        ][nth];
        let mut unit = rig.unit(DEVICE);
        for change in [Change::Fallback, hold()] {
            rig.served().words[switch] = 1;
            assert!(unit.read().unwrap().lacks_fallback);
            assert!(!unit.visit(change).lacks_fallback && rig.served().words[switch] == 0);
        }
        let vars = at(CONTROLS, Model704::VAR_SET_ENA);
        assert!(rig.served().history.iter().all(|words| words[switch] + words[vars] < 2));
        rig.served().words[switch] = 1;
        let may_be_mirror = nth == 3;
        assert_eq!(unit.read().unwrap().contents.is_whole, may_be_mirror);
    }
}

#[test]
fn a_device_that_keeps_it_gets_no_setpoint() {
    let (rig, _, controls) = Rig::of_model_123();
    let switch = at(controls, Model123::OUT_PF_SET_ENA);
    rig.served().words[switch] = 1;
    rig.served().rule = Box::new(move |span| !span.contains(&switch));
    let mut unit = rig.unit(DEVICE);
    unit.read().unwrap();
    let cause = unit.write(hold()).unwrap_err().cause;
    assert!(matches!(&cause, Cause::Faulty(problem) if problem.contains("OutPFSet_Ena")), "{cause:?}");
    assert!(!unit.read().unwrap().contents.is_in_force);
}

#[test]
fn a_fixed_power_factor_is_left_on_and_reported_unless_it_is_the_case_s() {
    let (over_excited, under_excited) = (0, 1);
    for (side, q_per_p, is_reported) in [
        (over_excited, 0.75, false),
        (under_excited, -0.75, false),
        (under_excited, 0.75, true),
        (over_excited, 0.0, true),
    ] {
        let rig = Rig::new();
        rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
        rig.put(CONTROLS, Model704::PF_SF, -2);
        rig.served().words[CONTROLS + 57..][..2].copy_from_slice(&[80, side]);
        let reading = rig.unit(Device { q_per_p: Some(q_per_p), ..DEVICE }).visit(hold());
        assert_eq!(
            (rig.word(Model704::PFW_INJ_ENA), reading.conflict.is_some()),
            (1, is_reported),
            "{side}, {q_per_p}"
        );
    }
}

#[test]
fn curves_and_local_control_are_left_on_and_reported() {
    for (id, switch) in [(705, 0), (126, 1), (131, 1), (712, 0), (715, 0)] {
        let rig = Rig::new();
        let switch = switch + if id == 705 { VOLT_VAR } else { rig.add(id, 12) };
        let mut unit = rig.unit(DEVICE);
        assert_eq!(unit.visit(hold()).conflict, None);
        rig.served().words[switch] = 1;
        assert!(unit.visit(hold()).conflict.unwrap().contains(&format!("model {id}")));
        assert_eq!(rig.served().words[switch], 1);
        assert_eq!(unit.read().unwrap().resolution.has_foreign_curve, id != 715);
    }
}

#[test]
fn the_driver_s_own_functions_are_not() {
    let rig = Rig::new();
    let fixed = Device { q_per_p: Some(0.0), ..DEVICE };
    for device in [Device { fallback_mw: Some(0.002), ..CURVED }, DEVICE, fixed] {
        assert_eq!(rig.unit(device).visit(hold()).conflict, None, "{device:?}");
        assert_eq!(rig.unit(device).read().unwrap().conflict, None, "{device:?}");
    }
    rig.put(CONTROLS, Model704::VAR_SET_ENA, 1);
    rig.put(CONTROLS, Model704::VAR_SET_RVRT_TMS, 0);
    assert!(rig.unit(fixed).read().unwrap().conflict.unwrap().contains("VarSetEna"));
}
