//! What a driver's successor must know, and the settings of others that it displaces.

use crate::orders::{bound_w, export_cap, make};
use crate::supervised::Bench;
use crate::*;
use feederwide_supervisor::{Compliance, Restraint};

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

/// The switch and the timer of a power factor that had this timer, once it has been driven, the disk lost, and the device handed back.
fn power_factor_after_a_lost_disk(timer_s: i32) -> [u16; 3] {
    let (rig, timer) = (make(true), at(CONTROLS, Model704::PFW_INJ_RVRT_TMS));
    rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
    rig.put(CONTROLS, Model704::PFW_INJ_RVRT_TMS, timer_s);
    Bench::starting_at(&rig, DEVICE).apply(setpoint());
    Bench::starting_at(&rig, DEVICE).restrain(Some(Restraint::HandBack));
    [at(CONTROLS, Model704::PFW_INJ_ENA), timer - 1, timer].map(|address| rig.served().words[address])
}

#[test]
fn a_hand_back_gives_the_owner_s_power_factor_back_after_a_lost_disk_too() {
    assert_eq!(power_factor_after_a_lost_disk(0), [1, 0, 0]);
}

#[test]
fn a_power_factor_is_back_after_a_cap_that_the_holder_has_not_heard_of() {
    let rig = make(true);
    rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
    let (mut holder, mut other) = (Bench::starting_at(&rig, DEVICE), Bench::starting_at(&rig, DEVICE));
    let found = || {
        let words = &rig.served().words;
        (words[at(CONTROLS, Model704::PFW_INJ_ENA)], bound_w(words))
    };
    holder.run(20.0);
    holder.restrain(Some(Restraint::HandBack));
    other.restrain(cap_only(0.002));
    holder.run(20.0);
    assert_eq!(found(), (0, Some(2000)));
    other.restrain(None);
    other.run(10.0);
    holder.run(20.0);
    assert_eq!(found(), (1, None));
}

#[test]
#[should_panic(expected = "it stays off")]
fn known_issue_a_lost_disk_leaves_a_power_factor_off_that_has_no_place_for_a_receipt() {
    assert_eq!(power_factor_after_a_lost_disk(600), [1, 0, 600], "it stays off");
}

/// Otherwise a host that has seen the hand-back would take this memo for an old one.
#[test]
fn the_memo_changes_whenever_a_power_factor_is_found_on_again() {
    let rig = make(true);
    rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
    let mut bench = Bench::starting_at(&rig, DEVICE);
    bench.apply(setpoint());
    let (before, mut standby) = (bench.unit.read().unwrap().memo, restarted(&mut bench.unit));
    bench.restrain(Some(Restraint::HandBack));
    assert_ne!(standby.read().unwrap().memo, before);
}

#[test]
fn a_bridge_gives_an_installer_s_curve_back_and_leaves_it_on_once_that_is_switched_on() {
    for (is_restarted, endings) in [(false, &[hold()][..]), (true, &[Change::Release, Change::Fallback])] {
        let (rig, mut unit) = on_a_borrowed_curve();
        if is_restarted {
            unit = restarted(&mut unit);
        }
        endings.iter().for_each(|&change| drop(unit.visit(change)));
        assert_eq!(rig.served().words[ACTIVE_CURVE..][..CURVE_WORDS], INSTALLED_CURVE, "its curve is lost");
        rig.put(VOLT_VAR, Model705::ENA, 1);
        assert!(unit.visit(Change::Fallback).resolution.has_foreign_curve);
    }
}

const INSTALLED_CURVE: [u16; CURVE_WORDS] =
    [4, 1, 0, 1000, 0, 0, 0, 0, 5, 0, 920, 44, 980, 0, 1020, 0, 1080, 0xffd4];

fn on_a_borrowed_curve() -> (Rig, Visits) {
    let rig = Rig::new();
    rig.served().words[ACTIVE_CURVE..][..CURVE_WORDS].copy_from_slice(&INSTALLED_CURVE);
    let mut unit = rig.unit(DEVICE);
    unit.visit(hold());
    assert!(unit.visit(Change::Bridge(feederwide_model::Bridge { cap_mw: None, q: 0.002 })).bridge.is_some());
    (rig, unit)
}

#[test]
fn a_late_write_of_a_bridge_does_not_switch_an_installer_s_curve_on() {
    for restraint in [None, Some(Restraint::HandBack)] {
        let (rig, switch) = (Rig::new(), at(VOLT_VAR, Model705::ENA));
        rig.served().words[ACTIVE_CURVE..][..CURVE_WORDS].copy_from_slice(&INSTALLED_CURVE);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.apply(setpoint());
        bench.run(20.0);
        rig.served().objection = Box::new(move |call| {
            let is_on = matches!(call, Call::WriteMany { address, words } if usize::from(*address) == switch && words == &[1]);
            is_on.then_some(CallError::Timeout)
        });
        bench.supervisor.change_over(feederwide_controller::Ticket(1), &[Some(setpoint())], &[]);
        bench.run(3.0);
        bench.apply(setpoint());
        bench.restrain(restraint);
        rig.served().objection = Box::new(|_| None);
        rig.served().words[switch] = 1;
        bench.run(30.0);
        let words = &rig.served().words;
        assert_eq!((words[switch], &words[ACTIVE_CURVE..][..CURVE_WORDS]), (0, &INSTALLED_CURVE[..]));
    }
}

