//! Devices that a change removes while they hold setpoints.

use super::*;

/// The battery is still connected, and each step checks that it does not hold session 1 beside session 2.
#[test]
fn a_removed_device_is_waited_out_after_a_reload_or_a_restart() {
    for (has_standbys, restarts) in [(false, false), (false, true), (true, false)] {
        let mut fleet = remove_a_battery(has_standbys);
        if restarts {
            fleet.start(1);
        }
        fleet.run_for(2);
        fleet.run_session(2);
        assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(2)], vec![None]));
    }
}

/// The standby has marked the battery, so the dead home cannot be keeping its setpoint up.
#[test]
fn a_device_that_is_removed_while_its_home_is_dead_costs_no_session() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 1, 1, 2], true);
    fleet.run_session(1);
    fleet.kill(1);
    fleet.run_for(20);
    fleet.case = chains_without(&[4], Some(2));
    for machine in [0, 2] {
        fleet.reload(machine, fleet.config(machine, true));
    }
    fleet.run_for(2);
    fleet.run_session(2);
    assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(2)], vec![None]));
}

/// The forecasts on the disks no longer name the battery.
#[test]
fn a_removed_device_is_waited_out_by_a_host_that_starts_after_the_next_forecast() {
    for (has_standbys, takes_over) in [(false, false), (true, false), (true, true)] {
        let mut fleet = remove_a_battery(has_standbys);
        fleet.publish(2, fleet.wall());
        fleet.step();
        if takes_over {
            fleet.kill(1)
        } else {
            fleet.start(1)
        }
        fleet.run_for(552);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

#[test]
#[should_panic(expected = "the battery's timer has long run out")]
fn known_issue_a_host_that_dies_just_after_losing_a_device_costs_eight_minutes_of_sessions() {
    let mut fleet = remove_a_battery(true);
    fleet.kill(1);
    fleet.run_for(120);
    fleet.run_session(2);
    assert_eq!(fleet.held([0, 1, 3]), [Some(2)], "the battery's timer has long run out");
}

#[test]
fn a_removed_device_is_forgotten_once_a_session_has_been_applied_without_it() {
    let mut fleet = remove_a_battery(true);
    fleet.run_session(2);
    fleet.kill(1);
    fleet.run_session(3);
    assert_eq!(fleet.held([0, 1, 3]), [Some(3)]);
}

#[test]
fn a_removed_device_is_waited_out_by_a_host_that_has_lost_its_disk() {
    let mut fleet = remove_a_battery(false);
    fleet.wipe(1);
    fleet.start(1);
    fleet.run_for(1);
    fleet.run_session(2);
    assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(2)], vec![None]));
}

/// It was removed and added again, and no host got the bundle in between. So the sites of its neighbours are the same.
#[test]
fn a_tree_commits_after_a_bus_has_come_back_on_its_neighbours_host() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 2], false);
    fleet.run_session(1);
    fleet.homes[1] = 1;
    for machine in 0..3 {
        fleet.reload(machine, fleet.config(machine, false));
    }
    fleet.run_for(30);
    fleet.run_session(2);
    assert_eq!(fleet.held(0..4), [Some(2)]);
}

#[test]
fn a_removal_that_was_dated_by_a_wrong_clock_is_waited_out_and_then_forgotten() {
    for ahead_s in [-86_400.0, 86_400.0] {
        let mut fleet = remove_a_battery(true);
        fleet.shrunk_at.insert(BusId(2), UnixTime::from_secs_f64(fleet.began_unix_s + ahead_s));
        (0..3).for_each(|machine| fleet.reload(machine, fleet.config(machine, true)));
        fleet.wipe(1);
        fleet.start(1);
        fleet.run_for(1);
        fleet.run_session(2);
        fleet.run_for(600);
        fleet.run_session(3);
        fleet.kill(1);
        fleet.run_session(4);
        assert_eq!(fleet.held([0, 1, 3]), [Some(4)], "{ahead_s}");
    }
}

#[test]
fn a_host_that_loses_its_last_device_waits_for_it_although_it_only_advises_from_then_on() {
    remove_a_battery_and_its_driver(false, 30);
}

#[test]
fn a_host_that_restarts_without_its_driver_waits_for_its_last_device() {
    remove_a_battery_and_its_driver(true, 30);
}

#[test]
fn a_host_that_restarts_without_its_driver_waits_for_a_long_timer_too() {
    remove_a_battery_and_its_driver(true, 120);
}

fn remove_a_battery_and_its_driver(restarts: bool, revert_s: u64) {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 2], false);
    let timing = fleet.machines[1].config.settings.devices.as_mut().unwrap();
    let earlier = DeviceTiming { revert: Duration::from_secs(revert_s), ..*timing };
    if *timing != earlier {
        *timing = earlier;
        fleet.start(1);
        fleet.run_for(25);
    }
    fleet.run_session(1);
    fleet.case = chains_without(&[4], Some(2));
    fleet.shrunk_at.insert(BusId(2), fleet.wall());
    for machine in 0..3 {
        let mut config = fleet.config(machine, false);
        config.settings.devices.take_if(|_| machine == 1);
        // The default timers need no note.
        if machine == 1 && earlier != DeviceTiming::default() {
            config.buses[0].earlier_timing = earlier;
        }
        fleet.reload(machine, config);
    }
    if restarts {
        fleet.start(1);
    }
    fleet.run_for(1);
    fleet.run_session(2);
    fleet.run_for(revert_s - 30);
    assert_eq!(fleet.held([1, 3]), [Some(2)]);
}

/// Takes the battery of bus 2 out of the case, while it holds session 1.
fn remove_a_battery(has_standbys: bool) -> Fleet {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 1, 1, 2], has_standbys);
    fleet.run_session(1);
    fleet.case = chains_without(&[4], Some(2));
    fleet.shrunk_at.insert(BusId(2), fleet.wall());
    for machine in 0..3 {
        fleet.reload(machine, fleet.config(machine, has_standbys));
    }
    fleet
}
