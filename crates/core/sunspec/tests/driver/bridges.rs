//! From one setpoint to the next over a bridge, judged after every write.

use crate::supervised::Bench;
use crate::{
    ABSENT, ACTIVE_CURVE, BATTERY, CONTROLS, CURVED, Call, CallError, DEVICE, Rig, VOLT_VAR, Visits, at,
};
use feederwide_controller::Ticket;
use feederwide_model::{Bridge, Device, Instant, Power, Session, Setpoint};
use feederwide_supervisor::{Change, Claim, Request};
use sunspec::Group;
use sunspec::models::model704::Model704;
use sunspec::models::model705::{Crv, Model705, Pt};

const SUN_W: i16 = 9000;

/// The W and var of an inverter with these registers.
fn output(words: &[u16]) -> [i16; 2] {
    let if_on = |switch: usize, value: usize| (words[switch] == 1).then_some(words[value].cast_signed());
    let set = if_on(at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::W_SET));
    let limit = if_on(at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA), at(CONTROLS, Model704::W_MAX_LIM_PCT));
    let vars = if_on(at(CONTROLS, Model704::VAR_SET_ENA), at(CONTROLS, Model704::VAR_SET));
    let curve =
        if_on(at(VOLT_VAR, Model705::ENA), at(ACTIVE_CURVE + usize::from(Crv::LEN + Pt::LEN), Pt::VAR));
    let watts = set.into_iter().chain(limit.map(|per_cent| 100 * per_cent)).fold(SUN_W, i16::min);
    [watts, vars.or(curve.map(|per_cent| 100 * per_cent)).unwrap_or(0)]
}

fn told([watts, vars]: [i16; 2]) -> Setpoint {
    Power { p: f64::from(watts) / 1e6, q: f64::from(vars) / 1e6 }.into()
}

fn capped(device: Device) -> Device {
    Device { fallback_mw: Some(0.0015), ..device }
}

/// With that setpoint in force, and no history.
fn holding(rig: &Rig, device: Device, power: [i16; 2]) -> Visits {
    let mut unit = rig.unit(device);
    unit.visit(Change::Fallback);
    unit.visit(Change::Hold(Session(1), told(power), None));
    rig.served().history.clear();
    unit
}

fn between(device: Device, old: [i16; 2], new: [i16; 2]) -> Change {
    Change::Bridge(Bridge::between(&device, told(old), told(new)))
}

#[test]
fn an_inverter_stays_between_its_setpoints_although_they_are_switched_off() {
    let powers = [[8000, -2000], [5000, -3000], [1000, 500]];
    for device in [DEVICE, CURVED, capped(DEVICE), capped(CURVED)] {
        for (old, new) in powers.into_iter().flat_map(|old| powers.map(|new| (old, new))) {
            let rig = Rig::new();
            let mut unit = holding(&rig, device, old);
            assert_eq!(unit.read().unwrap().bridge, None);
            assert!(unit.visit(between(device, old, new)).bridge.is_some());
            assert_eq!((rig.word(Model704::W_SET_ENA), rig.word(Model704::VAR_SET_ENA)), (0, 0));
            assert!(unit.visit(Change::Hold(Session(2), told(new), None)).contents.is_whole);
            let outputs = Vec::from_iter(rig.served().history.iter().map(|words| output(words)));
            let is_between =
                |at: &[i16; 2]| (0..2).all(|n| (old[n].min(new[n])..=old[n].max(new[n])).contains(&at[n]));
            assert!(
                outputs.iter().all(is_between) && outputs.last() == Some(&new),
                "{device:?}: {outputs:?}"
            );
        }
    }
}

/// Otherwise a request that stopped there would leave the inverter with no limit once its setpoint has run out.
#[test]
fn a_lifted_limit_is_lowered_before_its_timer_is_restarted() {
    let (rig, power) = (Rig::new(), [5000, 0]);
    holding(&rig, capped(DEVICE), power).visit(between(capped(DEVICE), power, power));
    assert_eq!(rig.served().history[0][at(CONTROLS, Model704::W_MAX_LIM_PCT)], 50);
}

#[test]
fn a_bridge_counts_as_in_force_and_a_release_ends_it() {
    for (device, fallback_w) in [(DEVICE, SUN_W), (capped(DEVICE), 1500), (capped(CURVED), 1500)] {
        let (rig, power) = (Rig::new(), [5000, -2000]);
        let mut unit = holding(&rig, device, power);
        let before = unit.read().unwrap();
        unit.visit(between(device, power, power));
        let found = unit.read().unwrap();
        assert!(found.contents.is_in_force && !found.contents.is_whole);
        assert_eq!(
            (found.cap_mw, found.resolution.capability),
            (before.cap_mw, before.resolution.capability)
        );
        assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_RVRT_TMS), 30);
        assert_eq!(rig.served().words[at(VOLT_VAR, Model705::RVRT_TMS)], 30);
        assert!(!unit.visit(Change::Release).contents.is_in_force);
        assert_eq!(output(&rig.served().words), [fallback_w, 0]);
    }
}

