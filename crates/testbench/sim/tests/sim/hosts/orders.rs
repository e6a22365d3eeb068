//! An operator's orders. Every check reads the devices' own registers.

use super::*;
use feederwide_host::{Demand, Scope, StandingOrder};
use feederwide_supervisor::{Cap, Compliance, DeviceState, Request};
use rand::{Rng, SeedableRng};

pub(super) const FOR_GOOD: UnixTime = StandingOrder::FOR_GOOD;
pub(super) const LIFTED: UnixTime = StandingOrder::LIFTED;

/// Caps the batteries of these buses both ways, at every machine that is in reach.
pub(super) fn cap(fleet: &mut Fleet, number: u64, buses: &[u64], kw: f64, until: UnixTime) {
    let cap = Cap { export_mw: Some(kw / 1e3), import_mw: Some(kw / 1e3) };
    give(fleet, number, &order(buses, Demand::Cap(cap), until));
}

pub(super) fn order(buses: &[u64], demand: Demand, until: UnixTime) -> StandingOrder {
    let scope = Scope { buses: Some(buses.iter().copied().map(BusId).collect()), ..Scope::default() };
    StandingOrder { demand, scope, until }
}

pub(super) fn give(fleet: &mut Fleet, number: u64, order: &StandingOrder) {
    for machine in 0..fleet.rig.spare_of(0) {
        if !fleet.machines[machine].is_paused {
            fleet.rig.order(machine, number, order);
        }
    }
}

/// What a battery is held to, unless it is under its own control.
fn held_kw(fleet: &mut Fleet, bus: u64) -> Option<f64> {
    let contents = fleet.rig.ask_device(DeviceId(bus), Request::Read).unwrap().unwrap().contents;
    contents.is_in_force.then_some(contents.values.p * 1e3)
}

pub(super) fn is_within(fleet: &mut Fleet, bus: u64, kw: f64) -> bool {
    held_kw(fleet, bus).is_some_and(|held| held.abs() <= kw + 1e-6)
}

/// Lets time pass, and checks ten times a second that the cap holds.
pub(super) fn watch(fleet: &mut Fleet, seconds: u32, buses: &[u64], kw: f64, what: &str) {
    for _ in 0..10 * seconds {
        (0..5).for_each(|_| fleet.step());
        for &bus in buses {
            assert!(
                is_within(fleet, bus, kw),
                "{what}: bus {bus} has {:?} at {:?}",
                held_kw(fleet, bus),
                fleet.now()
            );
        }
    }
}

#[test]
fn a_cap_holds_at_once_and_through_a_changeover_and_its_expiry_restores_the_setpoint() {
    let mut fleet = with_standbys();
    let (before, soon) =
        (held_kw(&mut fleet, 1), UnixTime::from_micros(fleet.wall().as_micros() + 20_000_000));
    assert!(before > Some(5.0));
    cap(&mut fleet, 1, &[1], 0.0, soon);
    cap(&mut fleet, 2, &[2], 3.0, FOR_GOOD);
    fleet.run_for(1);
    watch(&mut fleet, 18, &[1], 0.0, "before it expires");
    fleet.run_for(10);
    assert_eq!(held_kw(&mut fleet, 1), before);

    fleet.publish(2, fleet.wall());
    watch(&mut fleet, 20, &[2], 3.0, "in a session");
    assert_eq!(fleet.held(0..5), [Some(2)]);
    let planned_kw = fleet.statuses(2)[0].applied.as_ref().unwrap().setpoints[0].p_kw;
    assert!((2.9..3.001).contains(&planned_kw), "the session was solved for {planned_kw} kW");
}

#[test]
fn a_host_that_has_lost_its_lease_still_caps_its_devices() {
    for has_standbys in [false, true] {
        let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], has_standbys);
        fleet.run_session(1);
        cut_all(&mut fleet, true);
        fleet.run_for(45);
        cap(&mut fleet, 1, &[0, 1, 2, 3, 4], 1.0, FOR_GOOD);
        fleet.run_for(3);
        watch(&mut fleet, 60, &[0, 1, 2, 3, 4], 1.0, "cut off");
    }
}

