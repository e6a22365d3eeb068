//! What an operator's cap does to a device's registers.

use crate::supervised::Bench;
use crate::*;
use feederwide_controller::{LeftOut, Order, Ticket};
use feederwide_model::Overload;
use feederwide_supervisor::{Cap, Compliance, DeviceState, Restraint, Terms};

pub fn export_cap(mw: f64) -> Option<Restraint> {
    Some(Restraint::Cap(Cap { export_mw: Some(mw), import_mw: None }))
}

/// The timer of `WSet` may run out first.
#[test]
fn the_limit_of_a_parked_inverter_never_stands_above_an_order_s_cap() {
    for fallback_mw in [None, Some(0.002), Some(0.006)] {
        let rig = Rig::new();
        let mut unit = rig.unit(Device { fallback_mw, ..DEVICE });
        unit.unit.restraint = export_cap(0.00405);
        let reading = unit.visit(Change::Park(Power::default()));
        assert!(reading.contents.is_whole && !reading.lacks_cap);
        assert_eq!([rig.word(Model704::W_MAX_LIM_PCT_ENA), rig.word(Model704::W_MAX_LIM_PCT)], [1, 40]);
        assert!(rig.served().history.iter().all(|words| words[at(CONTROLS, Model704::W_MAX_LIM_PCT)] <= 40));
    }
}

/// Otherwise a request that stopped there would leave it lifted for longer than `WSet` lasts.
#[test]
fn parking_lowers_a_lifted_limit_before_it_restarts_its_timer() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.unit.restraint = export_cap(0.004);
    unit.visit(hold());
    rig.served().rule = Box::new(|span| !span.contains(&at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)));
    unit.write(Change::Park(Power::default())).unwrap_err();
    assert_eq!(rig.word(Model704::W_MAX_LIM_PCT), 40);
}

/// The least of `WSet` and the limit, in W, unless both are off.
pub fn bound_w(words: &[u16]) -> Option<u16> {
    let word = |point| words[point];
    let set = (word(at(CONTROLS, Model704::W_SET_ENA)) == 1).then(|| word(at(CONTROLS, Model704::W_SET)));
    let limit = word(at(CONTROLS, Model704::W_MAX_LIM_PCT)) * (word(at(RATINGS, Model702::W_MAX)) / 100);
    set.into_iter().chain((word(at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)) == 1).then_some(limit)).min()
}

/// Of an inverter that is driven by `WSet`, or else by its limit.
pub fn make(has_w_set: bool) -> Rig {
    let rig = Rig::new();
    rig.put(CONTROLS, Model704::W_SET_RVRT_TMS, 0);
    rig.put(CONTROLS, Model704::W_SET_ENA, if has_w_set { 0 } else { ABSENT.into() });
    rig
}

