//! Limits that a device publishes outside models 702 and 704.

use crate::*;
use sunspec::models::{model120::Model120, model124::Model124, model802::Model802};

fn kw(megawatts: f64) -> f64 {
    (megawatts * 1e6).round() / 1e3
}

#[test]
fn a_device_with_model_704_is_kept_to_the_limits_of_model_121() {
    for has_702 in [false, true] {
        let rig = Rig::new();
        // No such model is known.
        rig.served().words[RATINGS - 2] = if has_702 { 702 } else { 60_000 };
        let (settings, mut unit) = (rig.add(121, 30), rig.unit(DEVICE));
        let able = unit.capability();
        assert!(able.p_max >= 0.01 && able.q_max >= 0.01, "a blank model limits nothing");
        rig.put(settings, Model121::W_MAX, 2500);
        rig.put(settings, Model121::V_AR_MAX_Q4, -1000);
        let able = unit.capability();
        assert_eq!([kw(able.p_max), kw(able.q_min)], [2.5, -1.0]);
    }
}

#[test]
fn a_nameplate_counts_where_the_settings_lack_a_point() {
    let (rig, settings, _) = Rig::of_model_123();
    rig.put(settings, Model121::V_AR_MAX_Q1, i16::MIN.into());
    rig.put(rig.add(120, 26), Model120::V_AR_RTG_Q1, 3000);
    assert_eq!(kw(rig.unit(DEVICE).capability().q_max), 3.0);
}

#[test]
fn a_battery_keeps_to_the_rates_of_models_124_and_802() {
    let rig = Rig::new();
    let (storage, bank, mut unit) = (rig.add(124, 24), rig.add(802, 62), rig.unit(BATTERY));
    let mut ends = || [kw(unit.capability().p_min), kw(unit.capability().p_max)];
    assert_eq!(ends(), [-10.0, 10.0]);
    rig.put(storage, Model124::W_CHA_MAX, 8000);
    rig.put(storage, Model124::OUT_W_RTE, 25);
    rig.put(bank, Model802::W_DIS_CHA_RTE_MAX, 6000);
    assert_eq!(ends(), [-8.0, 6.0]);
    rig.put(storage, Model124::STOR_CTL_MOD, 3);
    assert_eq!(ends(), [0.0, 2.0]);
}

#[test]
fn the_least_power_factor_is_reported() {
    let (rig, settings, _) = Rig::of_model_123();
    assert_eq!(rig.unit(DEVICE).read().unwrap().resolution.cone, None);
    rig.put(settings, Model121::PF_MIN_Q1, -800);
    rig.put(settings, Model121::PF_MIN_Q4, 600);
    rig.put(settings, Model121::PF_MIN_SF, -3);
    let cone = rig.unit(DEVICE).read().unwrap().resolution.cone.unwrap();
    assert!((cone.injecting - 0.75).abs() < 1e-9 && (cone.absorbing - 4.0 / 3.0).abs() < 1e-9, "{cone:?}");
}

#[test]
fn a_battery_keeps_to_its_least_power_factor_wherever_in_its_range_it_is_told_to_go() {
    let (rig, settings) = (storage().0, Rig::of_model_123().1);
    rig.put(settings, Model121::V_AR_MAX_Q1, 10_000);
    rig.put(settings, Model121::V_AR_MAX_Q4, -10_000);
    rig.put(settings, Model121::PF_MIN_Q1, 6);
    rig.put(settings, Model121::PF_MIN_Q2, -8);
    rig.put(settings, Model121::PF_MIN_SF, -1);
    let resolution = rig.unit(BATTERY).read().unwrap().resolution;
    for (ends_kw, at_kw, most_kvar) in
        [([-8, 8], 0, 0.0), ([0, 8], 4, 3.0), ([0, 8], 0, 0.0), ([-8, -2], -2, 1.5)]
    {
        let [p_min, p_max] = ends_kw.map(|kw| f64::from(kw) / 1e3);
        let range = feederwide_model::DeviceRange { p_ref: p_min, p_min, p_max };
        let (device, confined) = resolution.confine(BATTERY, range).unwrap();
        let nearest = device.nearest(confined, Power { p: f64::from(at_kw) / 1e3, q: 0.005 });
        assert_eq!((confined, kw(nearest.q)), (range, most_kvar), "{ends_kw:?}");
    }
}

#[test]
fn a_limit_in_model_123_counts_even_while_the_setpoint_is_just_that() {
    let rig = Rig::new();
    let (controls, mut unit) = (rig.add(123, 24), rig.unit(DEVICE));
    rig.put(controls, Model123::W_MAX_LIM_PCT, 25);
    rig.put(controls, Model123::W_MAX_LIM_ENA, 1);
    unit.visit(Change::Hold(Session(1), Power { p: 0.0025, q: 0.0 }.into(), None));
    assert_eq!([kw(unit.capability().p_max), kw(rig.unit(DEVICE).capability().p_max)], [2.5; 2]);
}

#[test]
fn one_that_mirrors_the_driver_s_own_holds_no_later_session_down() {
    let rig = Rig::new();
    rig.put(CONTROLS, Model704::W_SET_ENA, ABSENT.into());
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 30);
    let (controls, mut unit) = (rig.add(123, 24), rig.unit(DEVICE));
    for change in [hold(), Change::Release, hold()] {
        unit.visit(change);
        rig.put(controls, Model123::W_MAX_LIM_PCT, rig.word(Model704::W_MAX_LIM_PCT).into());
        rig.put(controls, Model123::W_MAX_LIM_ENA, rig.word(Model704::W_MAX_LIM_PCT_ENA).into());
        assert_eq!([kw(unit.capability().p_max), kw(unit.capability().p_max)], [10.0; 2], "{change:?}");
    }
    rig.put(controls, Model123::W_MAX_LIM_PCT_RVRT_TMS, 30);
    assert_eq!(kw(rig.unit(DEVICE).capability().p_max), 10.0, "after a restart its timer shows it");
}