#[test]
fn a_device_that_refuses_its_own_curve_still_takes_its_setpoint() {
    let (rig, mut unit) = on_a_borrowed_curve();
    rig.served().rule = Box::new(|span| span.start < ACTIVE_CURVE);
    assert!(unit.visit(hold()).contents.is_whole && unit.read().unwrap().contents.is_whole);
}

#[test]
#[should_panic(expected = "its curve is lost")]
fn known_issue_a_disk_that_is_lost_in_a_changeover_loses_an_installer_s_curve() {
    let (rig, _) = on_a_borrowed_curve();
    rig.unit(DEVICE).visit(hold());
    assert_eq!(rig.served().words[ACTIVE_CURVE..][..CURVE_WORDS], INSTALLED_CURVE, "its curve is lost");
}

#[test]
fn a_power_factor_that_its_owner_has_since_switched_off_stays_off() {
    let rig = make(true);
    rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
    let mut bench = Bench::starting_at(&rig, DEVICE);
    bench.apply(setpoint());
    bench.restrain(Some(Restraint::HandBack));
    bench.run(10.0);
    rig.put(CONTROLS, Model704::PFW_INJ_ENA, 0);
    for restraint in [None, Some(Restraint::HandBack)] {
        bench.restrain(restraint);
    }
    assert_eq!(rig.word(Model704::PFW_INJ_ENA), 0);
}

/// Of each kind that the driver tells apart: the rig, the device, and the addresses of its limit's switch, value and timer.
fn limited_makes() -> Vec<(Rig, Device, [usize; 3])> {
    let newer = [
        at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA),
        at(CONTROLS, Model704::W_MAX_LIM_PCT),
        at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS),
    ];
    let mut all = Vec::new();
    for control in [ControlMode::Fixed, ControlMode::Untimed] {
        for fallback_mw in [None, Some(0.008)] {
            let (device, (rig, _, older)) = (Device { control, fallback_mw, ..DEVICE }, Rig::of_model_123());
            let older = [
                at(older, Model123::W_MAX_LIM_ENA),
                at(older, Model123::W_MAX_LIM_PCT),
                at(older, Model123::W_MAX_LIM_PCT_RVRT_TMS),
            ];
            rig.served().words[older[2]] = 0;
            all.extend([(make(true), device, newer), (make(false), device, newer), (rig, device, older)]);
        }
    }
    all
}

fn cap_only(mw: f64) -> Option<Restraint> {
    export_cap(mw).and_then(Restraint::cap).map(Restraint::CapOnly)
}

#[test]
fn an_owner_s_limit_is_never_raised_by_a_cap_and_is_back_after_it() {
    for (cap_mw, seen_for_s) in [(0.006, 10.0), (0.006, 0.0), (0.0005, 10.0), (0.0, 10.0)] {
        for (nth, (rig, device, limit)) in limited_makes().into_iter().enumerate() {
            let (mut bench, what) =
                (Bench::starting_at(&rig, device), format!("make {nth}, {cap_mw}, {seen_for_s}"));
            let found = |words: &[u16]| limit.map(|address| words[address]);
            bench.apply(setpoint());
            bench.restrain(Some(Restraint::HandBack));
            bench.run(10.0);
            limit.into_iter().zip([1, 10, 0]).for_each(|(address, word)| rig.served().words[address] = word);
            bench.run(seen_for_s);
            rig.served().history.clear();
            for restraint in [cap_only(cap_mw), Some(Restraint::HandBack)] {
                bench.restrain(restraint);
                bench.run(10.0);
                assert!(bench.status().order.unwrap().compliance >= Compliance::Unmeasured, "{what}");
                let memo = bench.unit.read().unwrap().memo.unwrap();
                bench.unit = rig.unit(device);
                bench.unit.unit.recall(&memo);
            }
            let served = rig.served();
            assert!(served.history.iter().all(|words| matches!(found(words), [1, ..=10, _])), "{what}");
            assert_eq!(found(&served.words), [1, 10, 0], "{what}");
        }
    }
}

