//! No host loses an order or a lifting, and none takes a false one. Every check reads the devices' own registers.

use super::orders::{FOR_GOOD, LIFTED, cap, cap_at, compliance, give, is_within, order, sunny_chain, watch};
use super::switching::switched_out;
use super::*;
use feederwide_host::{Demand, Scope, StandingOrder};
use feederwide_supervisor::{Cap, Change, Compliance, Request};
use rand::{Rng, SeedableRng};

fn five_hosts(has_standbys: bool) -> Fleet {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], has_standbys);
    fleet.run_session(1);
    fleet
}

#[test]
fn after_a_power_cut_a_home_gets_the_order_that_only_its_standbys_have() {
    let mut fleet = with_standbys();
    fleet.kill(2);
    fleet.run_for(30);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(3);
    (0..5).for_each(|machine| fleet.start(machine));
    watch(&mut fleet, 90, &[2], 1.0, "after the power cut");
    fleet.publish(2, fleet.wall());
    watch(&mut fleet, 40, &[2], 1.0, "in the next session");
}

#[test]
fn a_host_with_an_old_or_empty_disk_has_its_orders_back_before_it_frees_a_device() {
    for case in 0..8 {
        let [has_standbys, is_empty, do_all_restart] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut fleet = five_hosts(has_standbys);
        let disk = if is_empty { Default::default() } else { fleet.rig.disk(2) };
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(3);
        fleet.kill(2);
        fleet.rig.replace_disk(2, disk);
        (0..5).filter(|&machine| do_all_restart || machine == 2).for_each(|machine| fleet.start(machine));
        watch(&mut fleet, 80, &[2], 1.0, &format!("case {case}"));
        fleet.publish(2, fleet.wall());
        watch(&mut fleet, 40, &[2], 1.0, &format!("case {case}, in a session"));
        assert_eq!(fleet.held(0..5), [Some(2)], "case {case}");
    }
}

#[test]
fn an_old_disk_brings_no_lifted_order_back_however_many_were_lifted_since() {
    for has_standbys in [true, false] {
        let mut fleet = five_hosts(has_standbys);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(3);
        let disk = fleet.rig.disk(2);
        (1..200).for_each(|number| cap(&mut fleet, number, &[2], 1.0, LIFTED));
        fleet.run_for(10);
        fleet.kill(2);
        fleet.rig.replace_disk(2, disk);
        fleet.start(2);
        fleet.run_for(120);
        fleet.run_session(2);
        assert!(!is_within(&mut fleet, 2, 1.0), "standbys: {has_standbys}");
    }
}

#[test]
fn a_replaced_host_keeps_the_cap_of_a_section_that_is_switched_out() {
    for homes in [[0, 1, 2, 3, 3], [0, 1, 2, 3, 4]] {
        let (mut fleet, home) = (Fleet::new(chains(&[5]), &homes, true), homes[4]);
        fleet.run_session(1);
        (0..=home).for_each(|machine| fleet.reload(machine, switched_out(&fleet, machine, 4, true)));
        fleet.kill(home);
        fleet.wipe(home);
        fleet.run_for(40);
        cap(&mut fleet, 1, &[4], 1.0, FOR_GOOD);
        fleet.run_for(5);
        fleet.start(home);
        fleet.run_for(120);
        // The home then runs the shard in any case.
        (0..=home).for_each(|machine| fleet.start(machine));
        fleet.run_for(60);
        watch(&mut fleet, 60, &[4], 1.0, &format!("{homes:?}"));
    }
}

