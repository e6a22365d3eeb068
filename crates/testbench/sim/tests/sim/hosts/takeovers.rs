//! Takeovers and handbacks that meet a further fault.

use super::*;

#[test]
fn a_lease_that_is_regained_for_a_moment_does_not_end_a_holdover() {
    let mut fleet = with_standbys();
    for steps in [0, 0, 2, 10, 50] {
        cut_all(&mut fleet, true);
        fleet.run_for(70);
        assert_eq!(fleet.held(0..5), [Some(1)], "before a contact of {steps} steps");
        cut_all(&mut fleet, false);
        await_middle_bus(&mut fleet);
        (0..steps).for_each(|_| fleet.step());
    }
    cut_all(&mut fleet, true);
    fleet.run_for(355);
    assert_eq!(fleet.held(0..5), [Some(1)]);
}

/// A standby has the lease, but has not marked the device. The home is about to hear it.
fn with_an_unheard_successor() -> Fleet {
    let mut fleet = with_a_lonely_site(30);
    fleet.machines[2].is_cut = true;
    fleet.run_for(15);
    fleet.machines[2].is_cut = false;
    fleet
}

#[test]
fn nor_does_a_rival_that_is_heard_for_a_moment() {
    let mut fleet = with_an_unheard_successor();
    fleet.run_for(3);
    cut_all(&mut fleet, true);
    fleet.run_for(300);
    assert_eq!(fleet.held(0..5), [Some(2)]);
}

/// Every step of the fleet checks the second promise.
#[test]
fn a_successor_waits_out_a_holdover_unless_it_has_heard_of_its_end() {
    for seconds in [1, 3, 6, 7, 9] {
        let mut fleet = with_an_unheard_successor();
        fleet.publish(3, fleet.wall());
        fleet.run_for(seconds);
        fleet.machines[2].is_cut = true;
        fleet.run_for(100);
        assert!(seconds < 9 || has_gone_without_the_middle_device(&fleet, 3));
    }
}

/// The middle home restarts, and its standby has just stopped the shard in order to hand it back.
fn hand_back(mut fleet: Fleet, reading_time: Duration) -> Fleet {
    fleet.kill(2);
    fleet.run_for(30);
    let runs_it =
        |fleet: &Fleet, machine| fleet.statuses(machine).iter().any(|status| status.bus == BusId(2));
    let standby = (0..5).find(|&machine| runs_it(&fleet, machine)).unwrap();
    fleet.machines[2].reading_time = reading_time;
    fleet.start(2);
    let end = fleet.now() + Duration::from_secs(60);
    while runs_it(&fleet, standby) {
        assert!(fleet.now() < end, "the shard is not handed back");
        fleet.step();
    }
    fleet
}

fn split_during_a_handback(reading_time: Duration, steps: impl Iterator<Item = usize>) {
    for steps in steps {
        let mut fleet = hand_back(with_standbys(), reading_time);
        (0..steps).for_each(|_| fleet.step());
        cut_all(&mut fleet, true);
        fleet.run_for(120);
        assert_eq!(fleet.held(0..5), [Some(1)], "after {steps} steps");
        cut_all(&mut fleet, false);
        fleet.run_for(60);
        fleet.run_session(2);
        assert_eq!(fleet.held(0..5), [Some(2)], "after {steps} steps");
    }
}

#[test]
fn a_split_during_a_handback_drops_no_setpoint() {
    split_during_a_handback(Duration::ZERO, (0..10).chain((10..400).step_by(30)));
}

#[test]
fn nor_does_it_if_the_devices_are_slow() {
    for reading_s in [4, 7] {
        split_during_a_handback(Duration::from_secs(reading_s), (0..1000).step_by(50));
    }
}