#[test]
fn a_host_that_was_down_learns_of_an_order_and_of_its_end_from_its_standby() {
    let mut fleet = with_standbys();
    for until in [FOR_GOOD, LIFTED] {
        fleet.kill(2);
        fleet.run_for(20);
        cap(&mut fleet, 1, &[2], 1.0, until);
        fleet.start(2);
        fleet.run_for(150);
        assert!(!fleet.statuses(2).is_empty(), "it has its bus back");
        assert_eq!(is_within(&mut fleet, 2, 1.0), until == FOR_GOOD);
    }
}

#[test]
fn a_host_that_restarts_at_once_with_an_empty_disk_keeps_the_cap() {
    let mut fleet = with_standbys();
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(5);
    fleet.wipe(2);
    fleet.start(2);
    watch(&mut fleet, 40, &[2], 1.0, "after the loss of a disk");
    fleet.publish(2, fleet.wall());
    watch(&mut fleet, 40, &[2], 1.0, "after the loss of a disk");
}

#[test]
fn a_device_that_is_handed_back_is_left_out_until_the_order_is_lifted() {
    let mut fleet = with_standbys();
    give(&mut fleet, 1, &order(&[2], Demand::HandBack, FOR_GOOD));
    fleet.run_for(1);
    assert_eq!(held_kw(&mut fleet, 2), None);
    fleet.run_session(2);
    assert_eq!((fleet.held([2]), fleet.held([0, 1, 3, 4])), (vec![None], vec![Some(2)]));
    give(&mut fleet, 1, &order(&[2], Demand::HandBack, LIFTED));
    fleet.run_session(3);
    assert_eq!(fleet.held(0..5), [Some(3)]);
}

#[test]
fn a_drawn_cap_holds_through_drawn_faults_and_sessions_and_leaves_nothing_behind() {
    let seeds = std::env::var("ORDER_SEEDS").map_or(24, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (mut random, what) = (rand_pcg::Pcg64::seed_from_u64(seed), format!("seed {seed}"));
        let has_standbys = random.random_bool(0.7);
        let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], has_standbys);
        if random.random_bool(0.7) {
            fleet.publish(1, fleet.wall());
            (0..random.random_range(0..60)).for_each(|_| fleet.step());
        }
        let buses = Vec::from_iter((0..5).filter(|&bus| bus == seed % 5 || random.random()));
        let kw = f64::from(random.random_range(0..3));
        cap(&mut fleet, 1, &buses, kw, FOR_GOOD);
        fleet.run_for(2);
        for session in 2..=3 {
            fleet.publish(session, fleet.wall());
            (0..random.random_range(0..40)).for_each(|_| fleet.step());
            let (machine, fault) = (random.random_range(0..5), random.random_range(0..3));
            match fault {
                0 => fleet.kill(machine),
                1 => fleet.machines[machine].is_cut = true,
                _ => fleet.machines[machine].is_paused = true,
            }
            // Without standbys, nothing but its host keeps a battery's timer running.
            watch(
                &mut fleet,
                random.random_range(1..if has_standbys || fault == 1 { 60 } else { 12 }),
                &buses,
                kw,
                &what,
            );
            (fleet.machines[machine].is_cut, fleet.machines[machine].is_paused) = (false, false);
            if fault == 0 {
                fleet.start(machine);
            }
            watch(&mut fleet, 70, &buses, kw, &what);
        }
        cap(&mut fleet, 1, &buses, kw, LIFTED);
        fleet.run_for(120);
        fleet.run_session(4);
        assert!((0..5).all(|bus| held_kw(&mut fleet, bus) > Some(5.0)), "{what}: it is still capped");
    }
}

#[test]
fn a_hand_back_that_a_dark_site_has_not_heard_does_not_count_as_its_release() {
    let mut fleet = with_a_lonely_site(30);
    fleet.machines[2].is_cut = true;
    fleet.run_for(15);
    for machine in [0, 1, 3, 4] {
        fleet.rig.order(machine, 1, &order(&[2], Demand::HandBack, FOR_GOOD));
    }
    fleet.run_for(60);
    fleet.publish(3, fleet.wall());
    fleet.run_for(60);
    assert_eq!(held_round_the_middle(&fleet), [Some(3), None, Some(2)]);
}