/// The lengths of the timers of the limit and of the curve, on a bridge and under the next setpoint, with a claim of 120 s.
fn timers_under_a_long_claim(rig: &Rig, device: Device, power: [i16; 2]) -> [[u16; 2]; 2] {
    let (mut unit, holder) = (rig.unit(device), Claim(120));
    rig.put(CONTROLS, Model704::W_SET_RVRT_TMS, 120);
    let next = Change::Hold(Session(2), told(power), None);
    let [.., on_bridge, afterwards] =
        [Change::Fallback, next, between(device, power, power), next].map(|change| {
            unit.read().unwrap();
            let found = unit.answer(Request::Write { change, holder, until: Instant::NEVER }).unwrap();
            assert_eq!((found.contents.holder, found.contents.is_whole), (holder, change == next));
            assert_eq!(unit.capability().p_max, 0.01);
            let curve_s = rig.served().words[at(VOLT_VAR, Model705::RVRT_TMS)];
            [rig.word(Model704::W_MAX_LIM_PCT_RVRT_TMS), curve_s]
        });
    [on_bridge, afterwards]
}

#[test]
fn a_bridge_has_shorter_timers_than_a_long_claim() {
    for (device, afterwards) in
        [(DEVICE, [55, 55]), (capped(DEVICE), [120, 55]), (capped(CURVED), [120, 120])]
    {
        let rig = Rig::new();
        assert_eq!(timers_under_a_long_claim(&rig, device, [5000, -2000]), [[55, 55], afterwards]);
        assert_eq!(rig.word(Model704::W_MAX_LIM_PCT_ENA) == 1, device.fallback_mw.is_some());
    }
}

/// That timer is the claim.
#[test]
#[should_panic(expected = "it outlasts a minute")]
fn known_issue_a_limit_that_carries_the_setpoints_stays_lifted_for_all_of_a_long_timer() {
    let rig = Rig::new();
    rig.put(CONTROLS, Model704::W_SET_ENA, ABSENT.into());
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 120);
    let [[limit_s, _], _] = timers_under_a_long_claim(&rig, capped(DEVICE), [10_000, 0]);
    assert!(limit_s <= 55, "it outlasts a minute");
}

#[test]
fn a_limit_that_carries_the_setpoints_stays_only_if_it_limits_nothing() {
    for (told_w, bridged_w) in [(10_000, SUN_W), (8000, 1500)] {
        let (rig, power) = (Rig::new(), [told_w, 0]);
        rig.put(CONTROLS, Model704::W_SET_ENA, ABSENT.into());
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 30);
        holding(&rig, capped(DEVICE), power).visit(between(DEVICE, power, power));
        assert_eq!(output(&rig.served().words), [bridged_w, 0]);
    }
}

#[test]
fn an_inverter_that_cannot_go_on_absorbing_gets_its_fallback_cap() {
    let (rig, power) = (Rig::new(), [8000, -2000]);
    rig.put(VOLT_VAR, Model705::RVRT_CRV, ABSENT.into());
    holding(&rig, capped(DEVICE), power).visit(between(DEVICE, power, power));
    assert_eq!(output(&rig.served().words), [1500, 0]);
}

#[test]
fn a_function_that_someone_else_has_switched_on_is_not_borrowed() {
    let (rig, power) = (Rig::new(), [5000, 2000]);
    rig.put(VOLT_VAR, Model705::ENA, 1);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA, 1);
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, 70);
    holding(&rig, DEVICE, power).visit(between(DEVICE, power, power));
    assert_eq!(output(&rig.served().words), [7000, 0]);
}

#[test]
fn giving_a_borrowed_curve_back_leaves_an_installers_ramp_alone() {
    let (rig, power) = (Rig::new(), [5000, 2000]);
    rig.put(CONTROLS, Model704::W_RMP, 5);
    let mut unit = holding(&rig, BATTERY, power);
    unit.visit(between(BATTERY, power, power));
    assert!(unit.visit(Change::Hold(Session(2), told(power), None)).contents.is_whole);
    assert_eq!(rig.word(Model704::W_RMP), 5);
}