/// Every series of three of these, for every make: a session, a release, a tight and a loose cap, a hand-back, and a lifting.
#[test]
fn a_device_comes_to_what_is_wanted_and_then_gets_only_renewals() {
    let capped = Device { fallback_mw: Some(0.003), ..DEVICE };
    let others = [
        Device { control: ControlMode::Untimed, ..DEVICE },
        Device { control: ControlMode::Curve, ..capped },
    ];
    let inverters = [DEVICE, capped, Device { q_per_p: Some(0.0), ..capped }].into_iter().chain(others);
    let makes = inverters.flat_map(|device| [(device, true), (device, false)]);
    for (device, has_w_set) in
        makes.chain([(BATTERY, true), (Device { q_per_p: Some(0.0), ..BATTERY }, true)])
    {
        for series in 0..6 * 6 * 6 {
            let rig = make(has_w_set);
            let mut bench = Bench::starting_at(&rig, device);
            let (mut is_applied, mut cap_w, mut is_handed_back) = (false, None, false);
            let steps = [series / 36, series / 6 % 6, series % 6];
            for step in steps {
                let former_w = cap_w;
                rig.served().history.clear();
                match step {
                    0 => bench.apply(Power { p: 0.007, q: 0.001 }),
                    1 => bench.supervisor.command(Ticket(0), &Order::Release, &[]),
                    2 | 3 => (cap_w, is_handed_back) = (Some([2000, 5000][step - 2]), false),
                    _ => (cap_w, is_handed_back) = (None, step == 4),
                }
                is_applied = step == 0 || (is_applied && step != 1);
                let cap = cap_w.and_then(|watts: u16| export_cap(f64::from(watts) / 1e6));
                bench.restrain(cap.or(is_handed_back.then_some(Restraint::HandBack)));
                let unset_w = if device.kind == DeviceKind::Battery {
                    cap_w.and(Some(0))
                } else {
                    device.fallback_mw.and(Some(3000))
                };
                let wanted_w = cap_w.into_iter().chain(if is_applied { Some(7000) } else { unset_w }).min();
                let what = format!("{device:?}, {has_w_set}, {step} of {steps:?}: {:?}", bench.status());
                assert_eq!(bound_w(&rig.served().words), wanted_w.filter(|_| !is_handed_back), "{what}");
                if let Some(most_w) = former_w.zip(cap_w).map(|(former, new)| former.max(new)) {
                    assert!(
                        rig.served()
                            .history
                            .iter()
                            .all(|words| bound_w(words).is_some_and(|watts| watts <= most_w)),
                        "{what}"
                    );
                }
                let settled = rig.served().words.clone();
                rig.served().history.clear();
                bench.run(9.0);
                assert!(rig.served().history.iter().all(|words| *words == settled), "{what}");
                assert_eq!(bench.status().failures, 0, "{what}");
            }
        }
    }
}

#[test]
fn a_battery_under_a_cap_reverts_to_no_power_until_the_cap_is_lifted() {
    for (has_setpoint, is_restarted) in [(false, false), (false, true), (true, false)] {
        let rig = Rig::new();
        rig.put(CONTROLS, Model704::W_SET_RVRT, 900);
        let mut bench = Bench::starting_at(&rig, BATTERY);
        if has_setpoint {
            bench.apply(setpoint());
        }
        bench.restrain(export_cap(0.0005));
        assert_eq!([rig.word(Model704::W_SET_ENA_RVRT), rig.word(Model704::W_SET_RVRT)], [1, 0]);
        assert!(bench.status().order.unwrap().is_lasting);
        if is_restarted {
            rig.put(CONTROLS, Model704::VAR_SET_ENA, 0);
            bench = Bench::starting_at(&rig, BATTERY);
        }
        bench.restrain(None);
        assert_eq!(
            [rig.word(Model704::W_SET_ENA_RVRT), rig.word(Model704::W_SET_ENA)],
            [0, has_setpoint.into()]
        );
    }
}

#[test]
fn a_battery_that_refuses_revert_values_is_held_to_a_cap_by_its_host() {
    for refused in [at(CONTROLS, Model704::W_SET_ENA_RVRT), at(CONTROLS, Model704::W_SET_RVRT)] {
        for has_setpoint in [false, true] {
            let rig = Rig::new();
            rig.put(CONTROLS, Model704::W_SET_RVRT, 900);
            rig.put(CONTROLS, Model704::W_SET_ENA_RVRT, 0);
            rig.served().rule = Box::new(move |addresses| !addresses.contains(&refused));
            let mut bench = Bench::starting_at(&rig, BATTERY);
            if has_setpoint {
                bench.apply(setpoint());
            }
            bench.restrain(export_cap(0.0005));
            bench.run(3.0);
            assert_eq!(bound_w(&rig.served().words), Some(if has_setpoint { 500 } else { 0 }));
            assert!(!bench.status().order.unwrap().is_lasting);

            rig.served().rule = Box::new(|_| true);
            bench.restrain(export_cap(0.0004));
            assert!(bench.status().order.unwrap().is_lasting);
        }
    }
}