#[test]
fn a_standby_passes_on_what_it_has_from_its_disk_and_hand_backs_too() {
    let mut fleet = with_standbys();
    let standby = first_standby(&fleet, 2);
    fleet.machines[standby].is_cut = true;
    cap_at(&mut fleet, standby, 1, 1.0);
    fleet.run_for(1);
    fleet.start(standby);
    fleet.machines[standby].is_cut = false;
    fleet.run_for(10);
    watch(&mut fleet, 40, &[2], 1.0, "told from a disk");
    fleet.rig.order(standby, 1, &order(&[2], Demand::HandBack, LIFTED));
    fleet.rig.order(standby, 2, &order(&[2], Demand::HandBack, FOR_GOOD));
    fleet.run_for(5);
    assert!(!is_within(&mut fleet, 2, f64::MAX), "it still has a setpoint");
}

#[test]
fn an_order_from_another_host_does_not_leave_its_shard() {
    let mut fleet = Fleet::new(chains(&[9]), &Vec::from_iter(0..9), true);
    let demand = Demand::Cap(Cap { export_mw: Some(0.0), import_mw: None });
    fleet.rig.order(0, 1, &StandingOrder { demand, scope: Scope::default(), until: FOR_GOOD });
    for _ in 0..3 {
        fleet.run_for(20);
        (0..9).for_each(|machine| fleet.reload(machine, fleet.config(machine, true)));
    }
    fleet.run_for(20);
    let mut within_reach = Vec::from_iter(fleet.machines[0].config.buses.iter().map(|bus| bus.site.bus.0));
    within_reach.sort_unstable();
    assert_eq!(Vec::from_iter((0..9).filter(|&bus| is_within(&mut fleet, bus, 0.0))), within_reach);
}

#[test]
fn one_wrong_clock_neither_ends_an_order_nor_brings_one_back() {
    for wall_lag_s in [-3600.0, 3600.0] {
        let mut fleet = five_hosts(false);
        fleet.machines[2].wall_lag_s = wall_lag_s;
        fleet.start(2);
        fleet.run_for(60);
        let until = UnixTime::from_micros(fleet.wall().as_micros() + 60_000_000);
        cap(&mut fleet, 1, &[2], 1.0, until);
        fleet.run_for(2);
        watch(&mut fleet, 50, &[2], 1.0, "before it expires");
        fleet.run_for(30);
        assert!(!is_within(&mut fleet, 2, 1.0), "it has not expired, at a lag of {wall_lag_s} s");
    }
}

#[test]
fn a_wrong_clock_changes_no_order_while_its_host_has_restarted_and_heard_no_other() {
    for wall_lag_s in [-3600.0, 3600.0] {
        let mut fleet = keeping_caps(true, &[0, 1, 2, 3, 4]);
        let lasts = wall_lag_s < 0.0;
        let until =
            UnixTime::from_micros(fleet.wall().as_micros() + if lasts { 100_000_000 } else { 10_000_000 });
        cap(&mut fleet, 1, &[2], 1.0, until);
        fleet.run_for(20);
        (fleet.machines[2].wall_lag_s, fleet.machines[2].is_cut) = (wall_lag_s, true);
        fleet.start(2);
        for step in 0..2000 {
            fleet.machines[2].is_cut &= step < 600;
            fleet.step();
            assert_eq!(is_capped(&mut fleet), lasts, "at a lag of {wall_lag_s} s, in step {step}");
        }
        fleet.run_for(60);
        assert!(!is_capped(&mut fleet), "it has not expired, at a lag of {wall_lag_s} s");
    }
}