#[test]
fn a_limit_in_model_704_counts_without_model_702() {
    let rig = Rig::new();
    rig.served().words[RATINGS - 2] = 60_000;
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA, 1);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, 40);
    assert_eq!(kw(rig.unit(DEVICE).capability().p_max), 4.0);
}

#[test]
fn a_nameplate_s_least_power_factor_counts_where_the_settings_have_none() {
    let (rig, ..) = Rig::of_model_123();
    let plate = rig.add(120, 26);
    rig.put(plate, Model120::PF_RTG_Q1, 8);
    rig.put(plate, Model120::PF_RTG_SF, -1);
    let cone = rig.unit(DEVICE).read().unwrap().resolution.cone.unwrap();
    assert!((cone.injecting - 0.75).abs() < 1e-9, "{cone:?}");
}

/// Of 10 kW. Returns where models 123 and 124 begin.
pub fn storage() -> (Rig, usize, usize) {
    let (rig, _, controls) = Rig::of_model_123();
    let storage = rig.add(124, 24);
    rig.put(storage, Model124::W_CHA_MAX, 10_000);
    (rig, controls, storage)
}

#[test]
fn a_device_that_is_driven_by_model_124_keeps_to_the_limits_beside_that() {
    for kind in [DeviceKind::Battery, DeviceKind::Flex] {
        let (rig, controls, storage) = storage();
        rig.put(controls, Model123::W_MAX_LIM_PCT, 20);
        rig.put(controls, Model123::W_MAX_LIM_ENA, 1);
        rig.put(rig.add(802, 62), Model802::W_CHA_RTE_MAX, 6000);
        let mut unit = rig.unit(Device { kind, ..DEVICE });
        assert_eq!([kw(unit.capability().p_min), kw(unit.capability().p_max)], [-6.0, 2.0]);
        rig.put(storage, Model124::VA_CHA_MAX, 1000);
        let resolution = unit.read().unwrap().resolution;
        assert_eq!([-0.0009, -0.0011].map(|p| resolution.allows(Power { p, q: 0.0 })), [true, false]);
    }
}

#[test]
fn no_share_is_counted_of_a_w_max_that_is_not_implemented() {
    let (rig, settings, _) = Rig::of_model_123();
    rig.put(settings, Model121::W_MAX, ABSENT.into());
    let cause = rig.unit(DEVICE).read().unwrap_err().cause;
    assert!(matches!(&cause, Cause::Faulty(problem) if problem.contains("WMax")), "{cause:?}");
}

#[test]
fn no_share_is_counted_of_a_reactive_rating_that_differs_by_direction() {
    let (rig, settings, controls) = Rig::of_model_123();
    rig.put(controls, Model123::V_AR_W_MAX_PCT, i16::MIN.into());
    rig.put(settings, Model121::V_AR_MAX_Q1, 4400);
    for (absorbed, may_absorb) in [(-4400, true), (4400, true), (i16::MIN, true), (0, true), (-2500, false)] {
        rig.put(settings, Model121::V_AR_MAX_Q4, absorbed.into());
        let resolution = rig.unit(DEVICE).read().unwrap().resolution;
        assert_eq!(resolution.q.unwrap().least < 0.0, may_absorb, "{absorbed}");
        let range = feederwide_model::DeviceRange { p_ref: 0.002, p_min: 0.0, p_max: 0.002 };
        let (least, _) = resolution.confine(DEVICE, range).unwrap().0.q_range(0.0);
        assert!(may_absorb || kw(least) == 0.0, "sessions may ask for {least} Mvar");
    }
}

#[test]
fn a_session_seeks_no_more_reactive_power_than_the_register_can_express() {
    let (rig, settings, _) = Rig::of_model_123();
    rig.put(settings, Model121::W_MAX, 2000);
    rig.put(settings, Model121::V_AR_MAX_Q1, 10_000);
    rig.put(settings, Model121::V_AR_MAX_Q4, -10_000);
    let range = feederwide_model::DeviceRange { p_ref: 0.002, p_min: 0.0, p_max: 0.002 };
    let (device, _) = rig.unit(DEVICE).read().unwrap().resolution.confine(DEVICE, range).unwrap();
    assert_eq!(<[f64; 2]>::from(device.q_range(0.0)).map(kw), [-2.0, 2.0]);
}

#[test]
fn a_fault_of_its_bank_takes_a_battery_out_of_service() {
    use feederwide_supervisor::Service::{Out, Running};
    use sunspec::models::model713::Model713;
    for (state, status, expected) in [(99, 0, Out), (3, 2, Out), (1, 1, Running)] {
        let rig = Rig::new();
        rig.put(rig.add(802, 62), Model802::STATE, state);
        rig.put(rig.add(713, 7), Model713::STA, status);
        assert_eq!([BATTERY, DEVICE].map(|it| rig.unit(it).read().unwrap().service), [expected, Running]);
    }
}

#[test]
fn a_hybrid_s_battery_is_measured_without_the_sun() {
    let (rig, ..) = storage();
    rig.put(rig.add(103, 50), sunspec::models::model101::Model101::W, 5000);
    let measured_kw = || rig.unit(BATTERY).read().unwrap().terminals.map(|at| kw(at.power.p));
    assert_eq!(measured_kw(), Some(5.0));
    rig.add(160, 48);
    assert_eq!(measured_kw(), None);
    rig.put(rig.add(802, 62), Model802::W, -2000);
    assert_eq!(measured_kw(), Some(-2.0));
}
