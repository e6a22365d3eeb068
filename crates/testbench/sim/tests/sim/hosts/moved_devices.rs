//! Devices that move to another bus or host while they hold setpoints.

use super::*;

/// A chain of five, in which battery 1 is at bus 1 or bus 4.
fn with_moving_battery_not_at(bare: usize) -> Case {
    chains_without(&[5], Some(bare)).with_each_bus(|spec| {
        spec.devices.iter_mut().filter(|it| it.id == DeviceId(4)).for_each(|it| it.id = DeviceId(1))
    })
}

fn reload_with_moved_battery(fleet: &mut Fleet, machine: usize, has_standbys: bool) {
    let mut config = fleet.config(machine, has_standbys);
    for bus in config.buses.iter_mut().filter(|bus| bus.site.bus == BusId(4)) {
        (bus.revision, bus.moved_in) = (1, [(DeviceId(1), 1)].into());
    }
    fleet.reload(machine, config);
}

/// The battery of bus 1 goes to bus 4. Its new host reloads first, and cannot reach it.
#[test]
fn a_moved_device_is_waited_out_however_late_its_former_host_reloads() {
    for (has_standbys, restarts) in [(false, false), (false, true), (true, false)] {
        let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], has_standbys);
        fleet.run_session(1);
        fleet.case = with_moving_battery_not_at(1);
        fleet.shrunk_at.insert(BusId(1), fleet.wall());
        fleet.move_device(DeviceId(1), 4);
        fleet.machines[2].out_of_reach.insert(2);
        for (machine, seconds) in [(2, 60), (1, 0), (0, 1)] {
            reload_with_moved_battery(&mut fleet, machine, has_standbys);
            if restarts {
                fleet.start(machine);
            }
            fleet.run_for(seconds);
        }
        assert_eq!(fleet.held([4]), [Some(1)]);
        fleet.run_session(2);
        fleet.run_for(30);
        assert_eq!((fleet.held(0..4), fleet.held([4])), (vec![Some(2)], vec![None]));
        // That wait does not come again, even after a restart.
        fleet.start(2);
        fleet.run_for(90);
        fleet.publish(3, fleet.wall());
        fleet.run_for(15);
        assert_eq!(fleet.held([3]), [Some(3)]);
    }
}

/// Bus 4 goes from machine 0 to machine 2, which cannot reach its battery. Machine 0 is the last to get its new bundle.
fn provision_anew(moved_in: &[(DeviceId, u64)]) -> Fleet {
    let mut fleet = Fleet::new(chains_without(&[6], Some(5)), &[0, 1, 1, 1, 0, 2], false);
    fleet.run_session(1);
    fleet.homes[4] = 2;
    fleet.machines[2].out_of_reach.insert(2);
    for (machine, seconds) in [(2, 0), (1, 90), (0, 1)] {
        let (mut config, key) = (fleet.config(machine, false), Key([8; 32]).into());
        config.failover.keys.values_mut().for_each(|old| *old = key);
        for bus in &mut config.buses {
            bus.keys.fill(key);
            bus.moved_in.extend(moved_in.iter().copied());
        }
        fleet.machines[machine].config = config;
        fleet.wipe(machine);
        fleet.start(machine);
        fleet.run_for(seconds);
    }
    fleet.run_for(4);
    assert_eq!(fleet.held([4]), [Some(1)]);
    fleet.run_session(2);
    fleet.run_for(30);
    assert_eq!((fleet.held(0..4), fleet.held([4])), (vec![Some(2)], vec![None]));
    fleet
}

#[test]
fn a_new_fleet_waits_out_a_device_that_has_come_from_another_host() {
    let mut fleet = provision_anew(&[(DeviceId(4), 0)]);
    // That wait does not come again, even after a restart.
    fleet.start(2);
    fleet.run_for(90);
    fleet.publish(3, fleet.wall());
    fleet.run_for(15);
    assert_eq!(fleet.held([3]), [Some(3)]);
}

/// `provision` then notes every device.
#[test]
fn a_new_fleet_without_the_old_bundles_waits_for_a_former_host_too() {
    provision_anew(&Vec::from_iter((0..6).map(|device| (DeviceId(device), 0))));
}