/// Each order or lifting reaches only one host that can run the device, and one disk at a time is replaced.
#[test]
fn drawn_orders_liftings_and_disks_leave_exactly_the_standing_orders() {
    for seed in 0..std::env::var("ORDER_SEEDS").map_or(16, |seeds| seeds.parse().unwrap()) {
        let (mut random, has_standbys) = (rand_pcg::Pcg64::seed_from_u64(seed), seed % 2 == 0);
        let mut fleet = five_hosts(has_standbys);
        let (mut standing, mut disks) = (Vec::new(), vec![Default::default(); 5]);
        for number in 1..=16 {
            let (number, bus, until) = match standing.len() {
                count @ 1.. if random.random_bool(0.45) => {
                    let (number, bus) = standing.swap_remove(random.random_range(0..count));
                    (number, bus, LIFTED)
                }
                _ => (number, random.random_range(0..5_u64), FOR_GOOD),
            };
            standing.extend((until == FOR_GOOD).then_some((number, bus)));
            let home = bus as usize;
            let told = if has_standbys && random.random() { first_standby(&fleet, home) } else { home };
            let demand = Demand::Cap(Cap { export_mw: Some(0.001), import_mw: Some(0.001) });
            fleet.rig.order(told, number, &order(&[bus], demand, until));
            fleet.run_for(3);
            let machine = [home, told, random.random_range(0..5)][random.random_range(0..3)];
            let older = std::mem::replace(&mut disks[machine], fleet.rig.disk(machine));
            fleet.kill(machine);
            fleet.rig.replace_disk(machine, older);
            let do_all_restart = random.random_bool(0.3);
            (0..5).filter(|&other| do_all_restart || other == machine).for_each(|other| fleet.start(other));
            fleet.run_for(25);
        }
        fleet.run_for(120);
        fleet.run_session(2);
        for bus in 0..5 {
            let is_ordered = standing.iter().any(|&(_, own)| own == bus);
            assert_eq!(is_within(&mut fleet, bus, 1.0), is_ordered, "seed {seed}, bus {bus}");
        }
    }
}

/// Its devices have real registers, in which a cap outlasts their timers.
fn keeping_caps(is_solar: bool, homes: &[usize]) -> Fleet {
    let case = if is_solar { sunny_chain() } else { chains(&[5]) };
    let mut fleet = Fleet::with_request_time(case, homes, false, Duration::from_millis(5));
    fleet.run_session(1);
    fleet
}

fn is_capped(fleet: &mut Fleet) -> bool {
    fleet.rig.bound_mw(DeviceId(2)).is_some_and(|mw| mw.abs() <= 0.001 + 1e-9)
}

#[test]
fn a_host_that_cannot_get_its_orders_back_loosens_no_cap_until_it_is_told() {
    for case in 0..16 {
        let [is_alone, is_empty, is_lifted, is_solar] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (homes, home) = if is_alone { ([0; 5], 0) } else { ([0, 1, 2, 3, 4], 2) };
        let mut fleet = keeping_caps(is_solar, &homes);
        let disk = if is_empty { Default::default() } else { fleet.rig.disk(home) };
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(3);
        fleet.kill(home);
        fleet.rig.replace_disk(home, disk);
        fleet.machines[home].config.own_key = feederwide_controller::Key([1; 32]).into();
        for second in 0..210 {
            match second {
                0 | 70 => fleet.start(home),
                140 => fleet.publish(2, fleet.wall()),
                _ => {}
            }
            fleet.run_for(1);
            assert!(is_capped(&mut fleet), "case {case}, after {second} s");
        }
        assert_eq!(fleet.held([0, 1, 3, 4]), [Some(2)], "case {case}");

        cap(&mut fleet, 1, &[2], 1.0, if is_lifted { LIFTED } else { FOR_GOOD });
        fleet.rig.lift_lost_orders(home);
        fleet.run_for(10);
        fleet.run_session(3);
        assert_eq!(fleet.held(0..5), [Some(3)], "case {case}");
        assert_eq!(is_capped(&mut fleet), !is_lifted, "case {case}");
    }
}

#[test]
fn a_host_that_is_alone_and_loses_its_disk_leaves_a_switched_out_section_its_cap_until_it_is_told() {
    let mut fleet = keeping_caps(true, &[0; 5]);
    fleet.reload(0, switched_out(&fleet, 0, 2, false));
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(20);
    fleet.kill(0);
    fleet.wipe(0);
    fleet.start(0);
    for second in 0..90 {
        fleet.run_for(1);
        assert!(is_capped(&mut fleet), "after {second} s");
    }
    fleet.rig.lift_lost_orders(0);
    fleet.run_for(20);
    assert!(!is_capped(&mut fleet));
}