/// A battery that charges, has this ramp and this rule for writes, and is released for its next setpoint.
fn changing_over(ramp: i32, takes_ramp: bool) -> Bench {
    let rig = Rig::new();
    rig.put(CONTROLS, Model704::W_RMP, ramp);
    rig.served().rule = Box::new(move |span| takes_ramp || !span.contains(&at(CONTROLS, Model704::W_RMP)));
    begin_changeover(&rig)
}

fn begin_changeover(rig: &Rig) -> Bench {
    let mut bench = Bench::starting_at(rig, BATTERY);
    bench.apply(told([-5000, 0]));
    rig.served().history.clear();
    bench.supervisor.change_over(Ticket(1), &[Some(told([-4000, 0]))], &[]);
    bench.supervisor.go_on(Ticket(1), feederwide_controller::Sequel::Release);
    bench.run(0.5);
    assert_eq!((rig.word(Model704::W_SET_ENA), bench.status().failures), (0, 0));
    bench
}

#[test]
fn a_battery_moves_slowly_for_as_long_as_it_has_no_setpoint() {
    for ramp in [0, 1, 20] {
        let mut bench = changing_over(ramp, true);
        bench.run(45.0);
        bench.apply(told([-4000, 0]));
        let is_held = |words: &Vec<u16>| {
            [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::W_RMP)]
                .iter()
                .any(|&at| words[at] == 1)
        };
        assert!(bench.rig.served().history.iter().all(is_held), "it is free");
        assert_eq!(i32::from(bench.rig.word(Model704::W_RMP)), ramp);
    }
}

#[test]
fn a_borrowed_ramp_is_given_back_also_if_no_setpoint_follows() {
    let endings: [fn(&mut Bench); 5] = [
        |bench| {
            let memo = bench.unit.read().unwrap().memo.unwrap();
            *bench =
                Bench::starting_at(&bench.rig, Device { control: crate::ControlMode::Untimed, ..BATTERY });
            bench.unit.unit.recall(&memo);
            bench.run(1.0);
        },
        |bench| bench.run(60.0),
        |bench| bench.restrain(crate::orders::export_cap(0.0)),
        |bench| bench.restrain(Some(feederwide_supervisor::Restraint::HandBack)),
        |bench| {
            let memo = bench.unit.read().unwrap().memo.unwrap();
            *bench = Bench::starting_at(&bench.rig, BATTERY);
            bench.unit.unit.recall(&memo);
            bench.run(1.0);
        },
    ];
    for ending in endings {
        let mut bench = changing_over(20, true);
        assert_eq!(bench.rig.word(Model704::W_RMP), 1);
        ending(&mut bench);
        assert_eq!(bench.rig.word(Model704::W_RMP), 20);
    }
}

#[test]
fn a_borrowed_ramp_slows_no_cap_wherever_its_writes_stop() {
    for taken in 0..12 {
        let mut bench = changing_over(20, true);
        let mut writes = 0..;
        bench.rig.served().rule = Box::new(move |_| writes.next() != Some(taken));
        bench.restrain(crate::orders::export_cap(0.0));
        bench.run(3.0);
        let found = [bench.rig.word(Model704::W_SET_ENA), bench.rig.word(Model704::W_RMP)];
        assert_eq!(found, [1, 20], "after {taken} writes");
    }
}

#[test]
fn a_ramp_that_is_refused_or_that_an_installer_slows_is_left_alone() {
    for takes_ramp in [false, true] {
        let mut bench = changing_over(20, takes_ramp);
        bench.apply(told([-4000, 0]));
        bench.run(10.0);
        bench.rig.put(CONTROLS, Model704::W_RMP, 1);
        bench.run(20.0);
        assert_eq!((bench.rig.word(Model704::W_RMP), bench.status().failures), (1, 0));
    }
}

#[test]
fn a_ramp_is_given_back_although_the_disk_is_lost_after_any_write_of_a_changeover() {
    for ramp in [0, 20, 40_000] {
        let mut bench = changing_over(ramp, true);
        bench.apply(told([-4000, 0]));
        for words in std::mem::take(&mut bench.rig.served().history) {
            let rig = Rig::new();
            rig.served().words = words;
            let mut successor = Bench::starting_at(&rig, BATTERY);
            successor.apply(told([-4000, 0]));
            successor.run(2.0);
            let found = [rig.word(Model704::W_RMP), rig.word(Model704::PFW_ABS_RVRT_TMS)];
            assert_eq!(found, [ramp as u16, 0], "its ramp stays slow");
        }
    }
}