/// The most that session 2 has allowed for from the middle inverter, and the fallback cap that its home then reads, in kW.
/// That site is cut off, from all but the operator, after the `first` orders and just before the `later` ones.
fn proved_and_kept_kw(first: &[(u64, StandingOrder)], later: &[(u64, StandingOrder)]) -> [f64; 2] {
    let mut fleet = Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], true, Duration::from_millis(5));
    first.iter().for_each(|(number, order)| give(&mut fleet, *number, order));
    fleet.run_session(1);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet.machines[2].is_cut = true;
    fleet.step();
    later.iter().for_each(|(number, order)| give(&mut fleet, *number, order));
    fleet.run_for(2);
    let kept_kw = fallback_kw(&mut fleet, 2);
    fleet.run_for(60);
    fleet.reports.clear();
    fleet.run_session(2);
    let of_middle = fleet.reports.iter().filter(|(bus, _)| *bus == BusId(2));
    let left_out =
        of_middle.filter_map(|(_, event)| event.left_out.first()).next_back().expect("it is left out");
    [left_out.range.p_mw[1] * 1e3, kept_kw]
}

/// Of the inverter of a machine's own bus.
fn fallback_kw(fleet: &mut Fleet, machine: usize) -> f64 {
    fleet.rig.ordered_device(machine, DeviceId(machine as u64)).unwrap().fallback_kw.unwrap_or(40.0)
}

#[test]
fn a_site_that_has_just_been_cut_off_keeps_no_higher_fallback_cap_than_its_standby_proves_on() {
    let capped = |mw, until| order(&[2], Demand::Cap(Cap { export_mw: Some(mw), import_mw: None }), until);
    let hand_back = (3, order(&[2], Demand::HandBack, FOR_GOOD));
    let caps = [(1, capped(0.0, FOR_GOOD)), (2, capped(0.005, FOR_GOOD))];
    let looser = [(1, capped(0.0, LIFTED)), hand_back.clone()];
    for (first, later, expected_kw) in [(&caps[..], &looser[..], 5.0), (&[], &[hand_back], 10.0)] {
        let [proved_kw, kept_kw] = proved_and_kept_kw(first, later);
        assert!(kept_kw <= proved_kw + 1e-6, "it keeps {kept_kw} kW, and was proved at {proved_kw}");
        assert_eq!(kept_kw.round(), expected_kw);
    }
}

#[test]
fn an_inverter_loses_its_fallback_cap_once_no_standby_counts_on_that() {
    for (has_dead_standby, wait_s) in [(false, 3), (true, 930)] {
        let mut fleet =
            Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], true, Duration::from_millis(5));
        fleet.run_session(1);
        if has_dead_standby {
            fleet.kill(first_standby(&fleet, 2));
        }
        give(&mut fleet, 1, &order(&[2], Demand::HandBack, FOR_GOOD));
        fleet.run_for(3);
        assert_eq!((fleet.held([2]), fallback_kw(&mut fleet, 2) < 11.0), (vec![None], has_dead_standby));
        fleet.run_for(wait_s);
        assert_eq!(fallback_kw(&mut fleet, 2), 40.0);
    }
}

#[test]
fn a_device_that_is_added_is_under_an_order_that_its_host_has_only_from_its_standby() {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], true);
    let reload_all = |fleet: &mut Fleet, case: Case| {
        fleet.case = case;
        (0..5).for_each(|machine| fleet.reload(machine, fleet.config(machine, true)));
    };
    reload_all(&mut fleet, chains_without(&[5], Some(2)));
    fleet.kill(2);
    fleet.run_for(20);
    cap(&mut fleet, 1, &[1, 2], 1.0, FOR_GOOD);
    fleet.start(2);
    fleet.run_for(150);
    reload_all(&mut fleet, chains(&[5]));
    fleet.run_for(60);
    fleet.publish(1, fleet.wall());
    watch(&mut fleet, 40, &[2], 1.0, "added later");
    assert_eq!(fleet.held(0..5), [Some(1)]);
}

/// Five inverters with 40 kW of sun, and fallback caps of 10 kW.
pub(super) fn sunny_chain() -> Case {
    let case = chains(&[5])
        .with_each_bus(|spec| spec.devices.iter_mut().for_each(|device| device.kind = DeviceKind::Solar));
    let sunny = |range: &mut DeviceRange| (range.p_min, range.p_ref) = (0.0, 0.04);
    crate::changed(case, 1..=4, |all| all.ranges.iter_mut().for_each(sunny)).with_solar_fallback(0.01)
}