#[test]
fn a_cap_outlasts_the_loss_of_every_disk() {
    for has_standbys in [false, true] {
        let mut fleet =
            Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], has_standbys, Duration::from_millis(5));
        fleet.run_session(1);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(3);
        (0..5).for_each(|machine| fleet.kill(machine));
        (0..5).for_each(|machine| fleet.wipe(machine));
        (0..5).for_each(|machine| fleet.start(machine));
        for second in 0..200 {
            (second == 120).then(|| fleet.publish(2, fleet.wall()));
            fleet.run_for(1);
            assert!(is_capped(&mut fleet), "after {second} s, with standbys: {has_standbys}");
        }
    }
}

/// The operator's log has only the first order, and delivers its lifting.
#[test]
fn an_old_lifting_ends_no_cap_that_is_found_after_the_loss_of_every_disk() {
    let mut fleet = Fleet::with_request_time(sunny_chain(), &[0, 0, 1, 2, 2], true, Duration::from_millis(5));
    cap(&mut fleet, 2, &[2], 1.0, FOR_GOOD);
    fleet.run_for(40);
    (0..3).for_each(|machine| fleet.kill(machine));
    (0..3).for_each(|machine| fleet.wipe(machine));
    for start in 0..2 {
        (0..3).for_each(|machine| fleet.start(machine));
        cap(&mut fleet, 1, &[2], 1.0, LIFTED);
        for second in 0..90 {
            fleet.run_for(1);
            assert!(is_capped(&mut fleet), "{second} s after start {start}");
        }
    }
}

#[test]
fn a_deposit_explains_the_cap_of_an_order_that_was_lifted_while_its_host_had_no_disk() {
    let mut fleet = keeping_caps(true, &[0, 1, 2, 3, 4]);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(3);
    fleet.kill(2);
    fleet.wipe(2);
    fleet.start(2);
    cap(&mut fleet, 1, &[2], 1.0, LIFTED);
    fleet.run_for(90);
    fleet.run_session(2);
    assert!(!is_capped(&mut fleet));
}

/// Its one host has lost its disk under a cap of 1 kW, and has found that.
fn with_a_found_cap(is_solar: bool) -> Fleet {
    let mut fleet = keeping_caps(is_solar, &[0; 5]);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(3);
    fleet.kill(0);
    fleet.wipe(0);
    fleet.start(0);
    fleet.run_for(60);
    fleet
}

#[test]
fn the_lifting_of_a_found_cap_outlasts_a_restart_while_its_device_is_silent() {
    let mut fleet = with_a_found_cap(true);
    fleet.machines[0].missed_buses.insert(2);
    fleet.run_for(5);
    fleet.rig.lift_lost_orders(0);
    fleet.run_for(5);
    fleet.start(0);
    fleet.machines[0].missed_buses.clear();
    fleet.run_for(60);
    assert!(!is_capped(&mut fleet));
}

#[test]
fn a_cap_on_a_battery_s_import_does_not_explain_the_one_that_is_found() {
    let mut fleet = with_a_found_cap(false);
    let demand = Demand::Cap(Cap { export_mw: None, import_mw: Some(0.008) });
    give(&mut fleet, 2, &order(&[2], demand, FOR_GOOD));
    fleet.run_for(10);
    fleet.start(0);
    fleet.run_for(60);
    fleet.run_session(2);
    assert!(is_capped(&mut fleet));
}

#[test]
#[should_panic(expected = "the found cap is lost")]
fn known_issue_a_found_cap_ends_with_a_tighter_order_that_has_taken_its_place() {
    let mut fleet = with_a_found_cap(true);
    for until in [FOR_GOOD, LIFTED] {
        cap(&mut fleet, 2, &[2], 0.0, until);
        fleet.run_for(10);
    }
    assert!(is_capped(&mut fleet), "the found cap is lost");
}