/// The battery of bus 1 goes to bus 4, whose host reloads first.
#[test]
fn a_moved_device_shows_released_only_once_its_former_host_has_left_it() {
    let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], false);
    fleet.run_session(1);
    fleet.case = with_moving_battery_not_at(1);
    fleet.move_device(DeviceId(1), 4);
    reload_with_moved_battery(&mut fleet, 2, false);
    for _ in 0..300 {
        fleet.run_for(1);
        assert!(!shows_released(&fleet), "its former host will restore its setpoint");
    }
    (0..2).for_each(|machine| reload_with_moved_battery(&mut fleet, machine, false));
    fleet.run_for(45);
    assert!(shows_released(&fleet) && fleet.held([4]) == [None]);
}

/// The move is entered in one change, which a register would refuse.
#[test]
#[should_panic(expected = "has its old setpoint again")]
fn known_issue_a_former_host_that_was_paused_undoes_the_release_of_a_moved_device() {
    let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], false);
    fleet.run_session(1);
    fleet.case = with_moving_battery_not_at(1);
    fleet.move_device(DeviceId(1), 4);
    reload_with_moved_battery(&mut fleet, 2, false);
    fleet.pause(0, 60);
    assert!(shows_released(&fleet));
    for _ in 0..5000 {
        fleet.step();
        assert_eq!(fleet.held([4]), [None], "it has its old setpoint again");
    }
}

/// Whether machine 2 shows its device so.
fn shows_released(fleet: &Fleet) -> bool {
    let buses = fleet.rig.bus_statuses(2);
    buses.first().is_some_and(|(_, devices)| devices[0].state == feederwide_supervisor::DeviceState::Released)
}

#[test]
fn commits_in_quick_succession_do_not_begin_that_wait_again() {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 0, 1, 1, 2], false);
    fleet.run_session(1);
    fleet.machines[2].out_of_reach.insert(2);
    let mut config = fleet.config(2, false);
    (config.buses[0].revision, config.buses[0].moved_in) = (1, [(DeviceId(4), 1)].into());
    fleet.reload(2, config);
    for session in 2..5 {
        fleet.run_for(25);
        fleet.publish(session, fleet.wall());
    }
    fleet.run_for(15);
    assert_eq!(fleet.held([3]), [Some(4)]);
}

/// The battery of bus 1 goes to bus 4, whose host cannot reach it. The former host runs with a timer of 180 s.
fn move_from_a_host_with_a_long_timer(is_timer_in_its_bundle: bool) {
    let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], false);
    let former = DeviceTiming { revert: Duration::from_secs(180), ..DeviceTiming::default() };
    let noted = if is_timer_in_its_bundle { former } else { DeviceTiming::default() };
    fleet.machines[0].config.settings.devices = Some(former);
    fleet.start(0);
    fleet.run_session(1);
    fleet.case = with_moving_battery_not_at(1);
    fleet.move_device(DeviceId(1), 4);
    fleet.machines[2].out_of_reach.insert(2);
    for machine in 0..3 {
        let mut config =
            Config { settings: fleet.machines[machine].config.settings, ..fleet.config(machine, false) };
        for bus in config.buses.iter_mut().filter(|bus| bus.site.bus == BusId(4)) {
            (bus.revision, bus.moved_in, bus.earlier_timing) = (1, [(DeviceId(1), 1)].into(), noted);
        }
        fleet.reload(machine, config);
    }
    fleet.run_for(10);
    fleet.run_session(2);
    fleet.run_for(180);
    assert_eq!((fleet.held(0..3), fleet.held([3, 4])), (vec![Some(2)], vec![None]), "bus 3 is a buffer");
    fleet.run_for(180);
    fleet.run_session(3);
    assert_eq!((fleet.held(0..4), fleet.held([4])), (vec![Some(3)], vec![None]));
}

#[test]
fn a_moved_device_is_waited_out_by_its_former_hosts_timer() {
    move_from_a_host_with_a_long_timer(true);
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_a_timer_that_was_raised_only_on_the_former_host_is_not_waited_out() {
    move_from_a_host_with_a_long_timer(false);
}