#[test]
fn a_restart_keeps_a_battery_s_setpoint_whose_revert_values_are_for_other_orders() {
    for (before, after) in [(None, export_cap(0.005)), (export_cap(0.005), None)] {
        for device in [BATTERY, Device { q_per_p: Some(0.0), ..BATTERY }] {
            let rig = Rig::new();
            let mut bench = Bench::starting_at(&rig, device);
            bench.apply(setpoint());
            bench.restrain(before);
            rig.served().history.clear();
            bench = Bench::starting_at(&rig, device);
            bench.restrain(after);
            bench.run(60.0);
            assert_eq!(bench.status().state, DeviceState::Following, "{after:?}");
            assert!(rig.served().history.iter().all(|words| bound_w(words) == Some(1000)));
            assert_eq!(rig.word(Model704::W_SET_ENA_RVRT), u16::from(after.is_some()));
        }
    }
}

#[test]
#[should_panic(expected = "its setpoint is lost")]
fn known_issue_a_lifting_in_a_restart_drops_a_setpoint_that_stands_at_the_cap() {
    for (q, what) in [(0.001, "even one with reactive power is dropped"), (0.0, "its setpoint is lost")] {
        let rig = Rig::new();
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.apply(Power { p: 0.005, q });
        bench.restrain(export_cap(0.005));
        bench = Bench::starting_at(&rig, DEVICE);
        bench.run(60.0);
        assert_eq!(bench.status().state, DeviceState::Following, "{what}");
    }
}

/// Tells it for a minute of a line that exports too much.
fn overload(bench: &mut Bench) {
    for _ in 0..60 {
        let measured_at = bench.rig.now().instant;
        let expires = measured_at + Duration::from_secs(5);
        bench.supervisor.shed(Overload { share: 0.05, is_import: false, measured_at, expires });
        bench.run(1.0);
    }
}

#[test]
fn shedding_never_switches_off_the_only_limit_that_keeps_an_order() {
    let (rig, _, controls) = Rig::of_model_123();
    rig.put(rig.add(701, 153), Model701::W, 9000);
    let mut bench = Bench::starting_at(&rig, CURVED);
    bench.restrain(export_cap(0.005));
    bench.apply(Power { p: 0.005, q: 0.001 });
    rig.served().history.clear();
    overload(&mut bench);
    assert_eq!(bench.status().shed_kw, Some(0.0));
    assert!(rig.served().history.iter().all(|words| words[at(controls, Model123::W_MAX_LIM_ENA)] == 1));
}

/// Beside a setpoint, the separate limit stands at 100%.
#[test]
fn shedding_never_switches_off_a_setpoint_that_keeps_an_order() {
    let rig = Rig::new();
    rig.put(rig.add(701, 153), Model701::W, 9000);
    let mut bench = Bench::starting_at(&rig, CURVED);
    bench.restrain(export_cap(0.005));
    bench.apply(Power { p: 0.005, q: 0.001 });
    rig.served().history.clear();
    overload(&mut bench);
    assert_eq!(bench.status().shed_kw, Some(0.0));
    assert!(rig.served().history.iter().all(|words| bound_w(words).is_some_and(|watts| watts <= 5000)));
}

#[test]
fn an_inverter_without_w_max_is_capped_by_its_nameplate() {
    let (rig, settings, controls) = Rig::of_model_123();
    rig.put(settings, Model121::W_MAX, ABSENT.into());
    rig.put(rig.add(120, 26), sunspec::models::model120::Model120::W_RTG, 8000);
    Bench::starting_at(&rig, DEVICE).restrain(export_cap(0.002));
    let limit = [at(controls, Model123::W_MAX_LIM_ENA), at(controls, Model123::W_MAX_LIM_PCT)];
    assert_eq!(limit.map(|address| rig.served().words[address]), [1, 25]);
}

#[test]
fn a_setpoint_that_was_found_is_shed_or_capped_and_comes_back_no_higher() {
    let rig = Rig::new();
    Bench::starting_at(&rig, CURVED).apply(Setpoint { cap: Some(0.008), ..setpoint() });
    let mut bench = Bench::starting_at(&rig, CURVED);
    overload(&mut bench);
    assert_eq!(rig.word(Model704::W_SET), 0);
    bench.run(120.0);
    assert_eq!(rig.word(Model704::W_SET), 8000);
    for (restraint, watts) in [(export_cap(0.002), 2000), (None, 8000)] {
        bench.restrain(restraint);
        assert_eq!(bound_w(&rig.served().words), Some(watts));
        assert_eq!(bench.status().state, DeviceState::Following);
    }
}