#[test]
fn a_hand_back_is_repeated_after_a_cap_that_came_and_went_in_a_split() {
    for case in [sunny_chain(), chains(&[5])] {
        let mut fleet = Fleet::with_request_time(case, &[0, 1, 2, 3, 4], true, Duration::from_millis(5));
        fleet.run_session(1);
        give(&mut fleet, 1, &order(&[2], Demand::HandBack, FOR_GOOD));
        fleet.run_for(5);
        fleet.machines.iter_mut().for_each(|machine| machine.is_cut = true);
        fleet.run_for(10);
        for until in [FOR_GOOD, LIFTED] {
            cap(&mut fleet, 2, &[2], 1.0, until);
            fleet.run_for(6);
            assert!(is_capped(&mut fleet));
        }
        // A standby takes over, from the home's last copy.
        (0..5).for_each(|machine| fleet.machines[machine].is_cut = machine == 2);
        fleet.run_for(15);
        fleet.machines[2].is_cut = false;
        fleet.run_for(60);
        assert_eq!(fleet.rig.bound_mw(DeviceId(2)), None);
    }
}

/// The home finds the cap before it has heard of the order.
#[test]
fn a_lifted_cap_that_a_lone_standby_has_put_in_ends_once_its_home_hears_of_that() {
    let mut fleet = Fleet::with_request_time(sunny_chain(), &[0, 1, 2, 3, 4], true, Duration::from_millis(5));
    fleet.run_session(1);
    let standby = first_standby(&fleet, 2);
    (0..5).for_each(|machine| fleet.kill(machine));
    fleet.run_for(40);
    fleet.start(standby);
    for until in [FOR_GOOD, LIFTED] {
        cap(&mut fleet, 1, &[2], 1.0, until);
        fleet.run_for(40);
        assert!(is_capped(&mut fleet), "until {until:?}");
    }
    fleet.kill(standby);
    (0..5).filter(|&machine| machine != standby).for_each(|machine| fleet.start(machine));
    fleet.run_for(60);
    assert!(fleet.rig.lost_orders(2).is_some());
    fleet.start(standby);
    fleet.run_for(60);
    fleet.run_session(2);
    assert!(!is_capped(&mut fleet));
}

#[test]
fn a_deposit_under_a_former_key_counts_as_lost_only_after_the_disk_was() {
    for is_wiped in [false, true] {
        let mut fleet = five_hosts(false);
        cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
        fleet.run_for(3);
        fleet.kill(2);
        is_wiped.then(|| fleet.wipe(2));
        fleet.machines[2].config.own_key = feederwide_controller::Key([1; 32]).into();
        for number in 2..4 {
            fleet.start(2);
            cap(&mut fleet, number, &[2], 2.0, FOR_GOOD);
            fleet.run_for(30);
            assert_eq!(fleet.rig.lost_orders(2).is_some(), is_wiped, "under order {number}");
        }
    }
}

#[test]
fn a_host_that_is_alone_takes_out_a_cap_that_has_expired_while_it_was_down() {
    for is_solar in [false, true] {
        let mut fleet = keeping_caps(is_solar, &[0; 5]);
        let until = UnixTime::from_micros(fleet.wall().as_micros() + 20_000_000);
        cap(&mut fleet, 1, &[2], 1.0, until);
        fleet.run_for(10);
        fleet.kill(0);
        fleet.run_for(60);
        fleet.start(0);
        fleet.run_for(60);
        assert!(!is_capped(&mut fleet), "solar: {is_solar}");
    }
}