/// The home cannot mark the device. Every step of the fleet checks the second promise.
#[test]
fn a_home_waits_for_the_standby_to_leave_a_device_that_only_that_reaches() {
    for seconds in [0, 1, 3, 5, 6, 7, 9] {
        let mut fleet = with_standbys();
        fleet.kill(2);
        fleet.machines[2].out_of_reach.insert(2);
        let mut fleet = hand_back(fleet, Duration::ZERO);
        fleet.publish(2, fleet.wall());
        fleet.run_for(seconds);
        fleet.machines[3].is_cut = true;
        fleet.run_for(100);
        assert!(seconds > 1 || held_round_the_middle(&fleet) == [Some(2), None, Some(1)]);
        assert!(seconds < 9 || has_gone_without_the_middle_device(&fleet, 2));
    }
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_split_just_after_a_takeover_drops_the_setpoints() {
    let mut fleet = with_standbys();
    fleet.kill(2);
    await_middle_bus(&mut fleet);
    cut_all(&mut fleet, true);
    fleet.run_for(60);
    assert_eq!(fleet.held([2]), [Some(1)], "the setpoints are kept");
}

#[test]
fn a_device_that_was_left_out_already_holds_up_no_session_after_a_takeover() {
    let mut fleet = with_standbys();
    fleet.machines.iter_mut().for_each(|machine| _ = machine.out_of_reach.insert(2));
    fleet.run_for(60);
    fleet.run_session(2);
    fleet.kill(2);
    fleet.run_session(3);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
}

#[test]
fn a_host_that_is_cut_off_leaves_its_devices_to_a_standby_that_has_marked_them() {
    let mut fleet = with_standbys();
    fleet.machines[2].is_cut = true;
    fleet.run_for(30);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet.run_session(2);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(2)], vec![None]));
}

/// For all that it knows, it has just woken from a pause in which a successor committed that session.
#[test]
fn a_failure_is_not_shown_until_the_lease_has_been_renewed() {
    let mut fleet = with_standbys();
    let issued = fleet.wall();
    fleet.run_for(70);
    fleet.machines[0].is_cut = true;
    fleet.publish(2, issued);
    let mut phases = Vec::new();
    for _ in 0..500 {
        fleet.step();
        phases.extend(fleet.statuses(0).iter().map(|status| status.phase));
    }
    phases.dedup();
    assert!(phases.contains(&Phase::InDoubt) && !phases.contains(&Phase::Failed), "{phases:?}");
}

/// Every step of the fleet checks the second promise.
#[test]
fn a_device_that_the_successor_cannot_reach_is_held_over_until_the_next_commit() {
    let mut fleet = with_a_lonely_site(30);
    fleet.rig.drain(2);
    fleet.run_for(200);
    assert!(fleet.statuses(2).is_empty());
    assert_eq!(fleet.held(0..5), [Some(2)]);
    fleet.run_session(3);
    assert!(has_gone_without_the_middle_device(&fleet, 3));
    assert!(!fleet.rig.drain(2), "it is not spare while only it reaches a device");
    fleet.machines.iter_mut().for_each(|machine| machine.out_of_reach.clear());
    fleet.run_for(20);
    assert!(fleet.rig.drain(2));
}

#[test]
fn a_device_that_nobody_reaches_holds_up_no_drain() {
    let mut fleet = with_a_lonely_site(30);
    fleet.machines[2].out_of_reach.insert(2);
    fleet.run_for(20);
    fleet.rig.drain(2);
    fleet.run_for(15);
    assert!(fleet.rig.drain(2));
}

#[test]
fn a_device_that_has_just_died_holds_up_no_drain() {
    for has_setpoint in [true, false] {
        let mut fleet = Fleet::new(chains(&[6]), &[0, 1, 2, 2, 3, 4], true);
        if has_setpoint {
            fleet.run_session(1);
        }
        fleet.machines.iter_mut().for_each(|machine| _ = machine.missed_buses.insert(2));
        fleet.rig.drain(2);
        fleet.run_for(45);
        assert!(fleet.rig.drain(2), "it is still needed: {has_setpoint}");
    }
}