#[test]
fn a_setpoint_in_per_cent_is_held_on_the_next_step_down_when_w_max_changes() {
    for is_restarted in [false, true] {
        let rig = make(false);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.apply(Power { p: 0.005, q: 0.001 });
        if is_restarted {
            bench = Bench::starting_at(&rig, DEVICE);
            bench.run(1.0);
        }
        for (w_max, watts) in [(9700, 4947), (10_000, 5000)] {
            rig.put(RATINGS, Model702::W_MAX, w_max);
            bench.run(10.0);
            let status = bench.status();
            assert_eq!((bound_w(&rig.served().words), status.state), (Some(watts), DeviceState::Following));
            assert_eq!(status.problem.is_some(), watts < 5000);
        }
    }
}

/// Whether `WSet` would outlast the limit, if a renewal under an order stops after this many writes.
fn setpoint_outlasts_limit(writes: usize) -> bool {
    let (rig, last) = (Rig::new(), Arc::new(Mutex::new(0)));
    let switches = [at(CONTROLS, Model704::W_SET_ENA), at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)];
    let mut unit = rig.unit(DEVICE);
    unit.unit.restraint = export_cap(0.004);
    for (change, mut left) in [(hold(), 0..usize::MAX), (Change::Renew, 0..writes)] {
        let last = last.clone();
        rig.served().rule = Box::new(move |span| {
            let is_taken = left.next().is_some();
            if is_taken && switches.contains(&span.start) {
                *last.lock().unwrap() = span.start;
            }
            is_taken
        });
        unit.read().unwrap();
        _ = unit.write(change);
    }
    *last.lock().unwrap() == switches[0]
}

#[test]
fn the_limit_is_back_at_an_order_s_cap_before_the_setpoint_runs_out() {
    assert_eq!([0, 1, 2, 4].map(setpoint_outlasts_limit), [true; 4]);
}

#[test]
#[should_panic(expected = "it is free for one write")]
fn known_issue_a_kill_before_a_renewal_s_last_write_lets_an_inverter_pass_its_cap() {
    assert!(setpoint_outlasts_limit(3), "it is free for one write");
}

/// The next supervisor has no order, and no record of the parking.
#[test]
#[should_panic(expected = "it stays at the lifted cap")]
fn known_issue_parking_that_no_order_explains_is_kept_as_a_setpoint() {
    let (rig, device) = (Rig::new(), Device { control: ControlMode::Untimed, ..DEVICE });
    Bench::starting_at(&rig, device).restrain(export_cap(0.002));
    assert_eq!(bound_w(&rig.served().words), Some(2000));
    Bench::starting_at(&rig, device).run(120.0);
    assert_eq!(bound_w(&rig.served().words), None, "it stays at the lifted cap");
}

/// Its switch is on, and its timer has run out. A host that died after writing the value would leave that in force for good.
#[test]
fn a_device_that_rests_at_a_lifted_cap_gets_no_real_power_before_its_timer_starts() {
    use Model704 as M;
    let set = [at(CONTROLS, M::W_SET_ENA), at(CONTROLS, M::W_SET_ENA_RVRT), at(CONTROLS, M::W_SET)];
    let limit = [
        at(CONTROLS, M::W_MAX_LIM_PCT_ENA),
        at(CONTROLS, M::W_MAX_LIM_PCT_ENA_RVRT),
        at(CONTROLS, M::W_MAX_LIM_PCT),
    ];
    for (device, has_w_set, [switch, reverted_switch, value]) in
        [(BATTERY, true, set), (DEVICE, false, limit)]
    {
        let rig = make(has_w_set);
        rig.put(CONTROLS, M::W_SET_RVRT_TMS, 30);
        rig.put(CONTROLS, M::W_MAX_LIM_PCT_RVRT_TMS, 30);
        for address in [switch, reverted_switch] {
            rig.served().words[address] = 1;
        }
        assert!(rig.unit(device).visit(hold()).contents.is_whole);
        let first = rig.served().history.iter().find(|words| words[value] != 0).cloned().unwrap();
        assert_eq!(first[switch], 0, "{device:?}");
    }
}