#[test]
#[should_panic(expected = "the cap is lost")]
fn known_issue_a_host_without_any_neighbour_loses_a_cap_that_its_device_does_not_keep() {
    let mut fleet = Fleet::new(chains(&[5]), &[0; 5], false);
    cap(&mut fleet, 1, &[2], 1.0, FOR_GOOD);
    fleet.run_for(3);
    fleet.kill(0);
    fleet.wipe(0);
    fleet.start(0);
    fleet.run_for(120);
    fleet.run_session(1);
    assert!(is_within(&mut fleet, 2, 1.0), "the cap is lost");
}

/// Gives it a setpoint of 1 kW.
fn set_as_owner(fleet: &mut Fleet, device: DeviceId) {
    let holder = fleet.rig.ask_device(device, Request::Read).unwrap().unwrap().contents.holder;
    let change = Change::Park(feederwide_model::Power { p: 0.001, q: 0.0 });
    let until = fleet.now() + Duration::from_secs(1);
    fleet.rig.ask_device(device, Request::Write { change, holder, until }).unwrap().unwrap();
}

#[test]
fn a_lifting_leaves_the_owners_setpoints_of_other_devices_alone() {
    let mut fleet = Fleet::new(chains(&[8]), &Vec::from_iter(0..8), true);
    let others = Vec::from_iter(0..7);
    give(&mut fleet, 1, &order(&others, Demand::HandBack, FOR_GOOD));
    fleet.run_for(60);
    let reaches_last =
        |&machine: &usize| fleet.machines[machine].config.buses.iter().any(|bus| bus.site.bus == BusId(7));
    let drivers = Vec::from_iter((0..8).filter(reaches_last));
    // No host hears of the second order before its lifting.
    for (number, until) in [(2, FOR_GOOD), (2, LIFTED), (3, LIFTED)] {
        others.iter().for_each(|&device| set_as_owner(&mut fleet, DeviceId(device)));
        let mut below = order(&[7], Demand::Cap(Cap { export_mw: Some(0.0), import_mw: None }), until);
        below.scope.is_subtree = true;
        drivers.iter().for_each(|&machine| fleet.rig.order(machine, number, &below));
        watch(&mut fleet, 8, &others, 1.0, &format!("after order {number} until {until:?}"));
    }
}

#[test]
fn an_old_disk_s_hand_back_does_not_confirm_a_later_one() {
    for has_standbys in [false, true] {
        let (mut fleet, hand_back) = (five_hosts(has_standbys), |until| order(&[2], Demand::HandBack, until));
        give(&mut fleet, 1, &hand_back(FOR_GOOD));
        fleet.run_for(5);
        let disk = fleet.rig.disk(2);
        give(&mut fleet, 1, &hand_back(LIFTED));
        fleet.run_for(5);
        assert!(is_within(&mut fleet, 2, f64::MAX));
        fleet.kill(2);
        fleet.rig.replace_disk(2, disk);
        fleet.start(2);
        fleet.rig.order(2, 2, &hand_back(FOR_GOOD));
        for _ in 0..40 * 50 {
            fleet.step();
            let has_complied = compliance(&mut fleet, 2) == Some(Compliance::Complied);
            assert!(!has_complied || !is_within(&mut fleet, 2, f64::MAX), "it still has its setpoint");
        }
        assert_eq!(compliance(&mut fleet, 2), Some(Compliance::Complied));
    }
}

#[test]
fn a_hand_back_that_overlaps_another_leaves_the_owner_s_setpoint_alone() {
    let (mut fleet, hand_back) = (five_hosts(true), |until| order(&[2], Demand::HandBack, until));
    give(&mut fleet, 1, &hand_back(FOR_GOOD));
    fleet.run_for(5);
    set_as_owner(&mut fleet, DeviceId(2));
    for (number, until) in [(2, FOR_GOOD), (1, LIFTED)] {
        give(&mut fleet, number, &hand_back(until));
        watch(&mut fleet, 2, &[2], 1.0, &format!("after order {number}"));
        assert_eq!(compliance(&mut fleet, 2), Some(Compliance::Complied));
    }
}