/// More devices are dead than one message names. The host itself misses a few more.
#[test]
fn a_drain_finds_the_one_device_that_only_its_host_reaches_among_many_dead_ones() {
    let homes = Vec::from_iter([0, 1].into_iter().chain([2; 40]).chain([3, 4]));
    let mut fleet = Fleet::new(chains(&[4; 11]), &homes, true);
    fleet.run_session(1);
    assert_eq!(fleet.held([35]), [Some(1)], "the session commits");
    for (number, machine) in fleet.machines.iter_mut().enumerate() {
        machine.missed_buses.extend(if number == 2 { 2..35 } else { 5..36 });
    }
    fleet.run_for(30);
    for _ in 0..90 {
        assert!(!fleet.rig.drain(2), "only it reaches a device");
        fleet.run_for(1);
    }
    assert_eq!(fleet.held([35]), [Some(1)]);
    fleet.machines.iter_mut().for_each(|machine| _ = machine.missed_buses.remove(&35));
    fleet.run_for(20);
    assert!(fleet.rig.drain(2));
    assert_eq!(fleet.held([35]), [Some(1)]);
}

#[test]
fn a_host_is_needed_for_its_device_although_its_standby_reaches_another() {
    let mut fleet = Fleet::new(chains(&[6]), &[0, 1, 2, 2, 3, 4], true);
    fleet.run_session(1);
    for (number, machine) in fleet.machines.iter_mut().enumerate() {
        machine.missed_buses.insert(if number == 2 { 2 } else { 3 });
    }
    fleet.run_for(30);
    fleet.rig.drain(2);
    fleet.run_for(30);
    assert!(!fleet.rig.drain(2), "only it reaches a device");
}

#[test]
fn a_host_is_needed_for_a_regulator_that_only_it_reaches() {
    use crate::steppers::{REGULATOR, with_stepper};
    for dies in [false, true] {
        let case = with_stepper(chains_without(&[5], Some(1)).unbalanced(2), REGULATOR, 1.0, 2);
        let mut fleet = Fleet::new(case, &[0, 1, 2, 3, 4], true);
        fleet.add_stepper(REGULATOR.id, 1);
        [0, 2, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].missed_buses.insert(1));
        fleet.run_session(1);
        for _ in 0..90 {
            assert!(!fleet.rig.drain(1), "only it reaches the regulator");
            fleet.run_for(1);
        }
        fleet.machines.iter_mut().for_each(|own| own.missed_buses = dies.then_some(1).into_iter().collect());
        fleet.run_for(45);
        assert!(fleet.rig.drain(1), "it is still needed: {dies}");
    }
}

#[test]
fn so_is_one_for_a_device_without_a_timer() {
    let case = chains(&[5]).with_each_bus(|spec| {
        spec.devices.iter_mut().for_each(|device| device.control = ControlMode::Untimed);
    });
    let mut fleet = Fleet::new(case, &[0, 1, 2, 3, 4], true);
    fleet.run_session(1);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].missed_buses.insert(2));
    for _ in 0..90 {
        assert!(!fleet.rig.drain(2), "only it reaches the device");
        fleet.run_for(1);
    }
    fleet.machines.iter_mut().for_each(|own| own.missed_buses.clear());
    fleet.run_for(20);
    assert!(fleet.rig.drain(2));
}

#[test]
fn a_device_that_dies_after_the_holdover_holds_up_no_drain() {
    let mut fleet = with_a_lonely_site(30);
    fleet.rig.drain(2);
    fleet.run_for(400);
    for _ in 0..4 {
        fleet.machines[2].out_of_reach.insert(2);
        fleet.run_for(12);
        fleet.machines[2].out_of_reach.clear();
        fleet.run_for(25);
        assert!(!fleet.rig.drain(2), "the device has only missed a reading");
    }
    fleet.machines[2].out_of_reach.insert(2);
    fleet.run_for(45);
    assert!(fleet.rig.drain(2), "it is still needed");
}