#[test]
fn a_cap_does_not_bring_a_device_that_is_handed_back_into_a_session() {
    let mut fleet = with_standbys();
    give(&mut fleet, 1, &order(&[2], Demand::HandBack, FOR_GOOD));
    cap(&mut fleet, 2, &[2], 30.0, FOR_GOOD);
    fleet.run_for(2);
    fleet.publish(2, fleet.wall());
    watch(&mut fleet, 40, &[2], 0.0, "handed back under a cap");
    assert_eq!(fleet.held([0, 1, 3, 4]), [Some(2)]);
    cap(&mut fleet, 2, &[2], 30.0, LIFTED);
    fleet.run_for(2);
    assert_eq!(held_kw(&mut fleet, 2), None);
}

#[test]
fn a_host_that_holds_over_does_not_wait_for_its_next_renewal_to_cap_a_device() {
    for wait_s in [12, 20, 28, 36] {
        let mut fleet = with_standbys();
        cut_all(&mut fleet, true);
        fleet.run_for(wait_s);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(2);
        assert!(is_within(&mut fleet, 2, 1.0), "{wait_s} s after the cut");
    }
}

/// Gives only this machine an order for the middle device.
pub(super) fn cap_at(fleet: &mut Fleet, machine: usize, number: u64, kw: f64) {
    let cap = Cap { export_mw: Some(kw / 1e3), import_mw: None };
    fleet.rig.order(machine, number, &order(&[2], Demand::Cap(cap), FOR_GOOD));
}

pub(super) fn compliance(fleet: &mut Fleet, machine: usize) -> Option<Compliance> {
    Some(fleet.rig.ordered_device(machine, DeviceId(2))?.order?.compliance)
}

#[test]
fn a_host_that_has_restarted_without_its_group_caps_its_devices_for_as_long_as_it_runs() {
    for wait_s in [0, 45] {
        let mut fleet = with_standbys();
        (0..5).for_each(|machine| fleet.kill(machine));
        fleet.start(2);
        fleet.run_for(wait_s);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(4);
        watch(&mut fleet, 500, &[2], 1.0, "alone");
        assert!(compliance(&mut fleet, 2) >= Some(Compliance::Unmeasured));
        fleet.start(2);
        watch(&mut fleet, 60, &[2], 1.0, "with the order from its disk");
        cap(&mut fleet, 1, &[2], 1.0, LIFTED);
        fleet.run_for(31);
        assert_eq!(held_kw(&mut fleet, 2), None);
    }
}

#[test]
fn a_cap_outlasts_a_holdover_and_reaches_a_device_that_returns_in_one() {
    for is_lost in [false, true] {
        let mut fleet = with_a_lonely_site(30);
        cut_all(&mut fleet, true);
        fleet.machines[2].out_of_reach.extend(is_lost.then_some(2));
        fleet.run_for(60);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(100);
        fleet.machines[2].out_of_reach.clear();
        fleet.run_for(3);
        watch(&mut fleet, 500, &[2], 1.0, "cut off");
    }
}

#[test]
fn a_standby_without_a_majority_caps_the_devices_of_a_home_that_has_just_died() {
    let mut fleet = with_standbys();
    let standby = first_standby(&fleet, 2);
    (0..5).filter(|&machine| machine != standby).for_each(|machine| fleet.kill(machine));
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(9);
    watch(&mut fleet, 60, &[2], 1.0, "by its standby");
}

#[test]
fn a_host_without_a_lease_keeps_up_no_setpoint_that_is_within_the_cap() {
    let mut fleet = with_standbys();
    (0..5).for_each(|machine| fleet.kill(machine));
    fleet.start(2);
    cap(&mut fleet, 1, &[2], 45.0, FOR_GOOD);
    fleet.run_for(10);
    assert_eq!(fleet.held([2]), [Some(1)]);
    fleet.run_for(22);
    watch(&mut fleet, 60, &[2], 0.0, "after its timer");
}