#[test]
fn a_restart_keeps_an_inverter_s_setpoint_whose_cap_is_for_other_orders() {
    let caps = [None, export_cap(0.005), export_cap(0.0005)];
    for (before, after) in [(0, 1), (1, 0), (0, 2), (1, 2)].map(|(one, other)| (caps[one], caps[other])) {
        for (has_w_set, fallback_mw) in
            [(true, None), (true, Some(0.008)), (false, None), (false, Some(0.008))]
        {
            let (rig, device) = (make(has_w_set), Device { fallback_mw, ..DEVICE });
            let mut bench = Bench::starting_at(&rig, device);
            bench.apply(setpoint());
            bench.restrain(before);
            bench = Bench::starting_at(&rig, device);
            bench.restrain(after);
            bench.run(60.0);
            let what = format!("{before:?} to {after:?}, {has_w_set}, {fallback_mw:?}");
            assert_eq!(bench.status().state, DeviceState::Following, "{what}");
            assert_eq!(
                bound_w(&rig.served().words),
                Some(if after == caps[2] { 500 } else { 1000 }),
                "{what}"
            );
            assert_eq!(rig.word(Model704::VAR_SET), 2000);
            assert!(!bench.unit.read().unwrap().lacks_cap, "{what}");
        }
    }
}

/// That cap may be of an order which this host has missed.
#[test]
fn a_restarted_host_loosens_no_cap_without_the_lease_and_keeps_no_parking() {
    for (has_setpoint, has_w_set) in [(true, true), (true, false), (false, true), (false, false)] {
        let rig = make(has_w_set);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.run(1.0);
        if has_setpoint {
            bench.apply(setpoint());
        }
        bench.restrain(export_cap(0.005));
        bench = Bench { lease: (Instant::default(), Terms::RENEW_ONLY), ..Bench::starting_at(&rig, DEVICE) };
        bench.run(20.0);
        assert_eq!(bench.status().state == DeviceState::Following, has_setpoint);
        assert_eq!(
            [rig.word(Model704::W_MAX_LIM_PCT_ENA_RVRT), rig.word(Model704::W_MAX_LIM_PCT_RVRT)],
            [1, 50]
        );
    }
}

#[test]
fn a_hand_back_waits_for_a_write_that_may_yet_land() {
    for device in [BATTERY, Device { control: ControlMode::Untimed, ..BATTERY }] {
        let (rig, switch) = (make(true), at(CONTROLS, Model704::W_SET_ENA));
        let mut bench = Bench::starting_at(&rig, Device { q_per_p: Some(0.0), ..device });
        bench.run(60.0);
        rig.served().objection = Box::new(move |call| {
            let is_on = matches!(call, Call::WriteMany { address, words } if usize::from(*address) == switch && words == &[1]);
            is_on.then_some(CallError::Timeout)
        });
        bench.apply(Power { p: 0.004, q: 0.0 });
        bench.restrain(Some(Restraint::HandBack));
        bench.run(6.0);
        assert_eq!(bench.status().order.unwrap().compliance, Compliance::Pending);
        rig.put(CONTROLS, Model704::W_SET_ENA, 1);
        // A command that waits delivers its order again and again.
        for _ in 0..4 {
            bench.run(0.25);
            let delivered_at = rig.now().instant;
            rig.wait(Duration::from_millis(700));
            bench.supervisor.note_order_delivered(0, delivered_at);
        }
        bench.run(0.2);
        assert_eq!(
            (bench.status().order.unwrap().compliance, rig.word(Model704::W_SET_ENA)),
            (Compliance::Complied, 0)
        );
    }
}