#[test]
fn a_ramp_that_is_slowed_by_a_late_write_is_given_back() {
    for (is_restarted, late_s) in
        [false, true].into_iter().flat_map(|it| [1.0, 5.0, 9.5].map(|late_s| (it, late_s)))
    {
        let (rig, ramp) = (Rig::new(), at(CONTROLS, Model704::W_RMP));
        rig.put(CONTROLS, Model704::W_RMP, 20);
        let mut bench = Bench::starting_at(&rig, BATTERY);
        bench.apply(told([-5000, 0]));
        bench.run(60.0);
        rig.served().objection = Box::new(move |call| {
            let slows = matches!(call, Call::WriteMany { address, words } if usize::from(*address) == ramp && words == &[1]);
            slows.then_some(CallError::Timeout)
        });
        bench.supervisor.change_over(Ticket(1), &[Some(told([-4000, 0]))], &[]);
        bench.supervisor.go_on(Ticket(1), feederwide_controller::Sequel::Release);
        bench.run(0.1);
        if is_restarted {
            bench = Bench::starting_at(&rig, BATTERY);
        }
        bench.run(late_s);
        rig.put(CONTROLS, Model704::W_RMP, 1);
        bench.apply(told([-4000, 0]));
        bench.run(20.0);
        assert_eq!(rig.word(Model704::W_RMP), 20, "{is_restarted}, {late_s}");
    }
}

/// It lacks the timers of its power factors, or else refuses them.
fn changing_over_without_a_receipt(lacks_timers: bool) -> Bench {
    let (rig, timers) = (Rig::new(), [Model704::PFW_INJ_RVRT_TMS, Model704::PFW_ABS_RVRT_TMS]);
    let timers = timers.map(|timer| at(CONTROLS, timer));
    rig.put(CONTROLS, Model704::W_RMP, 20);
    for timer in timers.into_iter().filter(|_| lacks_timers) {
        rig.served().words[timer - 1..=timer].fill(ABSENT);
    }
    rig.served().rule = Box::new(move |span| !timers.iter().any(|timer| span.contains(timer)));
    begin_changeover(&rig)
}

#[test]
fn the_memo_has_the_ramp_of_a_device_that_takes_no_receipt() {
    for lacks_timers in [false, true] {
        let mut former = changing_over_without_a_receipt(lacks_timers);
        assert_eq!(former.rig.word(Model704::W_RMP), 1);
        let mut bench = Bench::starting_at(&former.rig, BATTERY);
        bench.unit.unit.recall(&former.unit.read().unwrap().memo.unwrap());
        bench.run(1.0);
        assert_eq!(bench.rig.word(Model704::W_RMP), 20);
    }
}

#[test]
#[should_panic(expected = "its ramp stays slow")]
fn known_issue_a_lost_disk_leaves_the_ramp_slow_of_a_battery_that_takes_no_receipt() {
    let rig = changing_over_without_a_receipt(true).rig;
    Bench::starting_at(&rig, BATTERY).apply(told([-4000, 0]));
    assert_eq!(rig.word(Model704::W_RMP), 20, "its ramp stays slow");
}

#[test]
fn a_ramp_that_an_installer_slows_while_the_node_is_down_stays() {
    let mut bench = changing_over(20, true);
    bench.apply(told([-4000, 0]));
    let (memo, rig) = (bench.unit.read().unwrap().memo.unwrap(), bench.rig);
    rig.put(CONTROLS, Model704::W_RMP, 1);
    let mut bench = Bench::starting_at(&rig, BATTERY);
    bench.unit.unit.recall(&memo);
    bench.apply(told([-3000, 0]));
    assert_eq!(rig.word(Model704::W_RMP), 1, "it is taken for a changeover's");
}

#[test]
#[should_panic(expected = "nothing holds its real power")]
fn known_issue_a_battery_that_cannot_change_in_place_drops_its_real_power() {
    let (rig, power) = (Rig::new(), [5000, 2000]);
    holding(&rig, BATTERY, power).visit(between(BATTERY, power, power));
    assert_eq!(output(&rig.served().words)[1], 2000);
    assert_eq!(output(&rig.served().words)[0], 5000, "nothing holds its real power");
}

/// Sessions would keep room for any reactive power for as long as it is silent.
#[test]
fn a_device_that_is_lost_on_a_bridge_is_not_taken_to_keep_that_curve() {
    let rig = Rig::new();
    let mut unit = holding(&rig, CURVED, [8000, -2000]);
    let reading = unit.visit(between(CURVED, [8000, -2000], [5000, -3000]));
    assert!(reading.bridge.is_some() && !reading.resolution.keeps_other_curve);
    rig.put(VOLT_VAR, Model705::RVRT_CRV, 2);
    assert!(unit.read().unwrap().resolution.keeps_other_curve);
}