#[test]
fn a_host_that_has_missed_a_lifting_leaves_the_holder_s_setpoints_alone() {
    let mut fleet = with_standbys();
    let standby = first_standby(&fleet, 2);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(5);
    fleet.kill(standby);
    cap(&mut fleet, 1, &[2], 1.0, LIFTED);
    fleet.run_for(30);
    fleet.machines[standby].is_cut = true;
    fleet.start(standby);
    for session in 2..=3 {
        for _ in 0..3000 {
            fleet.step();
            assert!(held_kw(&mut fleet, 2) > Some(5.0), "it is capped at {:?}", fleet.now());
        }
        assert_eq!(compliance(&mut fleet, standby), Some(Compliance::Pending));
        fleet.run_session(session);
        assert_eq!(fleet.held([2]), [Some(session)]);
    }
}

#[test]
fn a_host_without_a_lease_gives_way_to_a_holder_that_lacks_the_order() {
    for has_setpoint in [true, false] {
        let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], true);
        fleet.machines[2].out_of_reach.extend((!has_setpoint).then_some(2));
        fleet.run_for(60);
        fleet.run_session(1);
        fleet.machines[2].out_of_reach.clear();
        let standby = first_standby(&fleet, 2);
        fleet.machines[standby].is_cut = true;
        fleet.run_for(30);
        cap_at(&mut fleet, standby, 1, 1.0);
        let mut capped = Vec::from_iter((0..10_000).map(|_| {
            fleet.step();
            is_within(&mut fleet, 2, 1.0)
        }));
        capped.dedup();
        assert_eq!(capped.iter().filter(|&&is_capped| is_capped).count(), if has_setpoint { 1 } else { 2 });
    }
}

#[test]
fn a_host_with_an_older_order_does_not_loosen_a_tighter_cap() {
    for (request_ms, is_restarted) in [(0, false), (0, true), (5, false), (5, true)] {
        let request_time = Duration::from_millis(request_ms);
        let mut fleet = Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], true, request_time);
        fleet.run_session(1);
        let standby = first_standby(&fleet, 2);
        (0..5).for_each(|machine| cap_at(&mut fleet, machine, 1, 8.0));
        fleet.run_for(5);
        cut_all(&mut fleet, true);
        if is_restarted {
            fleet.start(2);
        }
        fleet.run_for(15);
        cap_at(&mut fleet, standby, 2, 2.0);
        fleet.run_for(3);
        for second in 0..120 {
            // Only a real inverter keeps the cap by itself.
            if second == 60 && request_ms > 0 {
                fleet.kill(standby);
            }
            cap_at(&mut fleet, 2, 1, 8.0);
            for _ in 0..50 {
                fleet.step();
                let bound_kw = fleet.rig.bound_mw(DeviceId(2)).map(|mw| (mw * 1e3).round());
                assert_eq!(bound_kw, Some(2.0), "after {second} s, {request_ms} ms, {is_restarted}");
            }
        }
    }
}

#[test]
fn a_home_that_returns_without_an_order_does_not_lift_its_standby_s_cap() {
    let mut fleet = with_standbys();
    let standby = first_standby(&fleet, 2);
    let others = || (0..5).filter(|&machine| machine != standby);
    others().for_each(|machine| fleet.kill(machine));
    fleet.run_for(20);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(2);
    others().for_each(|machine| fleet.start(machine));
    watch(&mut fleet, 150, &[2], 1.0, "as the others return");
    assert!(fleet.statuses(2).iter().any(|status| status.bus == BusId(2)), "it has its bus back");
}

#[test]
fn a_cap_and_its_end_reach_a_holder_through_its_standby() {
    let mut fleet = with_standbys();
    let (standby, before) = (first_standby(&fleet, 2), held_kw(&mut fleet, 2));
    cap_at(&mut fleet, standby, 1, 1.0);
    fleet.run_for(2);
    watch(&mut fleet, 40, &[2], 1.0, "told by its standby");
    fleet.rig.order(standby, 1, &order(&[2], Demand::Cap(Cap::default()), LIFTED));
    fleet.run_for(2);
    assert_eq!(held_kw(&mut fleet, 2), before);
}

#[test]
fn a_lifting_costs_a_host_without_its_lease_no_setpoint() {
    for is_restarted in [false, true] {
        let mut fleet =
            Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], false, Duration::from_millis(5));
        cap(&mut fleet, 1, &[1, 2], 5.0, FOR_GOOD);
        fleet.run_session(1);
        cut_all(&mut fleet, true);
        [1, 2].into_iter().filter(|_| is_restarted).for_each(|machine| fleet.start(machine));
        fleet.run_for(45);
        cap(&mut fleet, 1, &[1, 2], 5.0, LIFTED);
        fleet.run_for(120);
        for machine in [1, 2] {
            let state = fleet.rig.bus_statuses(machine)[0].1[0].state;
            assert_eq!(state, DeviceState::Following, "restarted: {is_restarted}");
        }
    }
}