#[test]
fn a_limit_that_is_lowered_while_a_cap_has_its_place_stays_so() {
    let owned = limited_makes().into_iter().map(|make| (make, cap_only(0.004), Some(Restraint::HandBack)));
    // `WSet` cannot keep the cap in the first, and the second has had no limit.
    let installed = [true, false].map(|had_limit| {
        let (rig, device, limit) = limited_makes().remove(0);
        rig.put(CONTROLS, Model704::W_SET_ENA_RVRT, if had_limit { ABSENT.into() } else { 0 });
        (((rig, device, limit), export_cap(0.004), None), had_limit)
    });
    let cases = Vec::from_iter(owned.map(|case| (case, true)).chain(installed));
    for (nth, (((rig, device, limit), order, otherwise), had_limit)) in cases.into_iter().enumerate() {
        let (mut bench, [switch, value, _]) = (Bench::starting_at(&rig, device), limit);
        bench.restrain(otherwise);
        bench.run(10.0);
        if had_limit {
            limit.into_iter().zip([1, 70, 0]).for_each(|(address, word)| rig.served().words[address] = word);
        }
        bench.run(10.0);
        bench.restrain(order);
        for per_cent in [50, 20] {
            rig.served().words[value] = per_cent;
            rig.served().history.clear();
            bench.run(10.0);
        }
        bench.restrain(otherwise);
        let served = rig.served();
        let is_kept = |words: &Vec<u16>| words[switch] == 1 && words[value] <= 20;
        assert!(served.history.iter().all(is_kept), "case {nth}");
        assert_eq!(limit.map(|address| served.words[address]), [1, 20, 0], "case {nth}");
    }
}

/// It has come to rest at its cap of 20%, and has lost its power.
fn forget_timers(rig: &Rig) {
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, 20);
    rig.put(CONTROLS, Model704::W_SET_ENA, 0);
    rig.put(CONTROLS, Model704::VAR_SET_ENA, 0);
    rig.put(CONTROLS, Model704::W_SET_RVRT_TMS, 0);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 0);
}

#[test]
fn a_cap_is_still_the_driver_s_after_a_loss_of_power() {
    let rig = make(true);
    let mut bench = Bench::starting_at(&rig, DEVICE);
    bench.apply(setpoint());
    bench.restrain(export_cap(0.002));
    forget_timers(&rig);
    set_limit(&rig, 20);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT, 0);
    bench.run(20.0);
    bench.restrain(None);
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA), 0, "an order's");

    let mut bench = Bench::starting_at(&rig, Device { fallback_mw: Some(0.002), ..DEVICE });
    bench.apply(setpoint());
    forget_timers(&rig);
    bench.restrain(Some(Restraint::HandBack));
    assert_eq!(bound_w(&rig.served().words), None, "its case's");
}

/// With a limit of this many per cent that never ends.
fn set_limit(rig: &Rig, per_cent: i32) {
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, per_cent);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA, 1);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA_RVRT, 0);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 0);
}

#[test]
fn a_foreign_limit_that_is_first_found_or_is_changed_under_a_cap_is_kept() {
    for is_changed in [false, true] {
        let rig = make(true);
        set_limit(&rig, if is_changed { 50 } else { 20 });
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.restrain(export_cap(0.004));
        if is_changed {
            set_limit(&rig, 20);
            rig.served().history.clear();
        }
        bench.run(20.0);
        bench.restrain(None);
        let served = rig.served();
        assert!(served.history.iter().chain([&served.words]).all(|words| bound_w(words) == Some(2000)));
    }
}

#[test]
fn a_foreign_limit_outlasts_a_disk_that_is_lost_under_a_cap() {
    for (cap_mw, bound) in [(0.006, 2000), (0.001, 1000)] {
        let rig = make(true);
        set_limit(&rig, 20);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.run(1.0);
        bench.restrain(export_cap(cap_mw));
        assert!(rig.unit(DEVICE).read().unwrap().tighter_cap_mw.is_some());
        bench = Bench::starting_at(&rig, DEVICE);
        bench.restrain(export_cap(cap_mw));
        assert_eq!(bound_w(&rig.served().words), Some(bound));
        assert!(bench.status().order.unwrap().is_lasting);
        bench.restrain(None);
        assert_eq!(bound_w(&rig.served().words), Some(2000));
        assert_eq!(rig.word(Model704::W_SET_ENA), 0);
    }
}

#[test]
fn a_limit_whose_place_a_cap_has_taken_outlasts_the_disk() {
    let rig = make(true);
    rig.put(CONTROLS, Model704::W_SET_ENA_RVRT, ABSENT.into());
    set_limit(&rig, 20);
    Bench::starting_at(&rig, DEVICE).restrain(export_cap(0.001));
    let mut bench = Bench::starting_at(&rig, DEVICE);
    bench.supervisor.command(feederwide_controller::Ticket(0), &feederwide_controller::Order::Release, &[]);
    bench.run(60.0);
    assert_eq!(bound_w(&rig.served().words), Some(2000), "the limit is lost");
    assert_eq!(rig.word(Model704::PFW_ABS_RVRT_TMS), 0);
}