#[test]
#[should_panic(expected = "it waits for a former holder's writes")]
fn known_issue_a_hand_back_just_after_a_start_is_confirmed_late() {
    let mut bench = Bench::starting_at(&make(true), BATTERY);
    bench.restrain(Some(Restraint::HandBack));
    let compliance = bench.status().order.unwrap().compliance;
    assert_eq!(compliance, Compliance::Complied, "it waits for a former holder's writes");
}

#[test]
fn a_hand_back_ends_the_fallback_cap_of_an_untimed_inverter_and_no_other_limit() {
    let device = Device { control: ControlMode::Untimed, fallback_mw: Some(0.003), ..DEVICE };
    for (has_setpoint, other_pct) in [(false, None), (true, None), (false, Some(55))] {
        let rig = make(true);
        let mut bench = Bench::starting_at(&rig, device);
        bench.run(2.0);
        assert_eq!(bound_w(&rig.served().words), Some(3000));
        if has_setpoint {
            bench.apply(setpoint());
        }
        other_pct.into_iter().for_each(|pct| rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, pct));
        bench.restrain(Some(Restraint::HandBack));
        assert_eq!(bound_w(&rig.served().words), other_pct.and(Some(5500)));
        bench.restrain(None);
        assert_eq!(bound_w(&rig.served().words), Some(if has_setpoint { 1000 } else { 3000 }));
    }
}

/// Its value is 0, or an installer's, until the order has been written.
#[test]
fn a_renewal_switches_on_no_limit_that_an_order_has_yet_to_set() {
    let rig = Rig::new();
    let mut unit = rig.unit(DEVICE);
    unit.visit(hold());
    unit.unit.restraint = export_cap(0.005);
    unit.visit(Change::Renew);
    assert_eq!(bound_w(&rig.served().words), Some(1000));
}

#[test]
fn a_load_that_a_commit_assumes_at_its_cap_is_freed_by_the_next_commit_or_after_six_minutes() {
    let load = Device { kind: DeviceKind::Flex, ..DEVICE };
    for (has_commit, freed_after_s) in [(true, 1.0), (false, 70.0)] {
        let rig = Rig::new();
        let mut bench = Bench::starting_at(&rig, load);
        bench.supervisor.command(Ticket(0), &Order::Release, &[]);
        bench.restrain(Some(Restraint::Cap(Cap { export_mw: None, import_mw: Some(0.0) })));
        let forecast = feederwide_model::DeviceRange { p_ref: -0.005, p_min: -0.005, p_max: -0.005 };
        let assumed = LeftOut { device: 0, forecast, range: Default::default(), is_assumed: true };
        bench.supervisor.note_left_out(&[assumed], true);
        (0..150).for_each(|_| bench.restrain(None));
        assert_eq!((bench.status().order, bound_w(&rig.served().words)), (None, Some(0)));
        if has_commit {
            bench.supervisor.note_left_out(&[], true);
        }
        bench.run(freed_after_s);
        bench.restrain(None);
        assert_eq!((bench.status().failures, bound_w(&rig.served().words)), (0, None));
    }
}

/// The cap had lowered its setpoint to the 0 that it reverts to.
#[test]
fn a_release_just_after_a_lifting_waits_until_the_lowered_setpoint_is_off() {
    let rig = make(true);
    let mut bench = Bench::starting_at(&rig, Device { q_per_p: Some(0.0), ..BATTERY });
    bench.run(11.0);
    bench.apply(Power { p: 0.004, q: 0.0 });
    bench.restrain(export_cap(0.0));
    bench.lease = (rig.now().instant, Terms { former_until: Some(Instant::default()), ..Terms::RENEW_ONLY });
    bench.restrain(None);
    bench.supervisor.command(Ticket(7), &Order::Release, &[]);
    let progress = |bench: &mut Bench| {
        bench.run(2.0);
        let is_confirmed = bench.outputs.contains(&feederwide_supervisor::Output::Confirmed(Ticket(7)));
        (rig.word(Model704::W_SET_ENA), is_confirmed)
    };
    assert_eq!(progress(&mut bench), (1, false));
    bench.lease.0 = Instant::NEVER;
    assert_eq!(progress(&mut bench), (0, true));
}