#[test]
fn a_host_without_its_lease_caps_a_device_without_a_timer() {
    for has_standbys in [false, true] {
        let case = chains(&[5]).with_each_bus(|spec| {
            spec.devices.iter_mut().for_each(|device| device.control = ControlMode::Untimed)
        });
        let mut fleet = Fleet::new(case, &[0, 1, 2, 3, 4], has_standbys);
        fleet.run_session(1);
        let before = held_kw(&mut fleet, 2);
        cut_all(&mut fleet, true);
        fleet.run_for(45);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(3);
        watch(&mut fleet, 60, &[2], 1.0, "cut off");
        cap(&mut fleet, 1, &[2], 1.0, LIFTED);
        cut_all(&mut fleet, false);
        fleet.run_for(60);
        fleet.run_session(2);
        assert!(held_kw(&mut fleet, 2) >= before);
    }
}

#[test]
#[should_panic(expected = "it is not capped")]
fn known_issue_a_host_that_has_restarted_without_its_group_caps_no_client() {
    let devices = feederwide_sim::DeviceOptions { poll: Some(Duration::from_secs(2)), ..Default::default() };
    let mut fleet = Fleet::with_devices(chains(&[5]), &[0, 1, 2, 3, 4], true, devices);
    (0..5).for_each(|machine| fleet.kill(machine));
    fleet.start(2);
    fleet.run_for(45);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(15);
    assert!(is_within(&mut fleet, 2, 1.0), "it is not capped");
}

#[test]
fn a_hand_back_is_repeated_after_a_cap_that_came_and_went_without_a_lease() {
    let mut fleet = Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], true, Duration::from_millis(5));
    give(&mut fleet, 1, &order(&[2], Demand::HandBack, FOR_GOOD));
    fleet.run_for(10);
    let standby = first_standby(&fleet, 2);
    (0..5).for_each(|machine| fleet.kill(machine));
    fleet.start(standby);
    for until in [FOR_GOOD, LIFTED] {
        cap(&mut fleet, 2, &[2], 2.0, until);
        fleet.run_for(40);
        assert!(fleet.rig.bound_mw(DeviceId(2)).is_some());
    }
    (0..5).filter(|&machine| machine != standby).for_each(|machine| fleet.start(machine));
    fleet.run_for(60);
    assert_eq!(fleet.rig.bound_mw(DeviceId(2)), None);
}

#[test]
fn parking_ends_with_its_order_although_its_host_restarts_before_it_can_take_it_out() {
    for control in [ControlMode::Untimed, ControlMode::Fixed] {
        let case =
            chains(&[5]).with_each_bus(|spec| spec.devices.iter_mut().for_each(|it| it.control = control));
        let mut fleet = Fleet::new(case, &[0, 1, 2, 3, 4], false);
        fleet.run_for(60);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(5);
        assert!(is_within(&mut fleet, 2, 1.0));
        fleet.machines[2].out_of_reach.insert(2);
        fleet.run_for(1);
        cap(&mut fleet, 1, &[2], 1.0, LIFTED);
        fleet.run_for(1);
        fleet.start(2);
        fleet.machines[2].out_of_reach.clear();
        fleet.run_for(120);
        assert_eq!(held_kw(&mut fleet, 2), None, "{control:?}");
    }
}

#[test]
fn a_host_that_is_displaced_by_a_copy_that_has_died_since_still_caps_its_devices() {
    let mut fleet = Fleet::new(chains(&[2]), &[0, 1], false);
    fleet.run_session(1);
    fleet.machines[1].is_cut = true;
    let copy = fleet.copy(1);
    fleet.run_for(8);
    fleet.kill(copy);
    fleet.machines[1].is_cut = false;
    fleet.run_for(60);
    assert_eq!((fleet.statuses(1)[0].phase, held_kw(&mut fleet, 1)), (Phase::Displaced, None));
    cap(&mut fleet, 1, &[1], 1.0, FOR_GOOD);
    fleet.run_for(5);
    watch(&mut fleet, 90, &[1], 1.0, "displaced");
}
